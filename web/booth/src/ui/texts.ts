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

/** The fractions that a reader may compare a share with. */
const MARKS = [0n, 3n, 4n, 6n, 8n, 9n, 12n].map((twelfths) => [twelfths, 12n] as const);

/** A percentage, with as many decimals as keep it on the true side of every mark. */
export function percent(part: number, whole: number, ...more: [number, number][]): string {
  const marks = [...MARKS, ...more.map(([n, d]) => [BigInt(n), BigInt(d)] as const)];
  const [p, w] = [BigInt(part), BigInt(Math.max(whole, 1))];
  const side = (difference: bigint) => Math.sign(Number(difference));
  for (let digits = 1, scale = 1000n; ; digits++, scale *= 10n) {
    const rounded = (2n * p * scale + w) / (2n * w);
    const misleads = marks.some(([n, d]) => {
      const truth = side(p * d - n * w);
      return truth !== 0 && truth !== side(rounded * d - n * scale);
    });
    if (misleads) continue;
    const style = { minimumFractionDigits: digits, maximumFractionDigits: digits };
    return (Number(rounded) / Number(scale)).toLocaleString(texts.lang, {
      style: "percent",
      ...style,
    });
  }
}

export function listOf(items: string[]): string {
  return new Intl.ListFormat(texts.lang).format(items);
}

const DEVICE_LOCALE = new Intl.DateTimeFormat().resolvedOptions().locale;

/**
 * A moment in the election's own time zone, or in UTC if this browser does not know that zone. It is
 * written as in the device's region, if that has the page's language.
 */
export function moment(millis: number, timeZone: string, device = DEVICE_LOCALE): string {
  const locale = device.startsWith(`${texts.lang}-`) ? device : texts.lang;
  const style = {
    year: "numeric",
    month: "long",
    day: "numeric",
    hour: "numeric",
    minute: "2-digit",
    timeZoneName: "short",
  } as const;
  try {
    return new Date(millis).toLocaleString(locale, { ...style, timeZone });
  } catch {
    return new Date(millis).toLocaleString(locale, { ...style, timeZone: "UTC" });
  }
}
