// The header and footer, and the way between the three pages. They share one document, so that a
// look at another page costs her no answers.
import { entry, pushEntry, renewAddress, replaceEntry, watchAddress } from "../device/address.ts";
import { signedText } from "./ballot-views.ts";
import { h } from "./dom.ts";
import { languageLinks } from "./language.ts";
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
  tickets: entry()?.tickets,
});

export type Starters = Partial<Record<PageName, (screen: Screen, frame: Frame) => void>>;

export class Frame {
  private readonly screens = new Map<PageName, Screen>();
  private readonly links = new Map<PageName, HTMLElement>();
  private shown: HTMLElement = h("main");
  /** Hears of Back or Forward within a page. A return from another finds it as she left it. */
  onMove: (place: Place) => void = () => {};

  /** `starters` fill each page's screen, when she first goes there. */
  constructor(
    private readonly site: Site,
    private readonly starters: Starters,
  ) {}

  mount(first: PageName): void {
    Object.assign(document.documentElement, { lang: t("lang"), dir: t("dir") });
    const { explanations } = this.site;
    useColour(explanations);
    const logo = picture(explanations?.election, "logo");
    const pages = Object.keys(this.starters) as PageName[];
    const { title, idHex } = this.site.manifest;
    const name = h("p", { class: "election", dir: "auto" }, signedText(this.site.manifest, title));
    const nav = h("nav", { "aria-label": t("nav.label") }, ...pages.map((page) => this.link(page)));
    document.body.replaceChildren(
      h(
        "header",
        {},
        h("div", {}, languageLinks(), logo, name, this.site.closeLine, this.site.outboxLine, nav),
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
    // Each view begins at its top, also after Back.
    history.scrollRestoration = "manual";
    replaceEntry(entryFor({ page: first }));
    window.addEventListener("popstate", () => this.arrive(entry()));
    watchAddress();
    this.open(first, false);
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
    const isWithin = this.shows(place.page);
    this.open(place.page, true);
    if (isWithin) this.onMove(place);
  }

  private open(page: PageName, focus: boolean): void {
    renewAddress();
    const known = this.screens.get(page);
    const screen = known ?? new Screen(this.site.manifest.title);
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
