/*
 * A later close, for Spin. closing.pml takes a signature to be everywhere once it is made. This
 * model follows each one to the counters and a worker. docs/spec/closing-model.md has the properties.
 *
 * Two of three authorities move the deadline or close, and authority 2 lies. Any may sign one
 * later time, and authority 0 a still later one. One honest worker stands for the board, and forgets its signatures when it restarts.
 *
 * -D picks at most one planted fault (FAULT_*). With a fault, ONLY names the one property that is checked.
 */

#ifndef ONLY
#define ONLY 0
#endif
#define PROPERTY(number, holds) \
  if :: (holds) || (ONLY && ONLY != number) :: else -> broken = number; assert(broken != number) fi

/* Times, each with its grace. */
#define FIRST 1
#define SECOND 2
#define THIRD 3

/* ---- A set of signatures on later times has a bit for each authority and time ---- */

#define LIAR 2
#define WORKER 2
#define sig(a, time) (1 << (3 * ((time) - SECOND) + (a)))
#define on(time) (7 << (3 * ((time) - SECOND)))
#define by(a) (sig(a, SECOND) | sig(a, THIRD))
#define has(set, a, time) (((set) & sig(a, time)) != 0)
#define complete(set, time) (has(set, 0, time) + has(set, 1, time) + has(set, LIAR, time) >= 2)
#define agreed(set) (complete(set, THIRD) -> THIRD : (complete(set, SECOND) -> SECOND : FIRST))
#define whole(set) (complete(set, THIRD) -> (set) & on(THIRD) : (complete(set, SECOND) -> (set) & on(SECOND) : 0))
#define onOwnTimes(c) (held[c] & ((has(held[c], c, SECOND) -> on(SECOND) : 0) | (has(held[c], c, THIRD) -> on(THIRD) : 0)))
#define max(a, b) ((a) > (b) -> (a) : (b))

/* What a liar's flood of later times cannot push out, and what a counter passes on. */
#ifdef FAULT_EVICTS_AGREED
#define kept(n) 0
#else
#define kept(n) (whole(held[n]) | (n == WORKER -> 0 : onOwnTimes(n)))
#endif
#ifdef FAULT_ONLY_STANDING
#define backed(c) (whole(held[c]) | (hold[c] > FIRST -> held[c] & sig(c, hold[c]) : 0))
#else
#define backed(c) (whole(held[c]) | onOwnTimes(c))
#endif
#ifdef FAULT_ANY_SIGNATURE_HOLDS
#define due(c) max(deadline, max(hold[c], (held[c] & by(LIAR) -> THIRD + 1 : FIRST)))
#else
#define due(c) max(deadline, max(hold[c], agreed(held[c])))
#endif

/* ---- State ---- */

byte broken;
byte now;
bool calm; /* from here on every node is up, the liar is silent, and no operator does anything */

byte deadline = FIRST; /* the log's */
bool closed;
bool up[3];    /* two counters, and the board */
byte held[3];  /* a counter's are on disk, with those of its election folder */
byte hold[2];
byte closes;   /* a bit for each authority whose signature on the close the worker holds */
bool flooded;  /* the worker has the liar's later times, and drops its part of an earlier one */

/* For the properties alone. */
byte promised; /* the time of which `extend` has said that it takes effect */
byte owed;     /* the time that both honest authorities signed before either agreed to close */
byte stale;    /* a bit for each that has signed the close, and has told the worker nothing new since */

hidden byte sent, fresh, seen;

inline toWorker() {
  fresh = sent & ~held[WORKER];
#ifdef FAULT_POSTS_PARTS
  fresh = (flooded -> fresh & ~by(LIAR) : fresh);
#else
  fresh = (flooded && !(whole(sent) & fresh & by(LIAR)) -> fresh & ~by(LIAR) : fresh);
#endif
  held[WORKER] = held[WORKER] | fresh;
  fresh = ((fresh & by(0)) != 0) | ((fresh & by(1)) != 0) << 1;
#ifndef FAULT_KEEPS_CLOSE_SIGNATURE
  closes = closes & ~fresh;
#endif
  stale = stale & ~fresh
}

inline toAll() {
  held[0] = held[0] | (up[0] -> sent : 0);
  held[1] = held[1] | (up[1] -> sent : 0);
  if :: up[WORKER] -> toWorker() :: else fi
}

/* `election extend`. The liar may show it a signature, and says that it has stored everything. */
inline extend(c, time, shown) {
  held[c] = held[c] | sig(c, time);
  hold[c] = time;
  sent = sig(c, time); toAll();
  seen = (sig(c, time) | shown * sig(LIAR, time) | (up[0] -> backed(0) : 0) | (up[1] -> backed(1) : 0)) & on(time);
  if
  :: complete(seen, time) ->
    sent = seen; toAll();
#ifdef FAULT_PROMISES_TOO_SOON
    promised = max(promised, time)
#else
    promised = (up[0] && up[1] && now < deadline -> max(promised, time) : promised)
#endif
  :: else
  fi;
  owed = (has(held[0], 0, time) && has(held[1], 1, time) && stale == 0 -> max(owed, time) : owed)
}

#ifdef FAULT_COUNTERS_NOT_ASKED
#define heard(c) 0
#else
#define heard(c) (up[1 - c] -> backed(1 - c) & ~held[c] : 0)
#endif

/* One round of a counter. A withdrawn signature wins only if the other signer's counter answers. */
inline signClose(c) {
  sent = backed(c); toWorker();
  closes = closes | 1 << c;
  stale = stale | 1 << c;
  owed = (hold[c] < owed && !up[1 - c] -> 0 : owed)
}

/* What only led up to an entry is forgotten, which keeps the search small. */
inline forget() {
  sent = (closed -> 0 : on(THIRD));
  held[0] = held[0] & sent; held[1] = held[1] & sent; held[WORKER] = held[WORKER] & sent;
  closes = 0; stale = 0; promised = 0; owed = 0; flooded = false
}

#define acts (!calm && !closed)
#define reaches(c) (up[c] && up[WORKER] && !closed)
#ifdef FAULT_POSTS_PARTS
#define news(c) (backed(c) & ~held[WORKER] & ~(flooded -> by(LIAR) : 0))
#else
#define news(c) (backed(c) & ~held[WORKER] & ~(flooded -> by(LIAR) & ~whole(held[c]) : 0))
#endif

#define EXTEND_STEPS(c, time) \
  :: d_step { acts && time > deadline && time > now -> extend(c, time, 0) } \
  :: d_step { acts && time > deadline && time > now -> extend(c, time, 1) }

#define COUNTER_STEPS(c) \
  EXTEND_STEPS(c, SECOND) \
  :: d_step { acts && hold[c] != 0 -> hold[c] = 0 } \
  :: d_step { acts -> up[c] = !up[c] } \
  :: d_step { up[c] && !closed && heard(c) != 0 -> held[c] = held[c] | heard(c) } \
  :: d_step { reaches(c) && news(c) != 0 -> sent = backed(c); toWorker() } \
  :: d_step { reaches(c) && now >= due(c) && heard(c) == 0 && !(closes >> c & 1) -> signClose(c) } \
  :: d_step { acts && up[c] && deadline == FIRST -> held[c] = held[c] | sig(LIAR, SECOND) } \
  :: d_step { acts && up[c] -> held[c] = held[c] & (~by(LIAR) | kept(c)) }

#define closers ((closes & 1) + (closes >> 1 & 1) + !calm)

active proctype election() {
  do
  COUNTER_STEPS(0)
  COUNTER_STEPS(1)
  :: d_step { acts && now < THIRD && deadline < THIRD -> extend(0, THIRD, 0) }
  :: d_step { acts && now < THIRD -> now++ }
  :: d_step { acts -> up[WORKER] = !up[WORKER]; held[WORKER] = 0; closes = 0; stale = 0; flooded = false }
  :: d_step { acts && up[WORKER] -> flooded = true; held[WORKER] = held[WORKER] & (~by(LIAR) | kept(WORKER)) }
  :: d_step { acts && up[WORKER] && deadline == FIRST -> sent = sig(LIAR, SECOND); toWorker() }
  :: d_step { !closed && agreed(held[WORKER]) > deadline -> deadline = agreed(held[WORKER]); forget() }
  :: d_step { !closed && up[WORKER] && now >= deadline && agreed(held[WORKER]) <= deadline && closers >= 2 ->
       PROPERTY(7, deadline >= promised || now >= promised);
       PROPERTY(8, deadline >= owed || now >= owed);
       closed = true; hold[0] = 0; hold[1] = 0; now = THIRD; forget() }

  /* From any state the faults may end. Whatever can then happen does so before more time passes. */
  :: d_step { acts -> calm = true; up[0] = true; up[1] = true; up[WORKER] = true }
  :: closed -> break
  :: calm && timeout ->
    PROPERTY(7, deadline >= promised || now >= promised);
    PROPERTY(8, deadline >= owed || now >= owed);
    if :: now < THIRD -> now++ :: else -> break fi
  od;
  PROPERTY(6, closed)
}
