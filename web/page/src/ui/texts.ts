import type english from "../../static/texts.json";
import type { Majority } from "../protocol/questions.ts";

export type Key = keyof typeof english;

type Texts = Record<Key, string>;

/** The English of the texts that say that nothing could be loaded, which the bundler fills in. */
declare const LAST_RESORT: Texts;

let texts = (typeof LAST_RESORT === "undefined" ? {} : LAST_RESORT) as Texts;

/** Takes one of the site's files of texts, which `quorate site` has checked and completed. */
export function useTexts(complete: Texts): void {
  texts = complete;
}

export function t(key: Key, values: Record<string, string | number> = {}): string {
  return texts[key].replace(/\{([a-z]+)\}/g, (placeholder, name: string) => {
    const value = values[name] ?? placeholder;
    return typeof value === "number" ? number(value) : value;
  });
}

/** Keeps a code, a host's name or a phone number in its own order within a right-to-left sentence. */
export const isolated = (text: string) => (texts.dir === "rtl" ? `\u2068${text}\u2069` : text);

/** If not, as with Welsh in Chromium, the page takes no word from the browser, not even a month. */
const browserSpeaks = () => Intl.DateTimeFormat.supportedLocalesOf(texts.lang).length > 0;

const locale = () => (browserSpeaks() ? texts.lang : "en-GB");

export const number = (value: number) => value.toLocaleString(locale());

/** The fractions that a reader may compare a share with. */
const MARKS = [0n, 3n, 4n, 6n, 8n, 9n, 12n].map((twelfths) => [twelfths, 12n] as const);

/**
 * A percentage, with as many decimals as keep it on the true side of every mark. Exactly the share
 * that is `needed` is rounded up if that is enough, and otherwise down.
 */
export function percent(part: number, whole: number, needed?: Majority): string {
  const [above, below] = [BigInt(needed?.numerator ?? 0), BigInt(needed?.denominator ?? 1)];
  const marks = [...MARKS, [above, below] as const];
  const [p, w] = [BigInt(part), BigInt(Math.max(whole, 1))];
  const side = (difference: bigint) => Math.sign(Number(difference));
  const toDecision = needed?.inclusive ? 2n * w - 1n : 0n;
  const lift = p * below === above * w ? toDecision : w;
  for (let digits = 1, scale = 1000n; ; digits++, scale *= 10n) {
    const rounded = (2n * p * scale + lift) / (2n * w);
    const misleads = marks.some(([n, d]) => {
      const truth = side(p * d - n * w);
      return truth !== 0 && truth !== side(rounded * d - n * scale);
    });
    if (misleads) continue;
    const style = { minimumFractionDigits: digits, maximumFractionDigits: digits };
    return (Number(rounded) / Number(scale)).toLocaleString(locale(), {
      style: "percent",
      ...style,
    });
  }
}

export const percentage = (share: number) =>
  share.toLocaleString(locale(), { style: "percent", maximumFractionDigits: 2 });

export function listOf(items: string[]): string {
  return browserSpeaks() ? new Intl.ListFormat(texts.lang).format(items) : items.join(", ");
}

const DEVICE_LOCALE = new Intl.DateTimeFormat().resolvedOptions().locale;
const DAY = { year: "numeric", month: "long", day: "numeric" } as const;
const CLOCK = { hour: "numeric", minute: "2-digit", timeZoneName: "short" } as const;

/**
 * In the election's own time zone, or in UTC if this browser does not know that zone. It writes as
 * the device's region does, if that has the page's language.
 */
function format(style: Intl.DateTimeFormatOptions, timeZone: string, device: string) {
  const region = browserSpeaks() && device.startsWith(`${texts.lang}-`) ? device : locale();
  const own = browserSpeaks() || !style.month ? style : { ...style, month: "2-digit" as const };
  try {
    return new Intl.DateTimeFormat(region, { ...own, timeZone });
  } catch {
    return new Intl.DateTimeFormat(region, { ...own, timeZone: "UTC" });
  }
}

export function moment(millis: number, timeZone: string, device = DEVICE_LOCALE): string {
  return format({ ...DAY, ...CLOCK }, timeZone, device).format(millis);
}

/** As her own device's clock shows it. */
export function timeOfDay(millis: number): string {
  const { timeZone } = new Intl.DateTimeFormat().resolvedOptions();
  return format({ timeStyle: "medium" }, timeZone, DEVICE_LOCALE).format(millis);
}

/** Midnight belongs to the day that it ends, since "Saturday, 12:00 AM" seems to leave her Saturday. */
export function closingMoment(millis: number, timeZone: string, device = DEVICE_LOCALE): string {
  const days = format(DAY, timeZone, device);
  const day = days.format(millis - 1);
  if (day === days.format(millis)) return moment(millis, timeZone, device);
  const parts = format(CLOCK, timeZone, device).formatToParts(millis - 1);
  const zone = parts.find(({ type }) => type === "timeZoneName")?.value ?? timeZone;
  return t("hours.midnight", { day, zone });
}

/** Puts a word about her own connection before one about silent servers, if the browser has none. */
export const withConnection = (silence: string) =>
  navigator.onLine ? silence : `${t("wait.offline")} ${silence}`;
