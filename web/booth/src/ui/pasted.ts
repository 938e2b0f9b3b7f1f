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
  const likeliest = (fragment ?? "").replace(/^[^\p{L}\p{N}]+|[^\p{L}\p{N}]+$/gu, "");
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
const HASH = /^[A-Za-z0-9+/]{43}=$/;

/** A key's name, and its base64, which a mail program may have wrapped. All of them end in "=". */
const SIGNATURE = /(quorate\/[0-9a-f]{64}|replica-\d+) ((?:[A-Za-z0-9+/] ?){90,110}= ?=?)/g;

/**
 * The receipt in a text, as it was first written, whatever became of its line ends, indents, quoting
 * and dashes. Or else the first of its parts that is missing or damaged.
 */
export function findReceipt(
  pasted: string,
): { proof: string } | { lacks: "header" | "index" | "head" | "signatures" } {
  const text = visible(pasted.slice(0, MAX_PASTED_RECEIPT));
  const start = text.lastIndexOf(RECEIPT_HEADER);
  if (start < 0) return { lacks: "header" };
  const words = text.slice(start + RECEIPT_HEADER.length).match(/[^\s>]+/g) ?? [];
  if (words[0] === "extra") words.splice(0, 2);
  const [label, index = ""] = words.splice(0, 2);
  if (label !== "index" || !/^\d+$/.test(index)) return { lacks: "index" };
  const pathLength = words.findIndex((word) => !HASH.test(word));
  const path = words.splice(0, pathLength);
  const head = words.splice(0, 3).join("\n");
  if (!/^quorate\/[0-9a-f]{64}\n\d+\n[A-Za-z0-9+/]{43}=$/.test(head)) return { lacks: "head" };
  const signatures = [...words.join(" ").matchAll(SIGNATURE)].map(
    ([, name, encoded = ""]) => `\u2014 ${name} ${encoded.replaceAll(" ", "")}`,
  );
  if (signatures.length === 0) return { lacks: "signatures" };
  const lines = [RECEIPT_HEADER, `index ${index}`, ...path, "", head, "", ...signatures, ""];
  return { proof: lines.join("\n") };
}
