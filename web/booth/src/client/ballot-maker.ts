// One member's way to a ballot: round after round of attempts, for as long as it takes.
import { Invalid } from "../protocol/bytes.ts";
import type { Verdict } from "./board.ts";
import { type Made, Round } from "./round.ts";
import { REQUEST } from "./session-timing.ts";
import { afterFailure, sleep, untilOpening } from "./timing.ts";
import type { Visit } from "./visit.ts";

/** What she is told after so many milliseconds with no word from any server. */
const SILENCES = [
  [4000, "few"],
  [15_000, "unreachable"],
] as const;

/** The first ballot that she finishes, or the board's proof that she needs none. */
export function makeBallot(visit: Visit): Promise<Made | Verdict> {
  const stop = new AbortController();
  // A round of silent sealers takes a minute, and a ballot must not look live for so long.
  const timers = SILENCES.map(([wait, delay]) =>
    setTimeout(() => visit.knowsServers || visit.observer.delayed(delay), wait),
  );
  return new Promise<Made | Verdict>((give, fail) => {
    let lookedUp = false;
    const onOpened = (address: string) => {
      if (lookedUp || visit.intent.isCast) return;
      lookedUp = true;
      lookUpThrough(visit, address).then((verdict) => verdict && give(verdict), fail);
    };
    rounds(visit, onOpened, stop.signal).then((end) => end && give(end), fail);
  }).finally(() => {
    stop.abort();
    for (const timer of timers) clearTimeout(timer);
  });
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
  let unreachable = false;
  const began = performance.now();
  for (let failures = 1; ; failures++) {
    const round = new Round(visit, onOpened);
    const made = await round.run(stop);
    if (made || stop.aborted) return made;
    const { delay, answered } = round;
    const now = performance.now();
    const pause =
      delay === "early" ? untilOpening(manifest.opens) : afterFailure(failures, 0, now - began);
    if (answered || (visit.knowsServers && !unreachable)) observer.delayed(delay);
    if (asksBoard(round, failures)) {
      // Authorities refuse or vanish after the close, and only the board can prove that.
      const found = await board.lookUp(key.member);
      if (typeof found === "object") return found;
      visit.knowsServers = true;
      unreachable = !answered && found === undefined;
      if (!answered) observer.delayed(unreachable ? "unreachable" : "few");
    }
    suspicions.newRound();
    await sleep(now + pause - performance.now());
  }
}

/** A look-up takes several handshakes, which an overloaded election cannot spare. */
function asksBoard({ delay, wasSlow }: Round, failures: number): boolean {
  const powerOfTwo = (failures & (failures - 1)) === 0;
  return delay === "closed" || (powerOfTwo && (failures >= 4 || !wasSlow));
}
