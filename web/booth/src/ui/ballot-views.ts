// The questions and their review. They hold no protocol logic.
import type { Manifest } from "../protocol/manifest.ts";
import { actions, button, form, h, hint, submit } from "./dom.ts";
import type { View } from "./screen.ts";
import { listOf, number, t } from "./texts.ts";

/** What she has chosen so far, by question. It is filled in place, so that it outlives a view. */
export type Choices = (boolean | undefined)[];

const answerText = (yes: boolean) => t(yes ? "questions.yes" : "questions.no");

/** A question with its number, for a legend or a row. */
export function question(tag: "legend" | "span", index: number, text: string): HTMLElement {
  const label = h("span", { class: "number" }, `${number(index + 1)}. `);
  return h(tag, { class: "question" }, label, h("bdi", {}, text));
}

/** The bits that her ballot holds, once she has answered every question. */
export function answerBits({ questions }: Manifest, choices: Choices): boolean[] {
  return questions.map((_, q) => choices[q] === true);
}

export function questionsView({ questions }: Manifest, choices: Choices, review: () => void): View {
  const summary = h("p", { class: "error", role: "alert" });
  const rows = questions.map((text, q) => {
    const error = h("p", { id: `error-${q}`, class: "error" });
    const options = [true, false].map((yes) => {
      const radio = h("input", { type: "radio", name: `q${q}` });
      radio.checked = choices[q] === yes;
      radio.addEventListener("change", () => {
        choices[q] = yes;
        error.textContent = "";
        summary.textContent = "";
      });
      return h("label", {}, radio, answerText(yes));
    });
    const group = h(
      "fieldset",
      { "aria-describedby": error.id },
      question("legend", q, text),
      h("div", { class: "choices" }, ...options),
      error,
    );
    return { q, error, group };
  });
  const next = () => {
    const missing = rows.filter(({ q }) => choices[q] === undefined);
    if (missing.length === 0) return review();
    for (const { error } of missing) error.textContent = t("questions.missing");
    const numbers = listOf(missing.map(({ q }) => number(q + 1)));
    summary.textContent = t("questions.unanswered", { numbers });
    missing[0]?.group.querySelector("input")?.focus();
  };
  const list = h("ol", { class: "rows" }, ...rows.map(({ group }) => h("li", {}, group)));
  return {
    title: "questions.title",
    step: "questions",
    body: [
      hint(t("questions.hint")),
      form(next, list, summary, actions(submit(t("questions.review")))),
    ],
  };
}

export function reviewView(
  { questions }: Manifest,
  choices: Choices,
  cast: () => void,
  back: () => void,
): View {
  const rows = questions.map((text, q) => {
    const yes = choices[q] === true;
    const answer = h("span", { class: yes ? "tag good" : "tag" }, answerText(yes));
    return h("li", { class: "pair" }, question("span", q, text), answer);
  });
  return {
    title: "review.title",
    step: "review",
    body: [
      hint(t("review.hint")),
      h("ol", { class: "rows tight" }, ...rows),
      actions(button(t("review.cast"), cast), button(t("review.back"), back, true)),
    ],
  };
}
