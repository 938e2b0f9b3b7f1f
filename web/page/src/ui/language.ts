// The election in her language, and the switch that changes it.
import { entry, replaceEntry } from "../device/address.ts";
import { chosenLanguage, offeredLanguages } from "../device/language-choice.ts";
import { at } from "../protocol/bytes.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { h } from "./dom.ts";
import { t } from "./texts.ts";

/** The window's event just before a page is begun anew in another language. */
export const CHANGES_LANGUAGE = "changeslanguage";

/** The manifest with its title and questions in her language, whose wording comes first. */
export function inHerLanguage(signed: Manifest): Manifest {
  const { wordings } = signed;
  const wording = wordings.find(({ language }) => language === chosenLanguage()) ?? at(wordings, 0);
  const { title, questions } = wording;
  const others = wordings.filter((other) => other !== wording);
  return { ...signed, title, questions, wordings: [wording, ...others] };
}

/** From now on `chosenLanguage` gives this one, after a reload too. */
export function keepLanguage(tag: string): void {
  const address = new URL(location.href);
  address.searchParams.set("lang", tag);
  replaceEntry(entry(), address.href);
}

/** A link for each language, under its own name. Nothing if there is only one. */
export function languageLinks(choose: (tag: string) => void): HTMLElement | false {
  const chosen = chosenLanguage();
  const links = offeredLanguages().map((tag) => {
    const link = h("a", { href: `?lang=${tag}`, lang: tag }, ownName(tag));
    if (tag === chosen) link.setAttribute("aria-current", "true");
    link.addEventListener("click", (event) => {
      event.preventDefault();
      if (tag !== chosen) choose(tag);
    });
    return link;
  });
  const label = { class: "languages", "aria-label": t("nav.languages") };
  return links.length > 1 && h("nav", label, ...links);
}

function ownName(tag: string): string {
  // Chromium has no words of Welsh, and would name it in another language.
  if (tag.split("-")[0] === "cy") return "Cymraeg";
  try {
    return new Intl.DisplayNames(tag, { type: "language" }).of(tag) ?? tag;
  } catch {
    return tag;
  }
}
