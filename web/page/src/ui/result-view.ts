// Turnout, and each question's result.

import { added, fewBallots, questionCounts } from "../client/figures.ts";
import type { Paper, PaperGroup } from "../client/paper.ts";
import type { Group, Result } from "../client/result.ts";
import { at } from "../protocol/bytes.ts";
import type { Manifest } from "../protocol/manifest.ts";
import type { Decision, QuestionCount } from "../protocol/questions.ts";
import { isWeighted, total } from "../protocol/sections.ts";
import { option, optionNames, question } from "./ballot-views.ts";
import { type Child, h, hint, notice } from "./dom.ts";
import { gradeTable } from "./grade-views.ts";
import { ruleText } from "./majority.ts";
import { type Key, listOf, moment, percent, t } from "./texts.ts";

function bar(part: number, whole: number): HTMLElement {
  const filled = h("div");
  filled.style.width = `${(100 * part) / Math.max(whole, 1)}%`;
  return h("div", { class: "bar" }, filled);
}

export function turnoutParts(manifest: Manifest, ballots: number, members: number): Child[] {
  const quorum = { numerator: manifest.ballotsForQuorum, denominator: members, inclusive: true };
  return [
    h("h2", {}, t("status.turnout")),
    h("p", { class: "figure" }, percent(ballots, members, quorum)),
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
  const voted = new Set(
    [...(result.groups ?? []), ...(paper?.groups ?? [])].flatMap((group) =>
      group.ballots > 0 ? group.sections : [],
    ),
  );
  const silent = sections.sections.filter((_, s) => !voted.has(s)).map(({ name }) => name);
  const channel = (name: Key, part: Part, note = "", withheld?: number[]) => [
    h("h2", {}, t(name)),
    hint(`${sizeOf(manifest, part)} ${note}`),
    votesOf(manifest, part, withheld),
  ];
  const signed =
    paper &&
    t("paper.unverified", { time: moment(paper.signedAt, zone) }) +
      (paper.byDeputy ? ` ${t("paper.deputy")}` : "") +
      (paper.withheld.length > 0
        ? ` ${t("paper.missing", { numbers: paper.withheld.map((q) => q + 1).join(", ") })}`
        : "");
  return [
    ...(paperVoting && !paper ? [] : totalParts(manifest, result, paper)),
    ...(paperVoting ? channel("result.online", added(manifest, [result])) : []),
    ...(paper ? channel("result.paper", allPaper(manifest, paper), signed, paper.withheld) : []),
    shown.length > 0 && h("h2", {}, t("result.sections")),
    ...shown,
    shown.length > 0 &&
      silent.length > 0 &&
      (paper || !paperVoting) &&
      hint(t("result.nobody", { names: listOf(silent) })),
    hint(t(byWeight(manifest, "result.secrecy"))),
  ];
}

type Weighable = { [K in Key]: `${K}.weighted` extends Key ? K : never }[Key];

/** Weights must not read as people or papers. */
const byWeight = ({ sections }: Manifest, key: Weighable): Key =>
  isWeighted(sections) ? `${key}.weighted` : key;

function fewNote(manifest: Manifest, part: Part, q: number): Child {
  const found = fewBallots(manifest, part, q, part.spoilt?.[q] ?? 0);
  if (found === "enough") return false;
  return notice("warn", t(found === "few" ? byWeight(manifest, "result.few") : "result.unsure"));
}

type Part = Group & Partial<PaperGroup>;

const allPaper = (manifest: Manifest, { groups }: Paper): PaperGroup => ({
  ...added(manifest, groups),
  spoilt: manifest.questions.map((_, q) => total(groups.map(({ spoilt }) => at(spoilt, q)))),
});

const sizeOf = ({ sections }: Manifest, { ballots, weights }: Group) =>
  t("result.ballots", { ballots }) +
  (isWeighted(sections) ? ` ${t("result.weighted", { cast: weights.total })}` : "");

function totalParts(manifest: Manifest, online: Result, paper: Paper | undefined): Child[] {
  const all = added(manifest, [online, ...(paper?.groups ?? [])]);
  const { ballotsForQuorum: quorum, sections, paperVoting } = manifest;
  const [{ weightForQuorum }, cast] = [sections, all.weights.total];
  const weightMet = cast < weightForQuorum ? "result.inquorate.weight" : "result.quorate.weight";
  const alone = questionCounts(manifest, online);
  const spoilt = paper && allPaper(manifest, paper).spoilt;
  const rows = questionCounts(manifest, all).map((count, q) => {
    const minimum = paper?.withheld.includes(q) ? paperVoting?.minimum : undefined;
    const shown = minimum ? { ...at(alone, q), decisions: count.decisions } : count;
    const note =
      minimum !== undefined && notice("warn", t(byWeight(manifest, "paper.withheld"), { minimum }));
    return h(
      "li",
      {},
      ...questionParts(manifest, q, shown, minimum ? 0 : (spoilt?.[q] ?? 0), true),
      note,
      fewNote(
        manifest,
        minimum ? added(manifest, [online]) : { ...all, ...(spoilt && { spoilt }) },
        q,
      ),
    );
  });
  return [
    h("h2", {}, t("status.result")),
    paper &&
      hint(t("paper.total", { online: online.ballots, paper: all.ballots - online.ballots })),
    isWeighted(sections) && hint(t("result.weighted", { cast })),
    quorum > 0 && hint(t(all.ballots < quorum ? "result.inquorate" : "result.quorate", { quorum })),
    weightForQuorum > 0 && hint(t(weightMet, { quorum: weightForQuorum })),
    h("ol", { class: "rows" }, ...rows),
  ];
}

/** Some ballots' votes on the questions that they hold, with no decisions. */
function votesOf(manifest: Manifest, part: Part, withheld: number[] = []): HTMLElement {
  const rows = questionCounts(manifest, part).map(
    (count, q) =>
      count.voting + count.abstain + (part.spoilt?.[q] ?? 0) > 0 &&
      !withheld.includes(q) &&
      h(
        "li",
        {},
        ...questionParts(manifest, q, count, part.spoilt?.[q] ?? 0, false),
        fewNote(manifest, part, q),
      ),
  );
  return h("ol", { class: "rows" }, ...rows);
}

/** Its figures are drawn when she opens or prints it, since there may be thousands of groups. */
function groupPart(
  manifest: Manifest,
  group: Group,
  channel: string,
  withheld?: number[],
): HTMLElement {
  const { sections, minimum } = manifest.sections;
  const names = group.sections.map((section) => at(sections, section).name);
  const part = h(
    "details",
    { class: "group" },
    h("summary", {}, h("bdi", {}, names.join(" + ")), channel),
  );
  const draw = () => {
    if (part.childElementCount > 1) return;
    const notes = [sizeOf(manifest, group), names.length > 1 && t("result.merged", { minimum })];
    part.append(hint(notes.filter(Boolean).join(" ")), votesOf(manifest, group, withheld));
  };
  part.addEventListener("toggle", draw);
  window.addEventListener("beforeprint", () => {
    if (!part.isConnected) return;
    draw();
    part.open = true;
  });
  return part;
}

/** Only the whole election's count `decides`. */
function questionParts(
  manifest: Manifest,
  q: number,
  count: QuestionCount,
  spoilt: number,
  decides: boolean,
): Child[] {
  const rule = at(manifest.layout.rules, q);
  const { papers, sections } = manifest.sections;
  const paper = papers.findIndex((questions) => questions.includes(q));
  const isForAll = sections.every((section) => section.papers.includes(paper));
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
    return { count: votes, share: percent(votes, count.voting, rule.majority) };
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
    decides && rule.method === "schulze" && t("result.paths"),
    decides &&
      !isForAll &&
      t(byWeight(manifest, "result.some"), { cast: count.voting + count.abstain + spoilt }),
    rule.abstain && t(byWeight(manifest, "result.abstained"), { count: count.abstain }),
    spoilt > 0 && t(byWeight(manifest, "result.spoilt"), { count: spoilt }),
  ];
  return [
    ...(options.length > 0
      ? [asked, ...options]
      : row(0, asked, t("status.yes", figures(0)), t("status.no", figures(1)))),
    count.table && gradeTable(rule, optionNames(manifest, q), count.table),
    hint(notes.filter(Boolean).join(" ")),
  ];
}
