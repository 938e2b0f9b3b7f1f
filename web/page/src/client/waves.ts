// The rule for reaching an organisation, any of whose processes will do: the first choice alone, and
// after each step of time with no answer, as many more as have been asked so far.

import { Mailbox } from "./mailbox.ts";

/** After how many steps the process of this rank is asked: 0, 1, 2, 2, 3, 3, 3, 3 and so on. */
export const waveOf = (rank: number) => 32 - Math.clz32(rank);

/**
 * The first answer of any process. `ask` gives undefined for none. A wave leaves early if all before
 * it have failed.
 */
export async function firstInWaves<P, T>(
  processes: readonly P[],
  step: number,
  ask: (process: P) => Promise<T | undefined>,
): Promise<T | undefined> {
  const mail = new Mailbox<T | undefined>();
  let asked = 0;
  let nextWave = 0;
  while (asked < processes.length || mail.expected > 0) {
    if (mail.expected === 0 || performance.now() >= nextWave) {
      const wave = processes.slice(asked, asked + Math.max(1, asked));
      for (const process of wave) mail.expect(ask(process));
      asked += wave.length;
      nextWave = asked < processes.length ? performance.now() + step : Number.POSITIVE_INFINITY;
    }
    const letter = await mail.next(nextWave);
    if (letter?.value !== undefined) return letter.value;
  }
  return undefined;
}
