// Turnout, and each question's result.
import type { Result } from "../client/result.ts";
import { at } from "../protocol/bytes.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { question } from "./ballot-views.ts";
import { type Child, h, hint } from "./dom.ts";
import { percent, t } from "./texts.ts";

function bar(part: number, whole: number): HTMLElement {
  const filled = h("div");
  filled.style.width = `${(100 * part) / Math.max(whole, 1)}%`;
  return h("div", { class: "bar" }, filled);
}

export function turnoutParts(ballots: number, members: number): Child[] {
  return [
    h("h2", {}, t("status.turnout")),
    h("p", { class: "figure" }, percent(ballots, members)),
    bar(ballots, members),
    hint(t("status.ballots", { ballots, members })),
  ];
}

export function resultParts(manifest: Manifest, { ballots, yes }: Result): Child[] {
  const figures = (votes: number) => ({ count: votes, share: percent(votes, ballots) });
  const rows = manifest.questions.map((text, q) =>
    h(
      "li",
      {},
      question("span", q, text),
      bar(at(yes, q), ballots),
      h(
        "div",
        { class: "pair hint" },
        h("span", {}, t("status.yes", figures(at(yes, q)))),
        h("span", {}, t("status.no", figures(ballots - at(yes, q)))),
      ),
    ),
  );
  return [h("h2", {}, t("status.result")), h("ol", { class: "rows" }, ...rows)];
}
