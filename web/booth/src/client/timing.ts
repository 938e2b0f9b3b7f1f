// Every wait, in milliseconds. They are longer than the Java client's, since a member at home
// pays a TLS handshake on her first request to each node, perhaps over a mobile network.

/** Silence after which she also opens at another sealer. */
export const NEXT_SEALER = 600;
/** The least that she waits for the last masks once she has enough. */
export const LAST_MASKS = 1200;
/** An authority stalls only if it takes this many times as long as the others just took. */
export const SLOWNESS_FACTOR = 4;
/** The least that she waits for a commit or respond reply. */
export const SEALER_REPLY = 2500;
/** How long a request may take when she has nothing to compare it with. */
export const REQUEST = 5000;
/** A replica holds a post for 10 s before it says 503. */
export const POST_REQUEST = 12_000;
/** Silence after which she also asks another replica. */
export const NEXT_REPLICA = 800;

const MAX_SILENCE = 12_000;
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

/**
 * Caps the wait for an authority that may be stalling, since masks that met a restart overstate how
 * slow things are. Twice their time, `pace`, is still allowed, so that a very slow link gets through.
 */
export const bounded = (wait: number, pace: number) =>
  Math.min(wait, Math.max(MAX_SILENCE, 2 * pace));

/** The pause after this many sealers were busy. */
export function afterBusy(refusals: number, hint: number): number {
  const grown = Math.min(MAX_BUSY_PAUSE, 30 * 4 ** (refusals - 1));
  return Math.max(jitter(grown), Math.min(MAX_PAUSE, hint));
}

export const sleep = (ms: number) => new Promise<void>((wake) => setTimeout(wake, ms));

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
