// How long she waits for authorities, in milliseconds. docs/spec/casting.md fixes these for every
// client. `hello` is how long her first exchange with this sealer took.

/** When a reply is overdue, while she reads and once she has pressed Cast. */
export interface Overdue {
  readonly reading: number;
  readonly casting: number;
}

/** How long a request to an authority may take. */
export const REQUEST = 8000;

/** What she saw of a missing authority stands for this long. Then she tries it again. */
export const SILENCE_STANDS = 1000;

/** The longest that she takes her link's round trip to be. */
export const LONGEST_ROUND_TRIP = 1000;

/** For the first request on a new connection. `hedged` if another is overdue already. */
export function forHello(roundTrip: number, hedged: boolean): Overdue {
  const factor = hedged ? 2 : 1;
  return {
    reading: factor * Math.max(500, 4 * roundTrip),
    casting: factor * Math.max(200, 4 * roundTrip),
  };
}

/** For a request that the sealer may hold for half a second, while it waits for others. */
export const forRelayed = (hello: number): Overdue => ({
  reading: 2000 + 4 * hello,
  casting: Math.max(1000, 4 * hello),
});

/** For a request that the sealer answers by itself. */
export const forSealer = (hello: number): Overdue => ({
  reading: Math.max(500, 4 * hello),
  casting: Math.max(300, 4 * hello),
});

/** The silence after which she asks another server of the same authority too. */
export const forServer = (hello: number) => Math.max(100, 2 * hello);

/**
 * How long she waits for the last masks, once enough to cast with have come in `pace`. Masks that met
 * a restart overstate how slow things are, so it is capped, but not below what a very slow link needs.
 */
export const forLastMasks = (pace: number, patience: number) =>
  Math.min(Math.max(400 * patience, 4 * pace), Math.max(8000, 2 * pace));

/** The silence after which she posts to the replicas herself; longer than a change of leader. */
export const forRelayedPost = (hello: number) => Math.max(2000, 4 * hello);
