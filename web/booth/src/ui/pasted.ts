// Takes a code or a receipt out of what people paste: a link, or the text of a mail.
import { CODE_LETTERS } from "../protocol/credential.ts";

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
