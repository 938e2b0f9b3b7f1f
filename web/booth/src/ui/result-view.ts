// Turnout, and each question's result.
import type { Paper } from "../client/paper.ts";
import { added, type Group, questionCounts, type Result } from "../client/result.ts";
import { at } from "../protocol/bytes.ts";
import type { Manifest } from "../protocol/manifest.ts";
import type { Decision, QuestionCount } from "../protocol/questions.ts";
import { isWeighted } from "../protocol/sections.ts";
import { option, optionNames, question } from "./ballot-views.ts";
import { type Child, h, hint, notice } from "./dom.ts";
import { gradeTable } from "./grade-views.ts";
import { ruleText } from "./majority.ts";
import { type Key, moment, percent, t } from "./texts.ts";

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

const TAGS = {
  carried: "tag good",
  lost: "tag",
  tied: "tag warn",
  "no votes": "tag",
  "not quorate": "tag warn",
};

const FOR_OPTIONS: Partial<Record<Decision, Key>> = {
  carried: "result.elected",
  lost: "result.not elected",
};

/** Where members may vote on paper, nothing is decided without `paper`. */
export function resultParts(manifest: Manifest, result: Result, paper?: Paper): Child[] {
  const { paperVoting, sections, zone } = manifest;
  const groups = (all: Group[], channel: Key, withheld?: number[]) =>
    all
      .filter(({ ballots }) => ballots > 0 && sections.sections.length > 1)
      .map((group) => groupPart(manifest, group, paperVoting ? ` – ${t(channel)}` : "", withheld));
  const shown = [
    ...groups(result.groups ?? [], "result.online"),
    ...groups(paper?.groups ?? [], "result.paper", paper?.withheld),
  ];
  const channel = (name: Key, part: Result | Group, note = "", withheld?: number[]) => [
    h("h2", {}, t(name)),
    hint(`${t("result.ballots", { ballots: part.ballots })} ${note}`),
    votesOf(manifest, part, withheld),
  ];
  const signed = paper && t("paper.unverified", { time: moment(paper.signedAt, zone) });
  return [
    ...(paperVoting && !paper ? [] : totalParts(manifest, result, paper)),
    ...(paperVoting ? channel("result.online", result) : []),
    ...(paper
      ? channel("result.paper", added(manifest, paper.groups), signed, paper.withheld)
      : []),
    shown.length > 0 && h("h2", {}, t("result.sections")),
    ...shown,
  ];
}

function totalParts(manifest: Manifest, online: Result, paper: Paper | undefined): Child[] {
  const all = added(manifest, [online, ...(paper?.groups ?? [])]);
  const { ballotsForQuorum: quorum, sections, paperVoting } = manifest;
  const [{ weightForQuorum }, cast] = [sections, all.weights.total];
  const byWeight = cast < weightForQuorum ? "result.inquorate.weight" : "result.quorate.weight";
  const alone = questionCounts(manifest, online);
  const rows = questionCounts(manifest, all).map((count, q) => {
    const minimum = paper?.withheld.includes(q) ? paperVoting?.minimum : undefined;
    const shown = minimum ? { ...at(alone, q), decisions: count.decisions } : count;
    const note = minimum !== undefined && notice("warn", t("paper.withheld", { minimum }));
    return h("li", {}, ...questionParts(manifest, q, shown, true), note);
  });
  return [
    h("h2", {}, t("status.result")),
    paper &&
      hint(t("paper.total", { online: online.ballots, paper: all.ballots - online.ballots })),
    isWeighted(sections) && hint(t("result.weighted", { cast })),
    quorum > 0 && hint(t(all.ballots < quorum ? "result.inquorate" : "result.quorate", { quorum })),
    weightForQuorum > 0 && hint(t(byWeight, { quorum: weightForQuorum })),
    h("ol", { class: "rows" }, ...rows),
  ];
}

/** Some ballots' votes on the questions that they hold, with no decisions. */
function votesOf(manifest: Manifest, part: Result | Group, withheld: number[] = []): HTMLElement {
  const rows = questionCounts(manifest, part).map(
    (count, q) =>
      count.voting + count.abstain > 0 &&
      !withheld.includes(q) &&
      h("li", {}, ...questionParts(manifest, q, count, false)),
  );
  return h("ol", { class: "rows" }, ...rows);
}

/** Its figures are drawn when she opens it, since there may be thousands of groups. */
function groupPart(
  manifest: Manifest,
  group: Group,
  channel: string,
  withheld?: number[],
): HTMLElement {
  const { sections, minimum } = manifest.sections;
  const { ballots, weights } = group;
  const names = group.sections.map((section) => at(sections, section).name);
  const part = h(
    "details",
    { class: "group" },
    h("summary", {}, h("bdi", {}, names.join(" + ")), channel),
  );
  const draw = () => {
    const notes = [
      t("result.ballots", { ballots }),
      isWeighted(manifest.sections) && t("result.weighted", { cast: weights.total }),
      names.length > 1 && t("result.merged", { minimum }),
    ];
    part.append(hint(notes.filter(Boolean).join(" ")), votesOf(manifest, group, withheld));
  };
  part.addEventListener("toggle", draw, { once: true });
  return part;
}

/** Only the whole election's count `decides`. */
function questionParts(
  manifest: Manifest,
  q: number,
  count: QuestionCount,
  decides: boolean,
): Child[] {
  const rule = at(manifest.layout.rules, q);
  const { numerator, denominator } = rule.majority;
  const others = rule.options.length - 1;
  const [unit, most] = (
    {
      votes: ["result.votes", count.voting],
      score: ["result.points", count.voting * rule.topScore],
      borda: ["result.points", count.voting * others],
      schulze: ["result.beats", others],
    } as const
  )[rule.method];
  const figures = (i: number) => {
    const votes = at(count.votes, i);
    return { count: votes, share: percent(votes, count.voting, [numerator, denominator]) };
  };
  const row = (i: number, name: HTMLElement, ...texts: string[]) => {
    const decision = at(count.decisions, i);
    const word =
      ((rule.options.length > 0 || rule.unopposed) && FOR_OPTIONS[decision]) ||
      (`result.${decision}` as const);
    // The figures come before the bar, so that they stand by their own name and not by the next.
    return [
      h("div", { class: "pair" }, name, decides && h("span", { class: TAGS[decision] }, t(word))),
      h("div", { class: "pair hint" }, ...texts.map((text) => h("span", {}, text))),
      bar(at(count.votes, i), most),
    ];
  };
  const asked = question("span", manifest, q);
  const options = [...rule.options.keys()]
    .sort((a, b) => at(count.votes, b) - at(count.votes, a))
    .map((o) =>
      h(
        "div",
        { class: "option" },
        ...row(o, h("span", {}, option(manifest, q, o)), t(unit, figures(o))),
      ),
    );
  const notes = [
    decides && options.length > 0 && t("result.places", { choose: rule.choose }),
    decides && ruleText({ ...rule, abstain: false }),
    rule.abstain && t("result.abstained", { count: count.abstain }),
  ];
  return [
    ...(options.length > 0
      ? [asked, ...options]
      : row(0, asked, t("status.yes", figures(0)), t("status.no", figures(1)))),
    count.table && gradeTable(rule, optionNames(manifest, q), count.table),
    hint(notes.filter(Boolean).join(" ")),
  ];
}
