// Timers, and how long a reader of the record waits for replicas, in milliseconds.

/** How long a request for the record may take. */
export const REQUEST = 5000;
/** Silence after which she also asks another replica. */
export const NEXT_REPLICA = 800;

/** How long any one node may keep her, where she has no task to try others. */
export const GIVE_UP = 8000;

export const sleep = (ms: number) => new Promise<void>((wake) => setTimeout(wake, ms));

/** Since 1970. Unlike the wall clock, this never jumps. */
export const now = () => Math.floor(performance.timeOrigin + performance.now());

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
