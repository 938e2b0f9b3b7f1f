// One member's way to a ballot: round after round of attempts, for as long as it takes.
import { Invalid } from "../protocol/bytes.ts";
import type { Verdict } from "./board.ts";
import { type Made, Round } from "./round.ts";
import { REQUEST } from "./session-timing.ts";
import { afterFailure, sleep, untilOpening } from "./timing.ts";
import type { Visit } from "./visit.ts";

/** The first ballot that she finishes, or the board's proof that she needs none. */
export function makeBallot(visit: Visit): Promise<Made | Verdict> {
  const stop = new AbortController();
  return new Promise<Made | Verdict>((give, fail) => {
    let lookedUp = false;
    const onOpened = (address: string) => {
      if (lookedUp || visit.intent.isCast) return;
      lookedUp = true;
      lookUpThrough(visit, address).then((verdict) => verdict && give(verdict), fail);
    };
    rounds(visit, onOpened, stop.signal).then((end) => end && give(end), fail);
  }).finally(() => stop.abort());
}

/** Spares her the questions if she has voted. From her sealer, only a proof means anything. */
async function lookUpThrough({ board, key }: Visit, address: string) {
  const reply = await board.network({ address, path: `/members/${key.member}`, timeout: REQUEST });
  try {
    return board.provenByLookUp(key.member, reply);
  } catch (error) {
    if (error instanceof Invalid) return undefined;
    throw error;
  }
}

async function rounds(visit: Visit, onOpened: (address: string) => void, stop: AbortSignal) {
  const { board, key, observer, suspicions, manifest } = visit;
  const began = performance.now();
  for (let failures = 1; ; failures++) {
    const round = new Round(visit, onOpened);
    const made = await round.run(stop);
    if (made || stop.aborted) return made;
    const { delay, answered } = round;
    const now = performance.now();
    const pause =
      delay === "early" ? untilOpening(manifest.opens) : afterFailure(failures, 0, now - began);
    if (answered || failures === 1) observer.delayed(delay);
    if (delay !== "busy" || failures > 1) {
      // Authorities refuse or vanish after the close, and only the board can prove that.
      const found = await board.lookUp(key.member);
      if (typeof found === "object") return found;
      if (!answered) observer.delayed(found === "none" ? "few" : "unreachable");
    }
    suspicions.newRound();
    await sleep(now + pause - performance.now());
  }
}
