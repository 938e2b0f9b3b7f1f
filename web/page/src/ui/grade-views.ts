// Scoring and ranking. Each option has the browser's own list of numbers, which works by keyboard,
// by touch and with a screen reader. `names` are the options' texts.
import { at, times } from "../protocol/bytes.ts";
import { type Choice, isGraded, type Rule } from "../protocol/questions.ts";
import { h } from "./dom.ts";
import { number, t } from "./texts.ts";

/** The grade of an option that she has not reached yet. */
const UNSET = -1;

const isRanked = ({ method }: Rule) => method !== "score";

export const gradeInstruction = (rule: Rule) =>
  isRanked(rule) ? t("questions.rank") : t("questions.score", { top: rule.topScore });

/** What is wrong with her grades, if anything. A gap is no fault until she is `done`. */
export function gradeComplaint(rule: Rule, choice: Choice | undefined, done: boolean): string {
  if (choice === "abstain") return "";
  const grades = isGraded(choice) ? choice.grades : [UNSET];
  const twice = grades.find((grade, o) => grade !== UNSET && grades.indexOf(grade) < o);
  if (isRanked(rule) && twice !== undefined) return t("questions.twice", { rank: twice + 1 });
  return done && grades.includes(UNSET) ? t("questions.missing.each") : "";
}

/** Marks the lists whose ranks clash and, once she is `done`, those that she has left out. */
export function markGrades(rule: Rule, group: HTMLElement, done: boolean): void {
  const lists = [...group.querySelectorAll("select")];
  for (const list of lists) {
    const alike = lists.filter(({ selectedIndex }) => selectedIndex === list.selectedIndex);
    const isWrong = list.selectedIndex === 0 ? done : isRanked(rule) && alike.length > 1;
    list.setAttribute("aria-invalid", String(isWrong));
  }
}

/** Grading an option clears Abstain, and the reverse. */
export function gradeInputs(
  rule: Rule,
  names: HTMLElement[],
  order: number[],
  about: (HTMLElement | false)[],
  before: Choice | undefined,
  changed: (choice: Choice | undefined) => void,
): HTMLElement {
  const numbers = isRanked(rule)
    ? times(names.length, (i) => i + 1)
    : times(rule.topScore + 1, (i) => i);
  const abstain = h("input", { type: "checkbox" });
  abstain.checked = before === "abstain";
  const lists = names.map((name, o) => {
    const items = ["–", ...numbers.map(number)].map((text) => h("option", {}, text));
    const more = at(about, o);
    const labels = {
      "aria-label": name.textContent ?? "",
      "aria-describedby": more ? more.id : (false as const),
    };
    const list = h("select", labels, ...items);
    list.selectedIndex = (isGraded(before) ? at(before.grades, o) : UNSET) + 1;
    return list;
  });
  for (const list of lists) {
    list.addEventListener("change", () => {
      abstain.checked = false;
      changed({ grades: lists.map(({ selectedIndex }) => selectedIndex - 1) });
    });
  }
  abstain.addEventListener("change", () => {
    for (const list of lists) list.selectedIndex = 0;
    changed(abstain.checked ? "abstain" : undefined);
  });
  return h(
    "div",
    { class: "choices options grades" },
    ...order.flatMap((o) => [h("label", {}, at(lists, o), at(names, o)), at(about, o)]),
    h("label", {}, abstain, t("questions.abstain")),
  );
}

/** A ranking from her first choice down, or the scores in the ballot's order. */
export function gradeReview(
  rule: Rule,
  names: HTMLElement[],
  order: number[],
  grades: number[],
): HTMLElement {
  if (isRanked(rule)) {
    const ranked = grades.map((_, rank) => h("li", {}, at(names, grades.indexOf(rank))));
    return h("ol", { class: "chosen ranked" }, ...ranked);
  }
  const scored = order.map((o) =>
    h("li", {}, at(names, o), `: ${number(at(grades, o))} / ${number(rule.topScore)}`),
  );
  return h("ul", { class: "chosen" }, ...scored);
}

/** The pairwise table, or how often each score was given. It scrolls sideways on a phone. */
export function gradeTable(rule: Rule, names: HTMLElement[], table: number[][]): HTMLElement {
  const ranked = isRanked(rule);
  const label = (i: number) => (ranked ? `(${number(i + 1)})` : number(i));
  const head = at(table, 0).map((_, c) => h("th", { scope: "col" }, label(c)));
  const rows = table.map((row, o) =>
    h(
      "tr",
      {},
      h("th", { scope: "row" }, ranked && `${label(o)} `, at(names, o)),
      ...row.map((votes, c) =>
        h("td", { "data-column": label(c) }, ranked && c === o ? "–" : number(votes)),
      ),
    ),
  );
  const caption = h("caption", {}, t(ranked ? "result.pairwise" : "result.scores"));
  const whole = h("table", {}, caption, h("tr", {}, h("td"), ...head), ...rows);
  return h("div", { class: "grid" }, whole);
}
