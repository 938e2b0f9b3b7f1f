// Which of the site's languages she gets. The HTML lists them, so that the choice waits for no file.
import { bestMatch } from "../protocol/wording.ts";
import { ownAddress } from "./browser.ts";

/** The default comes first. */
export const offeredLanguages = () => (document.documentElement.dataset.languages ?? "").split(" ");

/** The link's language, or else the browser's, or else the default. */
export function chosenLanguage(): string {
  const offered = offeredLanguages();
  const wanted = [...new URLSearchParams(location.search).getAll("lang"), ...navigator.languages];
  return bestMatch(offered, (tag) => tag, wanted) ?? offered[0] ?? "";
}

/** The addresses of the page's texts in her language, and of the explanations if there are any. */
export function wordFiles(tag = chosenLanguage()): [texts: string, ...explanations: string[]] {
  const ending = tag === offeredLanguages()[0] ? ".json" : `.${tag}.json`;
  const texts = ownAddress(`texts${ending}`);
  const explained = document.documentElement.dataset.explained === "true";
  return explained ? [texts, ownAddress(`explanations${ending}`)] : [texts];
}
