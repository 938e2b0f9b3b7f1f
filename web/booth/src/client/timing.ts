// How long she waits for replicas, and her pauses, in milliseconds. session-timing.ts has the rest.

/** How long a request for the record may take. */
export const REQUEST = 5000;
/** A replica holds a post for 10 s before it says 503. */
export const POST_REQUEST = 12_000;
/** Silence after which she also asks another replica. */
export const NEXT_REPLICA = 800;

const MAX_PAUSE = 2000;
const LONG_OUTAGE = 12_000;
const MAX_LONG_OUTAGE_PAUSE = 10_000;
const MAX_BUSY_PAUSE = 6000;

const jitter = (most: number) => most * (0.5 + Math.random() / 2);

/**
 * The pause after this many failures in a row. A hint is a server's word, so it is capped. In a
 * long outage the pause grows with the time waited, so that the backlog does not become the load.
 */
export function afterFailure(failures: number, hint = 0, waited = 0): number {
  const stretched = waited < LONG_OUTAGE ? 0 : Math.min(MAX_LONG_OUTAGE_PAUSE, waited / 4);
  const grown = Math.max(stretched, Math.min(MAX_PAUSE, 50 * 2 ** failures));
  return Math.max(jitter(grown), Math.min(MAX_PAUSE, hint));
}

/** The pause after this many sealers were busy. */
export function afterBusy(refusals: number, hint: number): number {
  const grown = Math.min(MAX_BUSY_PAUSE, 30 * 4 ** (refusals - 1));
  return Math.max(jitter(grown), Math.min(MAX_PAUSE, hint));
}

export const sleep = (ms: number) => new Promise<void>((wake) => setTimeout(wake, ms));

/** A timer that fires this late has been held up by her own arithmetic. */
const HELD_UP = 10;

/** A longer timer would fire at once. */
const LONGEST_TIMER = 2 ** 31 - 1;

/**
 * Calls back at a moment in `performance.now()` time, to say that no reply has come. If arithmetic
 * ran past it, the replies that came meanwhile get their turn first. Returns a way to cancel.
 */
export function onSilence(deadline: number, call: () => void): () => void {
  const due = Math.max(deadline, performance.now());
  const fire = () => {
    if (performance.now() - due < HELD_UP) call();
    else timer = setTimeout(call, HELD_UP);
  };
  let timer = setTimeout(fire, Math.min(Math.ceil(due - performance.now()), LONGEST_TIMER));
  return () => clearTimeout(timer);
}

export const silence = (deadline: number) => new Promise<void>((wake) => onSilence(deadline, wake));

export function shuffled<T>(items: readonly T[]): T[] {
  const keys = crypto.getRandomValues(new Uint32Array(items.length));
  return items
    .map((item, i) => ({ item, key: keys[i] ?? 0 }))
    .sort((a, b) => a.key - b.key)
    .map(({ item }) => item);
}

/** The pause when she is early: until the opening by her own clock, which may be wrong. */
export function untilOpening(opens: number): number {
  return Math.min(60_000, Math.max(0, opens - Date.now())) + jitter(MAX_PAUSE);
}
