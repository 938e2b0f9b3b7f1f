// The questions and their review. They hold no protocol logic. `asked` are her section's questions,
// which keep their numbers in the election.
import { at } from "../protocol/bytes.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { answersOf, type Choice, isGraded, layoutOf, type Rule } from "../protocol/questions.ts";
import { type Band, isWeighted } from "../protocol/sections.ts";
import { actions, button, type Child, form, h, hint, notice, setText, submit } from "./dom.ts";
import { type Explanation, type Explanations, explained } from "./explanations.ts";
import {
  gradeComplaint,
  gradeInputs,
  gradeInstruction,
  gradeReview,
  markGrades,
} from "./grade-views.ts";
import { picture } from "./look.ts";
import { commonRuleText, ruleText } from "./majority.ts";
import type { Orders } from "./option-order.ts";
import type { View } from "./screen.ts";
import { isolated, type Key, listOf, number, t } from "./texts.ts";

/** What she has chosen so far, by question. It is filled in place, so that it outlives a view. */
export type Choices = (Choice | undefined)[];

/** A text of the signed definition, marked with its language and kept to its own direction. */
export function signedText({ wordings }: Manifest, text: string): HTMLElement {
  const { language } = at(wordings, 0);
  return h("bdi", language ? { lang: language } : {}, text);
}

/** A question with its number, for a legend or a row. */
export function question(tag: "legend" | "span", manifest: Manifest, q: number): HTMLElement {
  const label = h("span", { class: "number" }, `${number(q + 1)}. `);
  return h(tag, { class: "question" }, label, signedText(manifest, at(manifest.questions, q)));
}

export const option = (manifest: Manifest, q: number, o: number) =>
  signedText(manifest, at(at(at(manifest.wordings, 0).options, q), o));

export const optionNames = (manifest: Manifest, q: number) =>
  at(manifest.layout.rules, q).options.map((_, o) => option(manifest, q, o));

/** What she is told of her section and weight, if the election has any. */
export function bandNotes({ sections }: Manifest, { section, weight, isPublic }: Band): Child[] {
  const name = isolated(at(sections.sections, section).name);
  const facts = [
    sections.sections.length > 1 && t("questions.section", { section: name }),
    isWeighted(sections) && t("questions.weight", { weight }),
  ].filter(Boolean);
  return [
    facts.length > 0 && h("p", {}, facts.join(" ")),
    isPublic && notice("warn", t("questions.public")),
  ];
}

/** The bits that her ballot holds, once she has answered every question. */
export function answerBits({ layout }: Manifest, asked: number[], choices: Choices): boolean[] {
  return answersOf(
    layoutOf(asked.map((q) => at(layout.rules, q))),
    asked.map((q) => at(choices, q) as Choice),
  );
}

/** What is wrong with her answer to a question, if anything. Abstaining is never a default. */
function complaint(rule: Rule, choice: Choice | undefined, done: boolean) {
  const { abstain, options, choose, method } = rule;
  if (method !== "votes") return gradeComplaint(rule, choice, done);
  if (Array.isArray(choice) && choice.length > choose) return t("questions.many", { choose });
  if (choice !== undefined || !done) return "";
  if (options.length > 0) return t("questions.missing.options");
  return t(abstain ? "questions.missing.abstain" : "questions.missing");
}

function withPhoto(about: Explanation | undefined, name: HTMLElement): HTMLElement {
  const photo = picture(about, "photo");
  return photo ? h("span", { class: "candidate" }, photo, name) : name;
}

/** A question's radio buttons or check boxes. Marking an option clears Abstain, and the reverse. */
function inputs(
  manifest: Manifest,
  q: number,
  order: number[],
  about: Explanation[],
  choices: Choices,
  changed: () => void,
) {
  const rule = at(manifest.layout.rules, q);
  const { abstain, options, choose } = rule;
  if (rule.method !== "votes") {
    const more = options.map((_, o) => explained(about[o], `about-${q}-${o}`));
    const names = optionNames(manifest, q).map((name, o) => withPhoto(about[o], name));
    return gradeInputs(rule, names, order, more, choices[q], (choice) => {
      choices[q] = choice;
      changed();
    });
  }
  const answers: (Extract<Choice, string> | number)[] =
    options.length > 0 ? [...options.keys()] : ["yes", "no"];
  if (abstain) answers.push("abstain");
  const chosen = () => [choices[q] ?? []].flat();
  const boxes = answers.map((answer) => {
    const box = h("input", { type: choose > 1 ? "checkbox" : "radio", name: `q${q}` });
    box.addEventListener("change", () => {
      if (typeof answer === "string") choices[q] = box.checked ? answer : undefined;
      else {
        const marked = [...options.keys()].filter((o) => at(boxes, o).checked);
        choices[q] = marked.length > 0 ? marked : undefined;
      }
      draw();
      changed();
    });
    return box;
  });
  const draw = () => {
    for (const [i, box] of boxes.entries()) box.checked = chosen().includes(at(answers, i));
  };
  draw();
  const labels = answers.flatMap((_, place) => {
    const i = order[place] ?? place;
    const answer = at(answers, i);
    const text =
      typeof answer === "string"
        ? t(`questions.${answer}`)
        : withPhoto(about[i], option(manifest, q, answer));
    const more = typeof answer !== "string" && explained(about[i], `about-${q}-${i}`);
    if (more) at(boxes, i).setAttribute("aria-describedby", more.id);
    return [h("label", {}, at(boxes, i), text), more];
  });
  return h("div", { class: options.length > 0 ? "choices options" : "choices" }, ...labels);
}

export function questionsView(
  manifest: Manifest,
  asked: number[],
  orders: Orders,
  about: Explanations | undefined,
  choices: Choices,
  answered: () => void,
  review: () => void,
): View {
  const summary = h("p", { class: "error", role: "alert" });
  const common = commonRuleText(asked.map((q) => at(manifest.layout.rules, q)));
  const rows = asked.map((q) => {
    const rule = at(manifest.layout.rules, q);
    const { choose, options } = rule;
    const error = h("p", { id: `error-${q}`, class: "error", "aria-live": "polite" });
    const sole = rule.unopposed && about?.options[q]?.[0];
    const terms = [
      rule.unopposed && t("questions.unopposed"),
      rule.method === "votes"
        ? options.length > 0 && t(choose > 1 ? "questions.several" : "questions.one", { choose })
        : gradeInstruction(rule),
      common === undefined && ruleText(rule),
    ].filter(Boolean);
    const notes = [
      explained(about?.questions[q], `about-${q}`),
      explained(sole, `about-${q}-0`),
      terms.length > 0 && h("p", { id: `limit-${q}`, class: "hint limit" }, terms.join(" ")),
    ].filter((note) => note !== false);
    const changed = () => {
      error.textContent = complaint(rule, choices[q], false);
      markGrades(rule, group, false);
      summary.textContent = "";
      answered();
    };
    const group = h(
      "fieldset",
      { "aria-describedby": [...notes, error].map(({ id }) => id).join(" ") },
      question("legend", manifest, q),
      picture(sole, "photo"),
      ...notes,
      inputs(manifest, q, at(orders, q), about?.options[q] ?? [], choices, changed),
      error,
    );
    const isMistaken = () => complaint(rule, choices[q], false) !== "";
    return { q, rule, error, group, isMistaken, fault: () => complaint(rule, choices[q], true) };
  });
  const next = () => {
    const wrong = rows.filter(({ fault }) => fault());
    if (wrong.length === 0) return review();
    for (const { rule, error, group, fault } of wrong) {
      error.textContent = fault();
      markGrades(rule, group, true);
    }
    const sentence = (key: Key, some: typeof wrong) =>
      some.length === 0 ? [] : t(key, { numbers: listOf(some.map(({ q }) => number(q + 1))) });
    const missing = wrong.filter(({ isMistaken }) => !isMistaken());
    const mistaken = wrong.filter(({ isMistaken }) => isMistaken());
    summary.textContent = [
      sentence("questions.unanswered", missing),
      sentence("questions.mistaken", mistaken),
    ]
      .flat()
      .join(" ");
    const first = (control: string) => at(wrong, 0).group.querySelector<HTMLElement>(control);
    const toMend = first('[aria-invalid="true"]') ?? first("input, select");
    toMend?.focus({ preventScroll: true });
    toMend?.scrollIntoView({ block: "center" });
  };
  const list = h("ol", { class: "rows" }, ...rows.map(({ group }) => h("li", {}, group)));
  return {
    title: "questions.title",
    step: "questions",
    body: [
      explained(about?.election),
      hint(`${t("questions.hint")} ${common ?? ""}`.trim()),
      form(next, list, summary, actions(submit(t("questions.review")))),
    ],
  };
}

export function answerList(
  manifest: Manifest,
  asked: number[],
  orders: Orders,
  choices: Choices,
): HTMLElement {
  const rows = asked.map((q) => {
    const rule = at(manifest.layout.rules, q);
    const { choose } = rule;
    const choice = at(choices, q) as Choice;
    const wording = question("span", manifest, q);
    if (typeof choice === "string") {
      const tag = h(
        "span",
        { class: choice === "yes" ? "tag good" : "tag" },
        t(`questions.${choice}`),
      );
      return h("li", { class: "pair" }, wording, tag);
    }
    if (isGraded(choice)) {
      return h(
        "li",
        {},
        wording,
        gradeReview(rule, optionNames(manifest, q), at(orders, q), choice.grades),
      );
    }
    const names = h(
      "ul",
      { class: "chosen" },
      ...at(orders, q)
        .filter((o) => choice.includes(o))
        .map((o) => h("li", {}, option(manifest, q, o))),
    );
    const fewer = t("review.fewer", { chosen: choice.length, choose });
    return h(
      "li",
      {},
      wording,
      names,
      choice.length < choose && h("p", { class: "hint limit" }, fewer),
    );
  });
  return h("ol", { class: "rows tight" }, ...rows);
}

export function reviewView(
  manifest: Manifest,
  asked: number[],
  orders: Orders,
  choices: Choices,
  castLabel: Node | string,
  cast: () => void,
  back: () => void,
  check: () => void,
): View {
  const buttons = actions(
    button(castLabel, cast),
    button(t("review.back"), back, true),
    manifest.checker !== undefined && button(t("device.title"), check, true),
  );
  const ignored = h("p", { class: "notice warn", role: "status" });
  // While a new view guards against double taps, a press passes through its button to this row.
  buttons.addEventListener("pointerdown", ({ target }) => {
    if (target !== buttons || !buttons.closest(".settling")) return;
    setText(ignored, t("review.again"));
    ignored.scrollIntoView({ block: "nearest" });
  });
  return {
    title: "review.title",
    step: "review",
    body: [hint(t("review.hint")), answerList(manifest, asked, orders, choices), buttons, ignored],
  };
}
