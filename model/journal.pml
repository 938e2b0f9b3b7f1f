/*
 * The register's journal at the authorities, for Spin. docs/spec/closing-model.md has the properties.
 *
 * Two of three authorities store a transaction. Each term is one process of the registrar's, which
 * may pause or die at any step, so any number write at once. An append may arrive at any time, again,
 * and with any first part of its chain. A claim arrives only at a counter that ran while it was sent.
 *
 * JOURNAL: any authority may be silent, and LOSSES disks are emptied. One is not emptied while a writer
 * that it has answered has yet to store its first transaction.
 * JOURNAL_PEERS: an emptied authority may also catch up with the others. It is not emptied while a writer
 * counts on its answer to an append either.
 * JOURNAL_LIAR: authority 0 lies or is put back from snapshots, and the others answer each claim.
 *
 * -D picks at most one planted fault (FAULT_*). With a fault, ONLY names the one property that is checked.
 */

#ifndef ONLY
#define ONLY 0
#endif
#define PROPERTY(number, holds) \
  if :: (holds) || (ONLY && ONLY != number) :: else -> broken = number; assert(broken != number) fi

#if defined(JOURNAL_TERMS)
#define TERMS 4
#define LONGEST 2
#else
#define TERMS 3
#define LONGEST 3
#endif

/* A chain is the terms of its transactions, three bits each, with the first one lowest. */
#define size(c) ((c) == 0 -> 0 : ((c) < 8 -> 1 : ((c) < 64 -> 2 : 3)))
#define first(c, n) ((c) & ((1 << 3 * (n)) - 1))
#define lastTerm(c) ((c) == 0 -> 0 : (c) >> 3 * (size(c) - 1))
#define begins(c, start) (first(c, size(start)) == (start))
#define two(bits) (((bits) & 1) + ((bits) >> 1 & 1) + ((bits) >> 2 & 1) >= 2)

#ifdef FAULT_LONGEST_WINS
#define rank(c) size(c)
#else
#define rank(c) (4 * lastTerm(c) + size(c))
#endif

#define IDLE 0
#define CLAIMING 1
#define BEGINNING 2 /* its first transaction is not yet stored */
#define WRITING 3

byte broken;
byte losses;
short stored; /* the longest chain that any copy of the register holds */

byte granted[3];
short held[3];
byte witnesses = 7;

byte latest; /* the last term that was claimed */
byte phase[TERMS + 1];
short chain[TERMS + 1];
byte grants[TERMS + 1];
byte byWitness[TERMS + 1];
byte acks[TERMS + 1]; /* of the whole chain */

inline keep(c) {
  PROPERTY(14, begins(c, stored) || begins(stored, c));
  stored = (size(c) > size(stored) -> c : stored)
}

#ifdef FAULT_EMPTY_IS_A_WITNESS
#define isWitness(a) true
#else
#define isWitness(a) (witnesses >> a & 1)
#endif

#if defined(FAULT_TAKES_OLD_TERM)
#define takes(a, t) true
#elif defined(FAULT_EMPTY_TAKES_ANY)
#define takes(a, t) (t >= granted[a])
#else
#define takes(a, t) (t == granted[a] || (t > granted[a] && isWitness(a)))
#endif

#ifdef FAULT_REFILLS_FIRST
#define isSent(t, a) (phase[t] >= BEGINNING)
#else
#define isSent(t, a) (phase[t] == WRITING || (phase[t] == BEGINNING && (byWitness[t] >> a & 1)))
#endif

#ifdef FAULT_CUTS_A_TAIL_THAT_AGREES
#define after(a, c) (c)
#else
#define after(a, c) (begins(held[a], c) -> held[a] : (c))
#endif

#if defined(JOURNAL_LIAR) && !defined(FAULT_LEAVES_THE_SLOW)
#define heard(t) ((grants[t] & 6) == 6)
#else
#define heard(t) two(byWitness[t])
#endif

#ifdef FAULT_READS_ANY_TERM
#define inOwnTerm(a) true
#else
#define inOwnTerm(a) (granted[a] == lastTerm(held[a]))
#endif

#define GRANT(t, a) \
  :: d_step { phase[t] == CLAIMING && t > granted[a] && !(grants[t] >> a & 1) -> \
       granted[a] = t; grants[t] = grants[t] | 1 << a; byWitness[t] = byWitness[t] | isWitness(a) << a; \
       chain[t] = (rank(held[a]) > rank(chain[t]) -> held[a] : chain[t]) }

#define APPEND(t, a, n) \
  :: d_step { isSent(t, a) && n <= size(chain[t]) && takes(a, t) -> \
       granted[a] = (t > granted[a] -> t : granted[a]); held[a] = after(a, first(chain[t], n)); \
       witnesses = witnesses | (lastTerm(held[a]) == t) << a; \
       acks[t] = acks[t] | (n == size(chain[t])) << a }

#define BOTH(t, a) GRANT(t, a) APPEND(t, a, 1) APPEND(t, a, 2) APPEND(t, a, 3)

#ifdef FAULT_TRUSTS_WHAT_IT_ADOPTS
#define adopted(t) keep(chain[t])
#else
#define adopted(t) skip
#endif

#define extend(t) chain[t] = chain[t] | t << 3 * size(chain[t]); acks[t] = 0

#define WRITER(t) \
  :: d_step { latest == t - 1 -> latest = t; phase[t] = CLAIMING } \
  BOTH(t, 0) BOTH(t, 1) BOTH(t, 2) \
  :: d_step { phase[t] == CLAIMING && heard(t) && size(chain[t]) < LONGEST -> \
       adopted(t); extend(t); phase[t] = BEGINNING } \
  :: d_step { phase[t] >= BEGINNING && two(acks[t]) -> \
       keep(chain[t]); phase[t] = WRITING; grants[t] = 0; byWitness[t] = 0 } \
  :: d_step { phase[t] == WRITING && two(acks[t]) && size(chain[t]) < LONGEST -> \
       keep(chain[t]); extend(t) }

#ifdef JOURNAL_PEERS
#define awaits(t, a) ((phase[t] != WRITING && (grants[t] >> a & 1)) || ((acks[t] >> a & 1) && !two(acks[t])))
#else
#define awaits(t, a) (phase[t] != WRITING && (grants[t] >> a & 1))
#endif

#ifdef FAULT_CATCHES_UP_WITH_ONE
#define TAKE(a, b) skip
#else
#define TAKE(a, b) NEWER(a, b)
#endif
#define NEWER(a, b) \
  granted[a] = (granted[b] > granted[a] -> granted[b] : granted[a]); \
  held[a] = (rank(held[b]) > rank(held[a]) -> held[b] : held[a])
#define CATCH_UP(a, b, c) :: d_step { witnesses == 7 - (1 << a) -> NEWER(a, b); TAKE(a, c); witnesses = 7 }

#define EMPTY(a) \
  :: d_step { losses < LOSSES && !awaits(1, a) && !awaits(2, a) && !awaits(3, a) -> \
       losses++; granted[a] = 0; held[a] = 0; witnesses = witnesses & ~(1 << a) }

/* A copy that only reads takes a chain on which two agree. */
#define READ(a, b) :: d_step { held[a] == held[b] && inOwnTerm(a) && inOwnTerm(b) -> keep(held[a]) }

active proctype journal() {
  do
  WRITER(1) WRITER(2) WRITER(3)
#if TERMS > 3
  WRITER(4)
#endif
  EMPTY(0) EMPTY(1) EMPTY(2)
  READ(0, 1) READ(0, 2) READ(1, 2)
#ifdef JOURNAL_PEERS
  CATCH_UP(0, 1, 2) CATCH_UP(1, 2, 0) CATCH_UP(2, 0, 1)
#endif
#ifdef JOURNAL_LIAR
  /* From there, old appends give it any chain that was ever sent. */
  :: d_step { granted[0] = 0; held[0] = 0 }
#endif
  od
}
