import { SLOW_POST } from "../device/casting.ts";
import { factsOf, tell } from "../device/told.ts";
import { actions, button, h, notice, setText } from "./dom.ts";
import type { View } from "./screen.ts";
import type { Site } from "./site.ts";
import { type Key, t } from "./texts.ts";

/** The wait between a finished ballot and the verdict on it. */
export class PostingView {
  private readonly progress = h("p", { role: "status" });
  private readonly holder = h("p", { role: "status" });
  private readonly silence = h("p", { class: "notice warn", role: "status" });
  private slow = false;
  private isHeld = false;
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
      this.unsaved = !(await saved);
      this.slow = true;
      this.drawProgress();
    }, SLOW_POST);
  }

  held(isHeld: boolean): void {
    this.isHeld = isHeld;
    this.drawProgress();
  }

  /**
   * Only a proven close lets her go, since silence may be her own connection's. The posting goes on
   * in either view, so a receipt that comes after all is still shown.
   */
  draw(anew = false): void {
    const { ended } = this.site;
    if (anew) this.leaving.replaceChildren();
    this.drawProgress();
    const facts = factsOf({ silent: this.slow, ended: ended !== undefined, unsaved: this.unsaved });
    const gaveUp = tell({ made: "these", facts }).kind === "unanswered";
    if (gaveUp === this.gaveUp && !anew) return;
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
        this.holder,
        this.progress,
        this.leaving,
      ];
      this.show({ title: "posting.title", step: "review", mark: "spinner", body });
    }
  }

  private drawProgress(): void {
    setText(this.progress, t(this.progressKey()));
    setText(this.holder, this.slow && this.isHeld ? t("wait.held") : "");
    setText(this.silence, this.silenceText());
    if (!this.slow || this.unsaved || this.leaving.hasChildNodes()) return;
    this.leaving.append(actions(button(t("leave.posting"), this.leave, true)));
  }

  private progressKey(): Key {
    if (!this.slow) return "wait.posting";
    if (this.unsaved) return "wait.unsaved";
    if (this.unused) return "saved.waiting";
    return this.site.overdue ? "wait.slow.overdue" : "wait.slow";
  }

  private silenceText(): string {
    const { site } = this;
    if (site.seemsOver) return t("silent.late");
    const isSilent = this.slow && !this.isHeld;
    return isSilent || site.connection.isLost ? site.explainSilence(t("wait.network")) : "";
  }
}
