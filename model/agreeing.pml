/*
 * How counters agree to sign the close, for Spin. The other models take that to be one step. This one
 * follows each call to a worker. docs/spec/closing-model.md has the property.
 *
 * Two of three authorities close or move the deadline, and the counter of the third stays down. A lying
 * replica keeps every signature on the close, and has the entry logged as soon as it has two.
 */

#define MOST_CALLS 7

byte broken;
bool past[2];     /* its clock is past the grace, rightly or not, and it reaches the board */
bool holds[2];    /* it stands by a later time */
#define willing(c) (past[c] && !holds[c])

/* The numbers of the worker's last answer to each counter, and those of a call on its way. 0 is none. */
byte from[2], to[2];
bool sent[2], stale[2];
byte sentFrom[2], sentTo[2];

byte calls;       /* the worker's */
byte spanFrom[2], spanTo[2];

bool kept[2];     /* the liar has its signature on the close */
bool agreed;      /* for the property alone: both have been willing at one moment */

#ifdef FAULT_CALLS_ADD_UP
#define shared (spanFrom[0] && spanFrom[1])
#else
#define shared (spanFrom[0] && spanFrom[1] && spanFrom[0] <= spanTo[1] && spanFrom[1] <= spanTo[0])
#endif
#ifdef FAULT_SIGNS_ALONE
#define ALONE true
#else
#define ALONE false
#endif

inline changed(c) {
#ifndef FAULT_KEEPS_ITS_NUMBERS
  from[c] = 0; to[c] = 0; stale[c] = sent[c];
#endif
  agreed = agreed || (willing(0) && willing(1))
}

/* The worker takes the call. Its answer arrives, unless it is lost or the counter has changed its mind. */
inline answer(c, arrives) {
  calls++;
  if
  :: sentFrom[c] -> spanFrom[c] = sentFrom[c]; spanTo[c] = sentTo[c]
  :: else
  fi;
  if
  :: arrives && !stale[c] && willing(c) ->
    kept[c] = kept[c] || (sentFrom[c] && shared);
    from[c] = (sentFrom[c] -> sentFrom[c] : calls); to[c] = calls
  :: else
  fi;
  sent[c] = false; stale[c] = false; sentFrom[c] = 0; sentTo[c] = 0
}

#define STEPS(c) \
  :: d_step { past[c] = !past[c]; changed(c) } \
  :: d_step { holds[c] = !holds[c]; changed(c) } \
  :: d_step { willing(c) && !sent[c] -> sent[c] = true; sentFrom[c] = from[c]; sentTo[c] = to[c] } \
  :: d_step { sent[c] && calls < MOST_CALLS -> answer(c, true) } \
  :: d_step { sent[c] && calls < MOST_CALLS -> answer(c, false) } \
  :: d_step { willing(c) && ALONE -> kept[c] = true }

active proctype counters() {
  do
  STEPS(0)
  STEPS(1)
  :: d_step { kept[0] && kept[1] && !agreed -> broken = 10; assert(broken != 10) }
  od
}
