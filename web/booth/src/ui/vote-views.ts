// The voting page's views. They hold no protocol logic.
import type { Logged } from "../client/board.ts";
import { CODE_LETTERS, type Mistyped } from "../protocol/credential.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { actions, button, type Child, form, h, hint } from "./dom.ts";
import { question, type View, votingHours } from "./frame.ts";
import { listOf, number, t } from "./texts.ts";

const submit = (label: string) => h("button", { class: "button" }, label);
const answerText = (yes: boolean) => t(yes ? "questions.yes" : "questions.no");

function describe(mistyped: Mistyped): string {
  switch (mistyped.slip) {
    case "length":
      return t("code.length", { expected: CODE_LETTERS, found: mistyped.found });
    case "letter":
      return t("code.letter", { group: mistyped.group });
    case "check":
      return t("code.check");
  }
}

/** `enter` goes on with a code, or says what is wrong with it. */
export function codeView(
  manifest: Manifest,
  enter: (code: string) => Mistyped | undefined,
  tried?: { code: string; mistyped: Mistyped },
): View {
  const error = h("p", { id: "code-error", class: "error", role: "alert" });
  // A text area, so that on a phone the whole code is in view.
  const input = h("textarea", {
    id: "code",
    rows: "2",
    enterkeyhint: "go",
    class: "field code",
    dir: "ltr",
    autocapitalize: "characters",
    autocorrect: "off",
    spellcheck: "false",
    maxlength: "200",
    "aria-describedby": "code-hint code-error",
  });
  const complain = (mistyped: Mistyped | undefined) => {
    if (mistyped === undefined) return;
    error.textContent = describe(mistyped);
    input.setAttribute("aria-invalid", "true");
    input.focus();
  };
  input.value = tried?.code ?? "";
  complain(tried?.mistyped);
  const entry = form(
    () => complain(enter(input.value)),
    h("label", { class: "label", for: "code" }, t("code.label")),
    h("p", { id: "code-hint", class: "hint" }, t("code.hint")),
    input,
    error,
    actions(submit(t("code.continue"))),
    hint(t("code.privacy")),
  );
  input.addEventListener("keydown", (event) => {
    if (event.key !== "Enter") return;
    event.preventDefault();
    entry.requestSubmit();
  });
  return { title: "code.title", step: "code", body: [h("p", {}, votingHours(manifest)), entry] };
}

/** `answers` is filled in place, so that it survives going back from the review. */
export function questionsView(
  questions: string[],
  answers: (boolean | undefined)[],
  review: (answers: boolean[]) => void,
): View {
  const summary = h("p", { class: "error", role: "alert" });
  const rows = questions.map((text, q) => {
    const error = h("p", { id: `error-${q}`, class: "error" });
    const choices = [true, false].map((yes) => {
      const radio = h("input", { type: "radio", name: `q${q}` });
      radio.checked = answers[q] === yes;
      radio.addEventListener("change", () => {
        answers[q] = yes;
        error.textContent = "";
        summary.textContent = "";
      });
      return h("label", {}, radio, answerText(yes));
    });
    const group = h(
      "fieldset",
      { "aria-describedby": error.id },
      question("legend", q, text),
      h("div", { class: "choices" }, ...choices),
      error,
    );
    return { q, error, group };
  });
  const next = () => {
    const missing = rows.filter(({ q }) => answers[q] === undefined);
    if (missing.length === 0) return review(rows.map(({ q }) => answers[q] === true));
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
  questions: string[],
  answers: boolean[],
  cast: () => void,
  back: () => void,
): View {
  const rows = questions.map((text, q) => {
    const yes = answers[q] === true;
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

export function receiptParts(logged: Logged, finish: () => void): Child[] {
  const href = URL.createObjectURL(new Blob([logged.proof], { type: "application/octet-stream" }));
  const download = `receipt-${logged.position}.tlog-proof`;
  return [
    h(
      "dl",
      { class: "stub" },
      h("dt", { class: "hint" }, t("receipt.position")),
      h("dd", {}, number(logged.position)),
    ),
    hint(t("receipt.secret")),
    actions(
      h("a", { class: "button", href, download }, t("receipt.save")),
      button(t("receipt.finish"), finish, true),
    ),
  ];
}
