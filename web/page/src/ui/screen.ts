import { type Child, h, notice, present } from "./dom.ts";
import { type Key, t } from "./texts.ts";

const STEPS = ["code", "questions", "review", "receipt"] as const;

/**
 * A new view's buttons, answers and links ignore the pointer for this many milliseconds, since the second half of a
 * double tap lands on whatever has appeared under her finger.
 */
const SETTLING = 700;

export interface View {
  readonly title: Key;
  readonly step?: (typeof STEPS)[number];
  readonly mark?: "tick" | "spinner";
  readonly body: Child[];
}

/** One page's part of the window. It keeps its view while she looks at another page. */
export class Screen {
  readonly element = h("main");
  private title: Key = "error.title";
  private heading: HTMLElement | undefined;
  /** The view has Cast, so it waits until her tapping has stopped. */
  private guarded = false;
  private settled: ReturnType<typeof setTimeout> | undefined;

  constructor(private readonly electionTitle: () => string) {
    for (const type of ["pointerdown", "keydown"]) {
      this.element.addEventListener(type, () => {
        if (this.guarded && this.element.classList.contains("settling")) this.settle();
      });
    }
  }

  show({ title, step, mark, body }: View): void {
    this.title = title;
    this.guarded = step === "review";
    this.heading = h("h1", { tabindex: "-1" }, t(title));
    const symbol = mark && h("div", { class: `mark ${mark}` });
    const card = h("div", { class: "card" }, symbol, this.heading, ...body);
    const first = !this.element.hasChildNodes();
    this.element.replaceChildren(...present([step && steps(step), card]));
    this.settle();
    if (this.element.isConnected) this.announce(!first);
  }

  /** Names the view in the window's title. A screen reader reads the heading that has the focus. */
  announce(focus: boolean): void {
    document.title = `${t(this.title)} – ${this.electionTitle()}`;
    if (focus) this.heading?.focus({ preventScroll: true });
    window.scrollTo(0, 0);
    // At a high zoom the header fills the window, and a new view would go unnoticed below it.
    const hidden = (this.heading?.getBoundingClientRect().bottom ?? 0) > window.innerHeight;
    if (focus && hidden) this.element.scrollIntoView();
  }

  showFailure(why: Key): void {
    this.show({ title: "error.title", body: [notice("bad", t(why))] });
  }

  private settle(): void {
    this.element.classList.add("settling");
    clearTimeout(this.settled);
    this.settled = setTimeout(() => this.element.classList.remove("settling"), SETTLING);
  }
}

function steps(current: (typeof STEPS)[number]): HTMLElement {
  const items = STEPS.map((step, i) =>
    h(
      "li",
      { class: i < STEPS.indexOf(current) && "done", "aria-current": step === current && "step" },
      h("span", {}, t(`steps.${step}`)),
    ),
  );
  return h("ol", { class: "steps", "aria-label": t("steps.label") }, ...items);
}
