import type { Manifest } from "../protocol/manifest.ts";
import { type Child, h, notice, present } from "./dom.ts";
import { type Key, moment, number, t } from "./texts.ts";

const PAGES = [
  ["vote", "./"],
  ["receipt", "receipt.html"],
  ["status", "status.html"],
] as const;

const STEPS = ["code", "questions", "review", "receipt"] as const;

export interface View {
  readonly title: Key;
  readonly step?: (typeof STEPS)[number];
  readonly mark?: "tick" | "spinner";
  readonly body: Child[];
}

const main = h("main");
let electionTitle = "Quorate";
let firstView = true;

export function mountFrame(manifest: Manifest, page: string): void {
  electionTitle = manifest.title;
  const links = PAGES.map(([name, href]) =>
    h("a", { href, "aria-current": name === page && "page" }, t(`nav.${name}`)),
  );
  const title = h("p", { class: "election", dir: "auto" }, manifest.title);
  document.body.replaceChildren(
    h("header", {}, h("div", {}, title, h("nav", { "aria-label": t("nav.label") }, ...links))),
    main,
    h(
      "footer",
      {},
      h("div", {}, `${t("footer.id")}: `, h("code", {}, manifest.idHex)),
      h("div", {}, t("footer.compare")),
    ),
  );
}

/** Replaces the view, and moves the focus to its heading so that a screen reader announces it. */
export function show({ title, step, mark, body }: View): void {
  const heading = h("h1", { tabindex: "-1" }, t(title));
  const symbol = mark && h("div", { class: `mark ${mark}` });
  main.replaceChildren(
    ...present([step && steps(step), h("div", { class: "card" }, symbol, heading, ...body)]),
  );
  if (!main.isConnected) document.body.replaceChildren(main);
  document.title = `${t(title)} – ${electionTitle}`;
  if (!firstView) heading.focus({ preventScroll: true });
  firstView = false;
  window.scrollTo(0, 0);
}

export function showFailure(why: Key): void {
  show({ title: "error.title", body: [notice("bad", t(why))] });
}

export function votingHours({ opens, closes, zone }: Manifest): string {
  return t("code.hours", { opens: moment(opens, zone), closes: moment(closes, zone) });
}

/** A question with its number, for a legend or a row. */
export function question(tag: "legend" | "span", index: number, text: string): HTMLElement {
  const label = h("span", { class: "number" }, `${number(index + 1)}. `);
  return h(tag, { class: "question" }, label, h("bdi", {}, text));
}

function steps(current: (typeof STEPS)[number]): HTMLElement {
  const items = STEPS.map((step, i) =>
    h(
      "li",
      { class: i < STEPS.indexOf(current) && "done", "aria-current": step === current && "step" },
      t(`steps.${step}`),
    ),
  );
  return h("ol", { class: "steps", "aria-label": t("steps.label") }, ...items);
}
