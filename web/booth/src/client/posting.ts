import { type Bytes, equal, Reader } from "../protocol/bytes.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { Board, type Verdict } from "./board.ts";
import { type Network, NO_REPLY } from "./network.ts";

/** For this many milliseconds, the board's word that she has not voted lets a ballot go out. */
const LOOK_UP_LIFE = 2000;

/** A fresh slot's serial, commitment and signature. */
const FRESH_SLOT_BYTES = 16 + 32 + 64;

/**
 * Whether another ballot of hers could share masks with this one. In an election of version 1, all
 * her ballots have the same standby masks, so two of them show which answers differ.
 */
function repeatsMasks(manifest: Manifest, ballot: Bytes): boolean {
  if (manifest.version > 1) return false;
  const input = new Reader(ballot);
  input.raw(2 + 4 + 1 + 32); // The header and the session.
  return !manifest.authorities.every(() => input.u8() === 0 && input.raw(FRESH_SLOT_BYTES));
}

/**
 * Posts a ballot until the verdict is final. One that repeats masks leaves the device only just
 * after the board has said that she has not voted, however long the tries go on.
 */
export function post(board: Board, member: number, ballot: Bytes): Promise<Verdict> {
  if (!repeatsMasks(board.manifest, ballot)) return board.post(member, ballot);
  return new Promise((conclude, fail) => {
    let notVoted = Promise.resolve(false);
    let goodUntil = 0;
    const lookUp = async () => {
      goodUntil = Number.POSITIVE_INFINITY;
      const found = await board.lookUp(member);
      if (typeof found === "object") {
        conclude(asVerdictOn(ballot, found));
        return new Promise<never>(() => {});
      }
      // The wall clock, since the other stands still while a laptop sleeps.
      goodUntil = Date.now() + LOOK_UP_LIFE;
      return found === "none";
    };
    const guarded: Network = async (call) => {
      if (call.body === undefined) return board.network(call);
      if (Date.now() > goodUntil) notVoted = lookUp();
      return (await notVoted) ? board.network(call) : NO_REPLY;
    };
    new Board(board.manifest, guarded).post(member, ballot).then(conclude, fail);
  });
}

/** A look-up that finds these very bytes has found their receipt. */
function asVerdictOn(ballot: Bytes, found: Verdict): Verdict {
  const same = found.kind === "already-voted" && equal(found.logged.entry, ballot);
  return same ? { kind: "receipt", logged: found.logged } : found;
}
