import { actions, button, h, notice } from "./dom.ts";
import { t } from "./texts.ts";

/** Says that the page does not know whether her code has voted, for as long as that is so. */
export class VotedLine {
  readonly element = h("div", { class: "unchecked", role: "status" });
  private state: "first-try" | "missed" | "pressed" | "checked" = "first-try";

  constructor(private readonly askNow: () => void) {}

  checked(isChecked: boolean): void {
    this.state = isChecked ? "checked" : "missed";
    this.draw();
  }

  draw(): HTMLElement {
    const { element, state } = this;
    const press = () => {
      this.state = "pressed";
      this.draw();
      this.askNow();
    };
    const next =
      state === "missed"
        ? actions(button(t("closed.ask"), press, true))
        : h("p", {}, t("check.working"));
    if (state === "checked") element.replaceChildren();
    else if (state === "first-try") element.replaceChildren(t("unchecked.first"));
    else element.replaceChildren(notice("warn", t("unchecked.text")), next);
    return element;
  }
}
