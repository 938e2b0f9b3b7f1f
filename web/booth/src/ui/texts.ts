import english from "../../static/texts.json" with { type: "json" };

export type Key = keyof typeof english;

let texts: Record<Key, string> = english;

/** Takes the site's texts.json, which `quorate site` has checked. English fills any gap. */
export function useTexts(translation: Partial<Record<Key, string>>): void {
  texts = { ...english, ...translation };
  document.documentElement.lang = texts.lang;
  document.documentElement.dir = texts.dir;
}

export function t(key: Key, values: Record<string, string | number> = {}): string {
  return texts[key].replace(/\{([a-z]+)\}/g, (placeholder, name: string) => {
    const value = values[name] ?? placeholder;
    return typeof value === "number" ? number(value) : value;
  });
}

export const number = (value: number) => value.toLocaleString(texts.lang);

export function percent(share: number): string {
  return share.toLocaleString(texts.lang, { style: "percent", maximumFractionDigits: 1 });
}

export function listOf(items: string[]): string {
  return new Intl.ListFormat(texts.lang).format(items);
}

/** A moment in the election's own time zone, or in UTC if this browser does not know that zone. */
export function moment(millis: number, timeZone: string): string {
  const style = {
    year: "numeric",
    month: "long",
    day: "numeric",
    hour: "numeric",
    minute: "2-digit",
    timeZoneName: "short",
  } as const;
  try {
    return new Date(millis).toLocaleString(texts.lang, { ...style, timeZone });
  } catch {
    return new Date(millis).toLocaleString(texts.lang, { ...style, timeZone: "UTC" });
  }
}
