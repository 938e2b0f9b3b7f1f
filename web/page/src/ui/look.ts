// The organiser's logo, photos and colour. Nobody signs them, so they can name only a picture of
// this site and a plain colour.
import { h } from "./dom.ts";
import type { Explanation, Explanations } from "./explanations.ts";

const PICTURE = /^picture-[0-9a-f]{32}\.(png|jpeg|webp)$/;

/** The preview is one file, which holds its pictures by their names. */
let held: Record<string, string> | undefined;

/**
 * The text beside it says what it shows. Only a view of all candidates may have photos, and none is
 * loaded lazily: the site's host must not learn from its requests whom she looked at or chose.
 */
export function picture(
  about: Explanation | undefined,
  kind: "logo" | "photo",
): HTMLElement | false {
  const name = about?.picture ?? "";
  held ??= JSON.parse(document.documentElement.dataset.pictures ?? "{}");
  return PICTURE.test(name) && h("img", { class: kind, alt: "", src: held?.[name] ?? name });
}

export function useColour(explanations: Explanations | undefined): void {
  const { style, classList } = document.documentElement;
  const shades = ["dark", "pale", "light", "deep"].map((name) => ({
    name,
    colour: explanations?.palette?.[name] ?? "",
  }));
  if (!shades.every(({ colour }) => /^#[0-9a-f]{6}$/.test(colour))) return;
  for (const { name, colour } of shades) style.setProperty(`--own-${name}`, colour);
  classList.add("coloured");
}
