/*
 * The voting rules of docs/spec/consensus.md, for Spin. The other models take the log as given.
 *
 * Four replicas play three rounds. One lies and signs everything, so two honest votes make a certificate,
 * which any replica may see at any later time, or never. There are no leaders: every block is on offer to
 * everyone at all times. That covers stand-ins, early and second proposals, and any views of who leads.
 *
 * A block is a number whose digit r in base 3 says what its chain has in round r: nothing, or payload 1 or 2.
 */

#define ROUNDS 3
#define unit(r) (r == 0 -> 1 : (r == 1 -> 3 : 9))
#define roundOf(b) (b < 3 -> 0 : (b < 9 -> 1 : 2))
#define above(b) (b < 1 -> 1 : (b < 3 -> 3 : (b < 9 -> 9 : 27)))
#define extends(b, a) (b % above(a) == a)
#define at(i, r) ((i) * ROUNDS + (r))

byte broken;
byte current[3];
int backed[3];         /* a bit for each block that it has voted to notarize */
bool voted[3];         /* in its current round */
bool gaveUp[9];
byte longest;          /* the longest chain whose head an honest replica has signed */

#define backs(i, b) ((backed[i] >> (b)) & 1)
#define isNotarized(b) (b == 0 || backs(0, b) + backs(1, b) + backs(2, b) >= 2)
#define isNullified(r) (gaveUp[at(0, r)] + gaveUp[at(1, r)] + gaveUp[at(2, r)] >= 2)
/* A replica that has left a round without giving it up votes to finalize whenever it sees the notarization. */
#define finalizes(i, b) (current[i] > roundOf(b) && !gaveUp[at(i, roundOf(b))])
#define parent(b) (b % unit(roundOf(b)))
#define skips(b, r) (r < roundOf(b) && parent(b) < unit(r))

#ifdef FAULT_VOTES_FOR_A_REPLACEMENT
#define mayVote(i) true
#else
#define mayVote(i) !voted[i]
#endif
#ifdef FAULT_VOTES_EARLY
#define parentHolds(b) (isNotarized(parent(b)) || backs(0, parent(b)))
#else
#define parentHolds(b) isNotarized(parent(b))
#endif
#ifdef FAULT_SKIPS_EARLY
#define isSkipped(r) (isNullified(r) || gaveUp[at(0, r)])
#else
#define isSkipped(r) isNullified(r)
#endif
#ifdef FAULT_SIGNS_WITH_ITS_VOTE
#define SIGNS_AT 1
#else
#define SIGNS_AT 2
#endif

#define VOTES(i, b) \
  :: d_step { current[i] == roundOf(b) && mayVote(i) && parentHolds(b) && \
      (!skips(b, 0) || isSkipped(0)) && (!skips(b, 1) || isSkipped(1)) -> \
      voted[i] = true; backed[i] = backed[i] | (1 << b) } \
  :: d_step { current[i] <= roundOf(b) && isNotarized(b) -> current[i] = roundOf(b) + 1; voted[i] = false }

#define BLOCK(b) VOTES(0, b) VOTES(1, b) VOTES(2, b) \
  :: d_step { isNotarized(b) && finalizes(0, b) + finalizes(1, b) + finalizes(2, b) >= SIGNS_AT && !extends(longest, b) -> \
      broken = (extends(b, longest) -> 0 : 11); assert(broken != 11); longest = b }

#define SKIP(i, r) :: d_step { current[i] <= r && isNullified(r) -> current[i] = r + 1; voted[i] = false }
#define REPLICA(i) SKIP(i, 0) SKIP(i, 1) \
  :: d_step { current[i] < ROUNDS - 1 -> gaveUp[at(i, current[i])] = true }

/* Only the first round needs two payloads, since later blocks differ by their parents. */
active proctype board() {
  do
  REPLICA(0) REPLICA(1) REPLICA(2)
  BLOCK(1) BLOCK(2)
  BLOCK(3) BLOCK(4) BLOCK(5)
  BLOCK(9) BLOCK(10) BLOCK(11) BLOCK(12) BLOCK(13) BLOCK(14)
  od
}
