// The title, questions and options, in each of the definition's languages.
import { at, type Reader, times } from "./bytes.ts";

export interface Wording {
  /** A BCP 47 tag, or empty if the definition names none. */
  readonly language: string;
  readonly title: string;
  readonly questions: string[];
  readonly options: string[][];
}

/** The definition's own wording comes first. `term` is its languages, if it has any. */
export function readWordings(own: Omit<Wording, "language">, term: Reader | undefined): Wording[] {
  if (!term) return [{ ...own, language: "" }];
  const first = { ...own, language: term.text() };
  const translations = times(term.u8(), () => {
    const [language, title, questions] = [term.text(), term.text(), times(term.u16(), term.text)];
    return {
      language,
      title,
      questions,
      options: questions.map(() => times(term.u8(), term.text)),
    };
  });
  return [first, ...translations];
}

/** The first of her languages that the election has, in any region, or else the election's own. */
export function wordingFor(wordings: Wording[], wanted: readonly string[]): Wording {
  const primary = (tag: string) => tag.toLowerCase().split("-")[0];
  const matches = wanted.flatMap((tag) => [
    ...wordings.filter(({ language }) => language.toLowerCase() === tag.toLowerCase()),
    ...wordings.filter(({ language }) => primary(language) === primary(tag)),
  ]);
  return matches[0] ?? at(wordings, 0);
}
