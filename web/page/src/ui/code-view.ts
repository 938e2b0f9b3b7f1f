import { CODE_LETTERS, type Mistyped } from "../protocol/code.ts";
import { actions, type Child, form, h, hint, submit } from "./dom.ts";
import { MAX_PASTED_CODE } from "./pasted.ts";
import type { View } from "./screen.ts";
import { t } from "./texts.ts";

function describe(mistyped: Mistyped): string {
  switch (mistyped.slip) {
    case "length":
      return t("code.length", { expected: CODE_LETTERS, found: mistyped.found });
    case "letter":
      return t("code.letter", { group: mistyped.group });
    case "check":
      return t("code.check");
    case "pair":
      return t("code.pair");
    case "same":
      return t("code.same");
  }
}

/** What the field holds to begin with. */
export interface Tried {
  readonly code: string;
  readonly mistyped?: Mistyped;
}

/** `enter` goes on with a code, or says what is wrong with it. */
export function codeView(
  above: Child[],
  enter: (code: string) => Mistyped | undefined,
  tried?: Tried,
): View {
  const error = h("p", { id: "code-error", class: "error", role: "alert" });
  // A text area, so that on a phone the whole code is in view.
  const input = h("textarea", {
    id: "code",
    rows: "3",
    enterkeyhint: "go",
    class: "field code",
    dir: "ltr",
    autocapitalize: "characters",
    autocorrect: "off",
    spellcheck: "false",
    maxlength: String(MAX_PASTED_CODE),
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
    submitted(entry);
  });
  return { title: "code.title", step: "code", body: [...above, entry] };
}

/** Safari before 16 has no requestSubmit. */
const submitted = (entry: HTMLFormElement) => entry.querySelector("button")?.click();
