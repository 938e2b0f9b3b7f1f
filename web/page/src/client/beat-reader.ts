import { type Bytes, unlessInvalid } from "../protocol/bytes.ts";
import { PROOF_LIFE } from "../protocol/casting-limits.ts";
import { isSigned, readBeat, statementsIn } from "../protocol/line.ts";
import type { Manifest } from "../protocol/manifest.ts";
import type { Ask } from "./member/ask.ts";
import type { Errand } from "./member/errand.ts";

/** Reads one request's beats, and tells her errand what they are worth. */
export function beatReader(
  manifest: Manifest,
  ask: Ask,
  errand: Pick<Errand, "beat" | "vouched">,
): (bytes: Bytes) => void {
  const kind = ask.question.kind === "post" ? "POSTS" : "OPENS";
  // She checks one statement of each authority, so that a liar cannot keep her device busy.
  const checked = new Set<number>();
  return (bytes) => {
    const beat = unlessInvalid(() => readBeat(bytes));
    if (beat) errand.beat(ask, beat);
    for (const statement of unlessInvalid(() => statementsIn(manifest, bytes)) ?? []) {
      const { authority, time } = statement;
      if (statement.kind !== kind || time < Date.now() - PROOF_LIFE || checked.has(authority)) {
        continue;
      }
      checked.add(authority);
      if (isSigned(manifest, statement)) errand.vouched(ask, [authority]);
    }
  };
}
