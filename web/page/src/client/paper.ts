// The paper officer's counts, from the site's copy of the record. The page checks her signature, that
// they are for this close, and that so many papers could give them. Only an audit checks the envelopes.
import { bytesToHex } from "@noble/curves/utils.js";
import {
  at,
  type Bytes,
  check,
  concat,
  equal,
  fromUtf8,
  Reader,
  Tag,
  times,
  unlessInvalid,
} from "../protocol/bytes.ts";
import { checkSignature } from "../protocol/group.ts";
import { type Manifest, SIGNATURE_BYTES } from "../protocol/manifest.ts";
import { questionsOf, total as sum } from "../protocol/sections.ts";
import { added, arePossible } from "./figures.ts";
import { MAX_REPLY_BYTES, MIRROR, type Network } from "./network.ts";
import type { Group, Result } from "./result.ts";
import { REQUEST } from "./timing.ts";

/** Its weight cast on a question leaves out the weight that is spoilt on it. */
export type PaperGroup = Group & { readonly spoilt: number[] };

export interface Paper {
  readonly closeRoot: string;
  readonly signedAt: number;
  readonly byDeputy: boolean;
  readonly groups: PaperGroup[];
  /** The questions whose counts only stand in for the real ones, and must not be shown. */
  readonly withheld: number[];
}

/** "none" is the site's word that it has no counts. "unread" says nothing of whether there are any. */
export type PaperNews = Paper | "none" | "unread";

/** Some hosts answer for a file that they lack with one of these, or with a page for people. */
const ABSENT = [403, 404, 410];

export async function fetchPaper(
  manifest: Manifest,
  network: Network,
  online: Result,
): Promise<PaperNews> {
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
  if (status !== 200) return ABSENT.includes(status) ? "none" : "unread";
  if (fromUtf8(body).trimStart().startsWith("<")) return "none";
  return unlessInvalid(() => readPaper(manifest, online, body)) ?? "unread";
}

/** The key that the threshold of authorities have appointed. */
function readDeputy({ authorities, threshold, id }: Manifest, input: Reader): Bytes {
  const all = times(threshold, () => ({
    j: input.u8(),
    key: input.bytes32(),
    signature: input.raw(SIGNATURE_BYTES),
  }));
  for (const [i, { j, key, signature }] of all.entries()) {
    const authority = authorities[j - 1];
    check(
      authority !== undefined && j > (all[i - 1]?.j ?? 0) && equal(key, at(all, 0).key),
      "no deputy is appointed",
    );
    checkSignature(authority.signingKey, "appointment", concat(id, key), signature);
  }
  return at(all, 0).key;
}

export function readPaper(manifest: Manifest, online: Result, file: Bytes): Paper {
  const { paperVoting, sections, layout, id } = manifest;
  check(paperVoting !== undefined && file.length > SIGNATURE_BYTES, "no paper counts");
  const body = file.slice(0, -SIGNATURE_BYTES);
  const byDeputy = paperVoting.version > 1 && body[1] === Tag.deputysPaperCounts;
  return Reader.whole(byDeputy ? Tag.deputysPaperCounts : Tag.paperCounts, body, (input) => {
    const signer = byDeputy ? readDeputy(manifest, input) : paperVoting.key;
    checkSignature(signer, "paper-counts", concat(id, body), file.slice(body.length));
    const signedAt = input.u64();
    check(
      input.u64() === online.closeSize && bytesToHex(input.bytes32()) === online.closeRoot,
      "the paper counts are for another log",
    );
    input.bytes32(); // The envelopes' hash.
    let last = -1;
    const bands = times(input.u16(), () => {
      const [number, ballots] = [input.u16(), input.u32()];
      const band = sections.bands[number];
      check(band !== undefined && number > last, "a band is unknown or out of order");
      check(0 < ballots && ballots <= band.members + band.spares, "too many envelopes");
      last = number;
      return { ...band, ballots };
    });
    const groups = times(input.u16(), (): PaperGroup => {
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
      const spoilt = cast.map((valid) => 0 - valid);
      for (const { section, ballots, weight } of held) {
        for (const q of questionsOf(sections, section))
          spoilt[q] = at(spoilt, q) + ballots * weight;
      }
      check(
        spoilt.every((weight) => weight >= 0),
        "more votes than papers",
      );
      check(
        new Set(held.map(({ section }) => section)).size === own.length,
        "a section has no envelope",
      );
      return {
        spoilt,
        sections: own,
        ballots: sum(held.map(({ ballots }) => ballots)),
        yes,
        weights: { total, cast },
      };
    });
    check(
      arePossible(manifest, groups) &&
        added(manifest, groups).ballots === sum(bands.map(({ ballots }) => ballots)) &&
        added(manifest, [online, ...groups]).ballots <= online.members,
      "no papers could give these counts",
    );
    const byWeight = layout.rules.map(() => new Map<number, number>());
    for (const { section, weight, ballots } of bands.filter(({ isPublic }) => !isPublic)) {
      for (const peers of questionsOf(sections, section).map((q) => at(byWeight, q))) {
        peers.set(weight, (peers.get(weight) ?? 0) + ballots);
      }
    }
    const withheld = [...byWeight.keys()].filter(
      (q) => Math.min(...at(byWeight, q).values()) < paperVoting.minimum,
    );
    return { closeRoot: online.closeRoot, signedAt, byDeputy, groups, withheld };
  });
}
