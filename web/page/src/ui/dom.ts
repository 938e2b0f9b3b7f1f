export type Child = Node | string | false | undefined;

/** A browser saves these to its disk with the session. Firefox heeds only each one's own refusal. */
const CONTROLS = ["form", "input", "select", "textarea"];

/** Makes an element. Strings become text nodes, so no text is ever parsed as markup. */
export function h<K extends keyof HTMLElementTagNameMap>(
  tag: K,
  attributes: Record<string, string | false> = {},
  ...children: Child[]
): HTMLElementTagNameMap[K] {
  const element = document.createElement(tag);
  if (CONTROLS.includes(tag)) element.setAttribute("autocomplete", "off");
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== false) element.setAttribute(name, value);
  }
  element.append(...present(children));
  return element;
}

export function present(children: Child[]): (Node | string)[] {
  return children.filter((child) => child !== false && child !== undefined);
}

/** Leaves an element alone if it has that text, since a screen reader would read it out again. */
export function setText(element: HTMLElement, text: string): void {
  if (element.textContent !== text) element.textContent = text;
}

export function button(label: Child, onClick: () => void, quiet = false): HTMLButtonElement {
  const element = h("button", { type: "button", class: quiet ? "button quiet" : "button" }, label);
  element.addEventListener("click", onClick);
  return element;
}

export function form(onSubmit: () => void, ...children: Child[]): HTMLFormElement {
  const element = h("form", { novalidate: "" }, ...children);
  element.addEventListener("submit", (event) => {
    event.preventDefault();
    onSubmit();
  });
  return element;
}

export const submit = (label: string) => h("button", { class: "button" }, label);
export const actions = (...children: Child[]) => h("div", { class: "actions" }, ...children);
/** The browser asks her before it closes or reloads the page, whenever this holds. */
export function askBeforeLeaving(holds: () => boolean): void {
  const ask = (event: BeforeUnloadEvent) => {
    if (!holds()) return;
    event.preventDefault();
    event.returnValue = true;
  };
  window.addEventListener("beforeunload", ask);
  // A page that the browser keeps for Back is blank, and nothing may stop its reload.
  window.addEventListener("pagehide", () => window.removeEventListener("beforeunload", ask));
}

export const hint = (text: string) => h("p", { class: "hint" }, text);

export type Tone = "good" | "warn" | "bad";

export function notice(tone: Tone, text: string): HTMLElement {
  return h("p", { class: `notice ${tone}` }, text);
}
