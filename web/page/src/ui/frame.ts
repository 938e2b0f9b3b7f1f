// The header and footer, and the way between the three pages. They share one document, so that a
// look at another page costs her no answers.
import { entry, pushEntry, renewAddress, replaceEntry, watchAddress } from "../device/address.ts";
import { AnnouncementLine } from "./announcement-line.ts";
import { signedText } from "./ballot-views.ts";
import { h, setText } from "./dom.ts";
import { CHANGES_LANGUAGE, keepLanguage, languageLinks } from "./language.ts";
import { picture, useColour } from "./look.ts";
import { Screen } from "./screen.ts";
import type { Site } from "./site.ts";
import { isolated, t } from "./texts.ts";

const ADDRESSES = {
  vote: "./",
  receipt: "receipt.html",
  status: "status.html",
  checker: "./",
} as const;

export type PageName = keyof typeof ADDRESSES;

/** What an entry of the browser's history stands for. */
export interface Place {
  readonly page: PageName;
  readonly review?: boolean;
}

/** A history entry's state. It hands on what the tab's memory may have put in the last one. */
export const entryFor = (place: Place) => ({
  ...place,
  visit: entry()?.visit,
  arrivals: entry()?.arrivals,
});

export type Starters = Partial<Record<PageName, (screen: Screen, frame: Frame) => void>>;

export class Frame {
  private readonly screens = new Map<PageName, Screen>();
  private readonly links = new Map<PageName, HTMLElement>();
  private shown: HTMLElement = h("main");
  /** Hears of Back or Forward within a page. A return from another finds it as she left it. */
  onMove: (place: Place) => void = () => {};

  /** Draws the voting page again in another language. The other pages are begun anew. */
  onLanguage: () => void = () => {};
  private readonly untranslated = h("p", { class: "notice warn", role: "status" });
  /** The language that she last pressed, and the one that she has changed to. */
  private wanted = "";
  private language = "";
  private readonly announcement: AnnouncementLine;

  /**
   * `starters` fill each page's screen, when she first goes there. `translate` fetches a language's
   * words, and gives a way to use them. Without it, a change of language reloads the page, which
   * would lose a code that she has typed.
   */
  constructor(
    private readonly site: Site,
    private readonly starters: Starters,
    private readonly translate?: (tag: string) => Promise<() => void>,
  ) {
    this.announcement = new AnnouncementLine(site);
  }

  mount(first: PageName): void {
    this.draw();
    // Each view begins at its top, also after Back.
    history.scrollRestoration = "manual";
    replaceEntry(entryFor({ page: first }));
    window.addEventListener("popstate", () => this.arrive(entry()));
    watchAddress();
    this.open(first, false);
    // The checker's page is on another's site.
    if (first !== "checker") void this.announcement.watch();
  }

  private async changeLanguage(tag: string): Promise<void> {
    if (this.translate === undefined) {
      keepLanguage(tag);
      return location.reload();
    }
    this.wanted = tag;
    const useWords = await this.translate(tag).catch(() => undefined);
    if (this.wanted !== tag) return;
    setText(this.untranslated, useWords ? "" : t("nav.languages.failed"));
    if (useWords === undefined) return;
    window.dispatchEvent(new Event(CHANGES_LANGUAGE));
    keepLanguage(tag);
    this.language = tag;
    useWords();
    const [page = "vote"] = [...this.screens.keys()].filter((each) => this.shows(each));
    for (const each of this.screens.keys()) if (each !== "vote") this.screens.delete(each);
    this.shown = h("main");
    this.draw();
    this.onLanguage();
    this.open(page, true);
  }

  private draw(): void {
    Object.assign(document.documentElement, { lang: t("lang"), dir: t("dir") });
    const { explanations } = this.site;
    useColour(explanations);
    this.announcement.draw();
    const logo = picture(explanations?.election, "logo");
    const pages = Object.keys(this.starters) as PageName[];
    const { title, idHex } = this.site.manifest;
    const name = h("p", { class: "election", dir: "auto" }, signedText(this.site.manifest, title));
    const nav = h("nav", { "aria-label": t("nav.label") }, ...pages.map((page) => this.link(page)));
    document.body.replaceChildren(
      h(
        "header",
        {},
        h(
          "div",
          {},
          languageLinks((tag) => void this.changeLanguage(tag)),
          this.untranslated,
          logo,
          name,
          this.site.closeLine,
          this.site.outboxLine,
          this.announcement.element,
          nav,
        ),
      ),
      this.shown,
      h(
        "footer",
        {},
        Boolean(explanations?.contact) &&
          h(
            "p",
            { class: "contact" },
            t("about.contact", { contact: isolated(explanations?.contact ?? "") }),
          ),
        h("div", {}, `${t("footer.id")}: `, h("code", { dir: "ltr" }, idHex)),
        h("div", {}, t("footer.compare")),
        explanations !== undefined && h("div", {}, t("about.unsigned")),
        h("div", {}, t("footer.translated")),
      ),
    );
  }

  /** A link to one of the pages. */
  linkTo(page: PageName, text: string): HTMLElement {
    const link = h("a", { href: ADDRESSES[page] + location.search }, text);
    link.addEventListener("click", (event) => {
      if (event.ctrlKey || event.metaKey || event.shiftKey) return;
      event.preventDefault();
      if (this.shows(page)) return;
      pushEntry(entryFor({ page }), link.href);
      this.open(page, true);
    });
    return link;
  }

  private link(page: PageName): HTMLElement {
    const link = this.linkTo(page, t(`nav.${page}`));
    this.links.set(page, link);
    return link;
  }

  private shows(page: PageName): boolean {
    return this.screens.get(page)?.element === this.shown;
  }

  /** A link's entry has no place yet. */
  private arrive(place: Place | null): void {
    if (!place?.page) return;
    // An earlier entry's address may name the language that she has left.
    if (this.language) keepLanguage(this.language);
    const isWithin = this.shows(place.page);
    this.open(place.page, true);
    if (isWithin) this.onMove(place);
  }

  private open(page: PageName, focus: boolean): void {
    renewAddress();
    const known = this.screens.get(page);
    const screen = known ?? new Screen(() => this.site.manifest.title);
    if (screen.element === this.shown) return;
    this.shown.replaceWith(screen.element);
    this.shown = screen.element;
    for (const [name, link] of this.links) {
      if (name === page) link.setAttribute("aria-current", "page");
      else link.removeAttribute("aria-current");
    }
    this.screens.set(page, screen);
    if (!known) this.starters[page]?.(screen, this);
    screen.announce(focus);
  }
}
