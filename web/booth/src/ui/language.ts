// Which language the page is in, and the switch that changes it.
import { at } from "../protocol/bytes.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { bestMatch } from "../protocol/wording.ts";
import { h } from "./dom.ts";
import { type Key, t, useTexts } from "./texts.ts";

type Translation = Partial<Record<Key, string>>;

/** The site's texts.json: its first translation, which holds any others. */
export type SiteTexts = Translation & { readonly more?: Translation[] };

export class Language {
  /** The manifest with its title and questions in her language, whose wording comes first. */
  readonly manifest: Manifest;
  private readonly offered: string[];
  private readonly chosen: string;

  /** Takes the link's language, or else the browser's, and has the page's texts follow it. */
  constructor(signed: Manifest, site: SiteTexts) {
    const { wordings } = signed;
    const translations = [site, ...(site.more ?? [])];
    this.offered =
      wordings.length > 1
        ? wordings.map(({ language }) => language)
        : translations.map(({ lang = "en" }) => lang);
    const wanted = [...new URLSearchParams(location.search).getAll("lang"), ...navigator.languages];
    this.chosen = bestMatch(this.offered, (tag) => tag, wanted) ?? at(this.offered, 0);

    const english: Translation = { lang: "en" };
    useTexts(
      bestMatch([...translations, english], ({ lang = "en" }) => lang, [this.chosen]) ?? site,
    );
    const wording = wordings.find(({ language }) => language === this.chosen) ?? at(wordings, 0);
    const { title, questions } = wording;
    const others = wordings.filter((other) => other !== wording);
    this.manifest = { ...signed, title, questions, wordings: [wording, ...others] };
  }

  /** A link for each language, under its own name. Nothing if there is only one. */
  links(): HTMLElement | false {
    const links = this.offered.map((tag) => {
      const link = h("a", { href: `?lang=${tag}`, lang: tag }, ownName(tag));
      if (tag === this.chosen) link.setAttribute("aria-current", "true");
      link.addEventListener("click", (event) => {
        event.preventDefault();
        if (tag === this.chosen) return;
        // A reload, unlike a new visit, keeps her code.
        const address = new URL(location.href);
        address.searchParams.set("lang", tag);
        history.replaceState(history.state, "", address);
        location.reload();
      });
      return link;
    });
    const label = { class: "languages", "aria-label": t("nav.languages") };
    return links.length > 1 && h("nav", label, ...links);
  }
}

function ownName(tag: string): string {
  try {
    return new Intl.DisplayNames(tag, { type: "language" }).of(tag) ?? tag;
  } catch {
    return tag;
  }
}
