import { SLOW_POST } from "../device/casting.ts";
import { factsOf, tell } from "../device/told.ts";
import { actions, button, h, notice, setText } from "./dom.ts";
import { lineText } from "./line-view.ts";
import type { View } from "./screen.ts";
import type { Site } from "./site.ts";
import { t, withConnection } from "./texts.ts";

/** The wait between a finished ballot and the verdict on it. */
export class PostingView {
  private readonly progress = h("p", { role: "status" }, t("wait.posting"));
  private readonly line = h("p", { role: "status" });
  private readonly silence = h("p", { class: "notice warn", role: "status" });
  private slow = false;
  private unsaved = false;
  private gaveUp: boolean | undefined;
  private readonly leaving = h("div");

  constructor(
    private readonly site: Site,
    private readonly show: (view: View) => void,
    saved: Promise<boolean>,
    /** The ballot is another tab's, with other answers than she gave in this one. */
    private readonly unused: boolean,
    private readonly leave: () => void,
  ) {
    setTimeout(async () => {
      const slow = unused ? "saved.waiting" : "wait.slow";
      this.unsaved = !(await saved);
      this.progress.textContent = t(this.unsaved ? "wait.unsaved" : slow);
      if (!this.unsaved) this.leaving.append(actions(button(t("leave.posting"), leave, true)));
      this.slow = true;
    }, SLOW_POST);
  }

  inLine(waiting: boolean, seconds?: number): void {
    this.line.textContent = waiting ? lineText(seconds) : "";
  }

  /**
   * Only a proven close lets her go, since silence may be her own connection's. The posting goes on
   * in either view, so a receipt that comes after all is still shown.
   */
  draw(): void {
    const { ended, seemsOver } = this.site;
    setText(this.silence, seemsOver ? t("silent.late") : withConnection("").trim());
    const facts = factsOf({ silent: this.slow, ended: ended !== undefined, unsaved: this.unsaved });
    const gaveUp = tell({ made: "these", facts }).kind === "unanswered";
    if (gaveUp === this.gaveUp) return;
    this.gaveUp = gaveUp;
    const unused = this.unused && notice("warn", t("posting.unused"));
    if (gaveUp) {
      const why = h("p", {}, this.site.hours());
      const finish = actions(button(t("receipt.finish"), this.leave));
      const body = [why, unused, notice("warn", t("unanswered.text")), finish];
      this.show({ title: "unanswered.title", body });
    } else {
      const body = [
        unused,
        notice("warn", t("posting.unknown")),
        this.silence,
        this.line,
        this.progress,
        this.leaving,
      ];
      this.show({ title: "posting.title", step: "review", mark: "spinner", body });
    }
  }
}
