// The title, questions and options, in each of the definition's languages.
import { type Reader, times } from "./bytes.ts";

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

/** The item in the first of her languages that any has, failing that in another region. */
export function bestMatch<T>(
  items: T[],
  tagOf: (item: T) => string,
  wanted: string[],
): T | undefined {
  const tag = (item: T) => tagOf(item).toLowerCase();
  const primary = (language: string) => language.split("-")[0];
  return wanted
    .map((language) => language.toLowerCase())
    .flatMap((language) => [
      ...items.filter((item) => tag(item) === language),
      ...items.filter((item) => primary(tag(item)) === primary(language)),
    ])[0];
}
