import type { Checked } from "../client/sealing.ts";
import { actions, button, h, notice, setText } from "./dom.ts";
import { t } from "./texts.ts";

/** Says that the page does not know whether her code has voted, for as long as that is so. */
export class VotedLine {
  readonly element = h("div", { class: "unchecked", role: "status" });
  private readonly label = h("span");
  private state: Checked = "awaited";
  private isPressed = false;

  constructor(private readonly askNow: () => void) {}

  checked(state: Checked): void {
    this.state = state;
    this.isPressed = false;
    // The answers below it must not move under her finger. So it never shrinks, and grows upwards.
    const before = this.element.getBoundingClientRect();
    const after = this.draw(`${before.height}px`).getBoundingClientRect();
    window.scrollBy(0, after.bottom - before.bottom);
    this.castLabel();
  }

  /** She is offered a plain Cast only once it is known that she has not voted. */
  castLabel(): HTMLElement {
    setText(this.label, t(this.state === "yes" ? "review.cast" : "review.cast.unchecked"));
    return this.label;
  }

  draw(minHeight = ""): HTMLElement {
    const { element, state } = this;
    element.style.minHeight = minHeight;
    const press = () => {
      this.isPressed = true;
      this.draw();
      this.askNow();
    };
    const next = this.isPressed
      ? h("p", {}, t("check.working"))
      : actions(button(t("closed.ask"), press, true));
    if (state === "yes") element.replaceChildren();
    else if (state === "awaited") element.replaceChildren(t("unchecked.first"));
    else if (state === "later") element.replaceChildren(h("p", {}, t("unchecked.later")), next);
    else element.replaceChildren(notice("warn", t("unchecked.text")), next);
    return element;
  }
}
