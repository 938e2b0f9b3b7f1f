/*
 * A restore, replica by replica, for Spin. `./quorate test model` checks it, and
 * docs/spec/closing-model.md states the property and what is left out.
 *
 * One of four replicas lies. It signs anything and admits nothing, so two honest ones make a quorum.
 * A log is its size. Each operator names every other node in --without, or hears it, as she likes.
 */

#define MOST 2
#define NONE 255

byte broken;
byte board;           /* what consensus has finalized on the old folders */
byte copy;            /* the mirror, with its tail */
byte receipt;         /* the size under the last receipt */
byte signers;         /* a bit for each honest replica that signed that head */
byte lost;            /* a bit for each that has lost its disk */
byte losses = LOSSES;

byte committed[3];
byte saved[3];        /* its worker's head */
bool retired[3];
byte stage[3];        /* of its restore: 1 once it has surveyed, 2 once it has retired the old folder */
byte from[3];         /* the copy that this run has read */
byte restored[3] = NONE;

#define isLost(r) (lost >> r & 1)
#define runs(r) (!isLost(r) && !retired[r])
#define signs(r) (runs(r) && committed[r] == board)

#ifdef FAULT_SAVED_HEADS_ONLY
#define shown(r) saved[r]
#else
#define shown(r) committed[r]
#endif

/* Only her own replica is sure to be heard, and hearing others can only make her refuse. */
#define surveyPasses(r) (shown(r) <= from[r])

#ifdef FAULT_NO_SECOND_SURVEY
#define passesAgain(r) true
#else
#define passesAgain(r) surveyPasses(r)
#endif
#ifdef FAULT_NO_FENCE
#define FENCE false
#else
#define FENCE true
#endif

#define drops(a, b) (restored[a] == restored[b] && restored[a] < receipt && (signers & lost) == 0)

#define STEPS(r, other) \
  :: d_step { runs(r) && runs(other) && board < MOST -> board++ } \
  :: d_step { runs(r) && committed[r] < board -> committed[r] = board } \
  :: d_step { signs(r) && signs(other) && receipt < board -> receipt = board; signers = 1 << r | 1 << other } \
  :: d_step { saved[r] < receipt && receipt <= committed[r] -> saved[r] = receipt } \
  :: d_step { losses > 0 && !isLost(r) -> losses--; lost = lost | 1 << r; committed[r] = 0; saved[r] = 0 } \
  :: d_step { copy < shown(r) -> copy = shown(r) } \
  :: d_step { stage[r] == 0 && shown(r) <= copy -> from[r] = copy; stage[r] = 1 } \
  :: d_step { stage[r] == 1 -> retired[r] = FENCE; stage[r] = 2 } \
  :: d_step { stage[r] == 2 && passesAgain(r) -> restored[r] = from[r]; stage[r] = 0; from[r] = 0 } \
  :: d_step { stage[r] != 0 -> stage[r] = 0; from[r] = 0 } /* it refuses, or is killed */ \
  :: d_step { drops(r, other) -> broken = 9; assert(broken != 9) }

active proctype operators() {
  do
  STEPS(0, 1)
  STEPS(1, 2)
  STEPS(2, 0)
  od
}
