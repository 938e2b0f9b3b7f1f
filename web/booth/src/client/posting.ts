import { type Bytes, equal, Invalid, Reader } from "../protocol/bytes.ts";
import type { Manifest } from "../protocol/manifest.ts";
import type { Sealer } from "./attempt.ts";
import { Board, type Verdict } from "./board.ts";
import { type Network, NO_REPLY } from "./network.ts";
import { forRelayedPost } from "./session-timing.ts";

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
 * Posts a ballot until the verdict is final, first through its sealer if this tab has just made it.
 * One that repeats masks leaves the device only just after the board has said that she has not
 * voted, however long the tries go on.
 */
export function post(board: Board, member: number, ballot: Bytes, sealer?: Sealer) {
  const send = (through: Board) =>
    sealer ? postRelayed(through, member, ballot, sealer) : through.post(member, ballot);
  if (!repeatsMasks(board.manifest, ballot)) return send(board);
  return new Promise<Verdict>((conclude, fail) => {
    let notVoted: Promise<boolean>;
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
    notVoted = lookUp();
    notVoted.then(() => send(new Board(board.manifest, guarded))).then(conclude, fail);
  });
}

/** From her sealer she believes only what proves itself. Anything else sends her to the replicas. */
async function postRelayed(board: Board, member: number, ballot: Bytes, sealer: Sealer) {
  const timeout = forRelayedPost(sealer.hello ?? 0);
  const reply = await board.network({
    address: sealer.address,
    path: "/ballots",
    body: ballot,
    timeout,
  });
  try {
    const verdict = board.provenByPost(member, ballot, reply);
    if (verdict) return verdict;
  } catch (error) {
    if (!(error instanceof Invalid)) throw error;
  }
  return board.post(member, ballot);
}

/** A look-up that finds these very bytes has found their receipt. */
function asVerdictOn(ballot: Bytes, found: Verdict): Verdict {
  const same = found.kind === "already-voted" && equal(found.logged.entry, ballot);
  return same ? { kind: "receipt", logged: found.logged } : found;
}
