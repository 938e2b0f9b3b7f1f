// Turnout, and each question's result.
import type { Result } from "../client/result.ts";
import { at } from "../protocol/bytes.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { decide, type Majority, type QuestionCount } from "../protocol/questions.ts";
import { option, question } from "./ballot-views.ts";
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

const TAGS = { carried: "tag good", lost: "tag", tied: "tag warn", "not quorate": "tag warn" };

export function resultParts(manifest: Manifest, { ballots, yes }: Result): Child[] {
  const { layout, ballotsForQuorum: quorum } = manifest;
  const rows = decide(layout, quorum, ballots, yes).map((count, q) =>
    h("li", {}, ...questionParts(manifest, q, count)),
  );
  return [
    h("h2", {}, t("status.result")),
    quorum > 0 && hint(t(ballots < quorum ? "result.inquorate" : "result.quorate", { quorum })),
    h("ol", { class: "rows" }, ...rows),
  ];
}

function questionParts(manifest: Manifest, q: number, count: QuestionCount): Child[] {
  const rule = at(manifest.layout.rules, q);
  const { numerator, denominator } = rule.majority;
  const figures = (i: number) => {
    const votes = at(count.votes, i);
    return { count: votes, share: percent(votes, count.voting, [numerator, denominator]) };
  };
  const row = (i: number, name: HTMLElement, ...texts: string[]) => {
    const decision = at(count.decisions, i);
    const tag = h("span", { class: TAGS[decision] }, t(`result.${decision}`));
    return [
      h("div", { class: "pair" }, name, tag),
      bar(at(count.votes, i), count.voting),
      h("div", { class: "pair hint" }, ...texts.map((text) => h("span", {}, text))),
    ];
  };
  const asked = question("span", manifest, q);
  const options = rule.options.map((_, o) =>
    h("div", { class: "option" }, ...row(o, option(manifest, q, o), t("result.votes", figures(o)))),
  );
  const notes = [
    options.length > 0 && t("result.places", { choose: rule.choose }),
    needed(rule.majority),
    rule.abstain && t("result.abstained", { count: count.abstain }),
  ];
  return [
    ...(options.length > 0
      ? [asked, ...options]
      : row(0, asked, t("status.yes", figures(0)), t("status.no", figures(1)))),
    hint(notes.filter(Boolean).join(" ")),
  ];
}

function needed({ numerator, denominator, inclusive }: Majority): string {
  if (numerator === 0) return t("result.plurality");
  if (!inclusive && 2 * numerator === denominator) return t("result.half");
  return t(inclusive ? "result.least" : "result.more", { share: `${numerator}/${denominator}` });
}
