// The organiser's descriptions and links. They are the site's word: nobody signs them.
import { h } from "./dom.ts";
import { isolated, t } from "./texts.ts";

/** A text that she has not given is empty. */
export interface Explanation {
  readonly description: string;
  readonly link: string;
  /** The file of the election's logo, or of a candidate's photo. */
  readonly picture?: string;
}

export interface Explanations {
  readonly language: string;
  readonly election: Explanation;
  readonly contact: string;
  readonly questions: Explanation[];
  /** An unopposed candidate has one too. */
  readonly options: Explanation[][];
  readonly palette?: Record<string, string>;
}

/** Nothing, if there is nothing to say. A link opens a new tab, since leaving would clear her answers. */
export function explained(about: Explanation | undefined, id?: string): HTMLElement | false {
  if (!about?.description && !about?.link) return false;
  const { description, link } = about;
  const host = /^https?:\/\/([^/?#]+)/i.exec(link)?.[1];
  const away = { class: "more", href: link, target: "_blank", rel: "noopener noreferrer" };
  return h(
    "div",
    { class: "about", id: id ?? false },
    description !== "" && h("p", { dir: "auto" }, description),
    host !== undefined && h("a", away, t("about.link", { host: isolated(host) })),
  );
}
