// The paper officer's counts, from the site's copy of the record. The page checks her signature and
// that they are for this close. Only an audit checks the envelopes.
import { bytesToHex } from "@noble/curves/utils.js";
import {
  at,
  type Bytes,
  check,
  concat,
  Reader,
  Tag,
  times,
  unlessInvalid,
} from "../protocol/bytes.ts";
import { checkSignature } from "../protocol/group.ts";
import { type Manifest, SIGNATURE_BYTES } from "../protocol/manifest.ts";
import { questionsOf, total as sum } from "../protocol/sections.ts";
import { MAX_REPLY_BYTES, MIRROR, type Network } from "./network.ts";
import type { Group, Result } from "./result.ts";
import { REQUEST } from "./timing.ts";

export interface Paper {
  readonly signedAt: number;
  /** A group's weight cast on a question leaves out the papers that are spoilt on it. */
  readonly groups: Group[];
  /** The questions whose counts only stand in for the real ones, and must not be shown. */
  readonly withheld: number[];
}

type Close = Pick<Result, "closeSize" | "closeRoot">;

export async function fetchPaper(
  manifest: Manifest,
  network: Network,
  close: Close,
): Promise<Paper | undefined> {
  const {
    layout,
    sections: { sections, bands },
  } = manifest;
  const limit =
    MAX_REPLY_BYTES +
    8 * (bands.length + sections.length * (1 + layout.rules.length + layout.answers));
  const { status, body } = await network({
    address: MIRROR,
    path: "/paper",
    timeout: REQUEST,
    limit,
  });
  return status === 200 ? unlessInvalid(() => readPaper(manifest, close, body)) : undefined;
}

export function readPaper(manifest: Manifest, close: Close, file: Bytes): Paper {
  const { paperVoting, sections, layout, id } = manifest;
  check(paperVoting !== undefined && file.length > SIGNATURE_BYTES, "no paper counts");
  const body = file.slice(0, -SIGNATURE_BYTES);
  checkSignature(paperVoting.key, "paper-counts", concat(id, body), file.slice(body.length));
  return Reader.whole(Tag.paperCounts, body, (input) => {
    const signedAt = input.u64();
    check(
      input.u64() === close.closeSize && bytesToHex(input.bytes32()) === close.closeRoot,
      "the paper counts are for another log",
    );
    input.bytes32(); // The envelopes' hash.
    const bands = times(input.u16(), () => ({
      ...at(sections.bands, input.u16()),
      ballots: input.u32(),
    }));
    const groups = times(input.u16(), (): Group => {
      const own = times(input.u16(), input.u16);
      const cast: number[] = [];
      const yes = layout.firstAnswers.flatMap((first, q) => {
        cast.push(input.u64());
        return times((layout.firstAnswers[q + 1] ?? layout.answers) - first, () =>
          cast[q] === 0 ? 0 : input.u64(),
        );
      });
      const held = bands.filter(({ section }) => own.includes(section));
      const total = sum(held.map(({ ballots, weight }) => ballots * weight));
      return {
        sections: own,
        ballots: sum(held.map(({ ballots }) => ballots)),
        yes,
        weights: { total, cast },
      };
    });
    const byWeight = layout.rules.map(() => new Map<number, number>());
    for (const { section, weight, ballots } of bands.filter(({ isPublic }) => !isPublic)) {
      for (const peers of questionsOf(sections, section).map((q) => at(byWeight, q))) {
        peers.set(weight, (peers.get(weight) ?? 0) + ballots);
      }
    }
    const withheld = [...byWeight.keys()].filter(
      (q) => Math.min(...at(byWeight, q).values()) < paperVoting.minimum,
    );
    return { signedAt, groups, withheld };
  });
}
