// Takes a code or a receipt out of what people paste: a link, or the text of a mail.
import { CODE_LETTERS } from "../protocol/code.ts";

/** Room for a link that a mail filter has wrapped in its own. */
export const MAX_PASTED_CODE = 4000;

/** Without soft hyphens, direction marks and the like, and with wide letters made plain. */
const visible = (text: string) => text.normalize("NFKC").replace(/\p{Cf}/gu, "");

function unescaped(text: string): string {
  return text.replace(/(%[0-9a-f]{2})+/gi, (escapes) => {
    try {
      return decodeURIComponent(escapes);
    } catch {
      return escapes;
    }
  });
}

/**
 * What may be the code in this text, the likeliest first: what follows a link's "#", and then every
 * run of whole words that is as long as a code. Its check letters tell which it is.
 */
export function possibleCodes(pasted: string): [string, ...string[]] {
  const text = visible(unescaped(unescaped(pasted.slice(0, MAX_PASTED_CODE))));
  const fragment = text.includes("#") ? text.split("#")[1]?.split(/[?&]/)[0] : text;
  const likeliest = (fragment ?? "")
    .replace(/^[^\p{L}\p{N}]+|[^\p{L}\p{N}]+$/gu, "")
    .replace(/\p{P}/gu, "-");
  const words = text.match(/[\p{L}\p{N}]+/gu) ?? [];
  const runs = words.map((_, first) => {
    let run = "";
    for (let i = first; i < words.length && run.length < CODE_LETTERS; i++) run += words[i];
    return run;
  });
  return [likeliest, ...runs.filter((run) => run.length === CODE_LETTERS)];
}

/** Room for a receipt in a long thread of replies. */
export const MAX_PASTED_RECEIPT = 256 * 1024;

const RECEIPT_HEADER = "c2sp.org/tlog-proof@v1";

/** With a line break anywhere. */
const HASH = " ((?:[A-Za-z0-9+/] ?){43}=)";
const INDEX = "(?: extra [^ ]+)? index (\\d+)";
const HEAD = ` ([^ ]+) (\\d+)${HASH}`;

/** Mail programs change the dash, and may break the line anywhere in the signature. */
const SIGNATURE = " [^A-Za-z0-9 ]{1,3} ([^ ]+) ([A-Za-z0-9+/ ]{88,120}=(?: ?=)?)";

const breakable = (word: string) => [...word].join(" ?");

/**
 * The log's name, or a cosigner's, with a line break anywhere. The length of the signature that
 * follows tells where a replica's number ends.
 */
const NAME = new RegExp(
  `${breakable("quorate/")}(?: ?[0-9a-f]){64}` +
    `(?: ?${breakable("/replica/")}(?: ?\\d){1,3}(?= (?:[A-Za-z0-9+/] ?){102}=))?`,
  "g",
);

/** Quoting counts as space, since no receipt has a ">" in it. */
const spaced = (text: string) => text.replace(/[\s\u0085>]+/g, " ");

const ANY_PART = new RegExp(`^ [Ii]ndex\\b|${HASH}`);

/** Takes the text from one header to the next. With no index or hash, it only mentions the header. */
const isReceipt = (rest: string) => ANY_PART.test(spaced(rest));

const atHeaders = (pasted: string) =>
  pasted.slice(0, MAX_PASTED_RECEIPT).replace(INVISIBLE, "").split(RECEIPT_HEADER);

/** Such as those above a saved receipt, which nobody signs. */
export function hasWordsAbove(pasted: string): boolean {
  const [above = "", first] = atHeaders(pasted);
  return first !== undefined && (/\p{L}/u.test(above) || !isReceipt(first));
}

export const isEncodedMail = (pasted: string) =>
  /^content-transfer-encoding: *(base64|quoted-printable)/im.test(pasted);

/** With the link that a mail program adds to a receipt's first line, which has an @. */
const INVISIBLE = /\p{Cf}|<mailto:[^<>]*>/gu;

export type FoundReceipt =
  { proof: string } | { lacks: "header" | "index" | "head" | "signatures" };

/** Every different receipt in a text, and every damaged one, in order. There is at least one entry. */
export function findReceipts(pasted: string): FoundReceipt[] {
  const rests = atHeaders(pasted).slice(1).filter(isReceipt);
  if (rests.length === 0) return [findReceipt(pasted)];
  const all = rests.map((rest) => findReceipt(RECEIPT_HEADER + rest));
  return [...new Map(all.map((one, i) => ["proof" in one ? one.proof : i, one])).values()];
}

/**
 * The first receipt in a text, as it was written, whatever became of its line ends, indents, quoting
 * and dashes. Or else the first of its parts that is missing or damaged. It finds just what
 * `quorate receipt check` finds.
 */
export function findReceipt(pasted: string): FoundReceipt {
  const words = spaced(pasted.slice(0, MAX_PASTED_RECEIPT).replace(INVISIBLE, "")).replace(
    NAME,
    (name) => name.replaceAll(" ", ""),
  );
  if (!words.includes(RECEIPT_HEADER)) return { lacks: "header" };
  let rest = words.slice(words.indexOf(RECEIPT_HEADER) + RECEIPT_HEADER.length);
  const take = (pattern: string) => {
    const [whole = "", ...parts] = new RegExp(`^${pattern}`, "u").exec(rest) ?? [];
    rest = rest.slice(whole.length);
    return whole ? parts : undefined;
  };
  const takeAll = (pattern: string) => {
    const all: string[][] = [];
    for (let parts = take(pattern); parts; parts = take(pattern)) all.push(parts);
    return all;
  };
  const index = take(INDEX);
  if (index === undefined) return { lacks: "index" };
  const path = takeAll(HASH).flat();
  const head = take(HEAD);
  if (head === undefined) return { lacks: "head" };
  const signatures = takeAll(SIGNATURE).map(
    ([name, encoded = ""]) => `\u2014 ${name} ${encoded.replaceAll(" ", "")}`,
  );
  if (signatures.length === 0 || rest.startsWith(" \u2014 quorate")) return { lacks: "signatures" };
  const joined = [...path, "", ...head].map((line) => line.replaceAll(" ", ""));
  const lines = [RECEIPT_HEADER, `index ${index}`, ...joined, "", ...signatures, ""];
  return { proof: lines.join("\n") };
}
