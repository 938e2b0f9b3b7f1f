/*
 * Closing, opening and recovery, for Spin. `./quorate test model` checks it, and
 * docs/spec/closing-model.md states the properties and what is left out.
 *
 * Two of three authorities finish the count. One lies, so each honest opening makes a tally.
 * One of four replicas lies. Consensus is an oracle, the variable `board`, which may go back.
 * An honest worker gives the receipts, and its disk need not go back with the board.
 *
 * -D picks what may happen (RECOVERY, DEADLINES or ROLL), and at most one planted fault (FAULT_*).
 * With a fault, ONLY names the one property that is checked.
 */

#ifndef ONLY
#define ONLY 0
#endif
#define PROPERTY(number, holds) \
  if :: (holds) || (ONLY && ONLY != number) :: else -> broken = number; assert(broken != number) fi

/* ---- A log is a number, with three bits for each entry and the first entry lowest ---- */

#define ANN 1     /* a ballot with Ann's first code */
#define ANN_NEW 2 /* a ballot with the code that replaces it */
#define BOB 3
#define REPLACE 4 /* Ann's code */
#define CLOSE 7
#ifdef ROLL
#define REVOKE_BOB 5
#define REVOKE_CY 6
#define revocations(log) (has(log, REVOKE_BOB) + has(log, REVOKE_CY))
#define deadline(log) FIRST
#else
#define EXTEND 5       /* to the time that the authorities agreed on */
#define EXTEND_STRAY 6 /* to the time that one of them mistyped */
#define revocations(log) 0
#define deadline(log) (has(log, EXTEND_STRAY) -> stray : (has(log, EXTEND) -> AGREED : FIRST))
#endif

#define bits(log) (3 * ((log > 0) + (log > 7) + (log > 63) + (log > 511) + (log > 4095)))
#define prefix(a, b) (((b) & ((1 << bits(a)) - 1)) == (a))
#define at(log, i, e) ((((log) >> (3 * i)) & 7) == e)
#define has(log, e) (at(log, 0, e) || at(log, 1, e) || at(log, 2, e) || at(log, 3, e) || at(log, 4, e))
#define append(e) board = board | (e << bits(board))
#define mostWithdrawn(log) (revocations(log) + has(log, REPLACE) >= 2) /* of three members */

/* Times, each with its grace. */
#define FIRST 1
#define AGREED 2
#define WEEKS_LATER 3
#define YEARS_LATER 4

/* ---- State ---- */

byte broken;
byte now;
byte losses = LOSSES; /* how many more times a disk may be wiped or put back. Crashes have no limit */
bool calm;            /* from here on nothing fails, the liars are silent, and no operator helps */

short board;
short copy;     /* a backup or a mirror */
bool joining;
byte over;      /* in memory: the latest deadline that a poll has shown to be past */
bool oddFast;   /* one honest replica's clock is years ahead, or else */
bool oddSlow;   /* it stands before the deadline. The other two are right */
bool ackedBob, ackedCy;
#define takesEntries (!joining && !has(board, CLOSE))

/* The honest nodes that remember a head: two counters, and the worker. */
#define WORKER 2
typedef Node {
  short memory;
  short disk;
  short backup;
  short opened;   /* on disk */
  bit halted;     /* on disk: fork evidence */
  bit proven = 1; /* the board's log is known to extend the saved head */
  bit confirmed;
  bit restarted
}
Node node[3];

/* The two honest authorities. */
byte signedClose[2]; /* the deadline of the close that each has signed */
bool signedAgreed[2];
byte hold[2];
byte stray;          /* the time that authority 0 signed by mistake */
bool mistaken;       /* and has not put right yet */
bool fastClock;      /* authority 0's */

/* For the properties alone. */
short tally;    /* the first log that was opened */
short receipts; /* the log under the worker's last receipt, while its disk lasts */
bool wentBack;
bool unseen;    /* by a disk snapshot while a witness was silent, or past a node that an operator named */

/* ---- Asking other nodes. `silent` has a bit for each node that does not answer this time ---- */

#ifdef FAULT_HIDDEN_HEAD
#define served(n) (n == WORKER -> node[n].disk : node[n].memory)
#else
#define served(n) (node[n].proven && n != WORKER -> node[n].memory : node[n].disk)
#endif
#define answers(n, silent) (!((silent) >> (n) & 1))
#define explains(log, n, silent) (!answers(n, silent) || prefix(served(n), log))

/* ---- Ballots and the deadline ---- */

#define rightIsPast (now >= deadline(board))
#define oddIsPast (oddFast || (rightIsPast && !oddSlow))
#ifdef FAULT_LATE_BALLOT
#define acks(isPast) (over < deadline(board))
#else
/* More than f say "not yet" if the liar and one honest replica do. */
#define acks(isPast) (over < deadline(board) && (!isPast || !rightIsPast || !oddIsPast))
#endif
#define casts (!calm && takesEntries && 2 * acks(rightIsPast) + acks(oddIsPast) >= 2)

inline cast(ballot) {
  PROPERTY(5, !(rightIsPast && oddIsPast));
  append(ballot)
}

/* A poll needs the liar and two honest clocks, and so a right one. */
#define pollShows(time) (now >= time)
#define due(c) (hold[c] > deadline(board) -> hold[c] : deadline(board))
#ifdef FAULT_OWN_CLOCK
#define seesPast(c) (now >= due(c) || (c == 0 && fastClock))
#define closeIsAcked true
#else
#define seesPast(c) ((now >= due(c) || (c == 0 && fastClock)) && pollShows(due(c)))
#define closeIsAcked (over >= deadline(board))
#endif
#define hasSigned(c) (signedClose[c] == deadline(board))
#define signsClose(c) (takesEntries && node[c].proven && node[c].memory == board && !hasSigned(c) && seesPast(c))
#define enough(a, b) (a + b + !calm >= 2)

/* What only led up to the close is forgotten, which keeps the search small. */
inline close() {
  append(CLOSE);
  over = 0; oddFast = false; oddSlow = false; fastClock = false; mistaken = false;
  signedClose[0] = 0; signedClose[1] = 0; hold[0] = 0; hold[1] = 0;
  signedAgreed[0] = false; signedAgreed[1] = false; ackedBob = false; ackedCy = false
}

/* ---- Amendments ---- */

#define roomToRevoke (revocations(board) < 1)
#ifdef FAULT_CAP_AT_ACKS
#define sequencersKeep true
#else
#define sequencersKeep roomToRevoke
#endif

#ifdef FAULT_REPLACE_AFTER_BALLOT
#define replaceable (!has(board, REPLACE))
#else
#define replaceable (!has(board, REPLACE) && !has(board, ANN))
#endif

/* ---- Following, saving and opening ---- */

#define known(n) (node[n].proven -> node[n].memory : node[n].disk)
#define follows(n) (!joining && !node[n].halted)
#define advances(n) (follows(n) && prefix(known(n), board) && (!node[n].proven || node[n].memory != board))
#define seesFork(n) (follows(n) && !prefix(known(n), board) && !prefix(board, known(n)))
#define unsaved(n) (node[n].proven && node[n].disk != node[n].memory)

inline advance(n) {
  node[n].memory = board;
  node[n].proven = true;
#ifndef RECOVERY
  node[n].disk = board
#endif
}

inline crash(n) {
  node[n].proven = false;
  node[n].memory = 0;
  node[n].confirmed = false;
#ifdef FAULT_WAITS_AFTER_RESTART
  node[n].restarted = true
#endif
}

#ifdef FAULT_OPENS_BEFORE_SAVING
#define hasSaved(c) true
#else
#define hasSaved(c) (!unsaved(c))
#endif
#ifdef FAULT_WORKERS_NOT_ASKED
#define oneHistory(c, silent) explains(node[c].memory, 1 - c, silent)
#else
#define oneHistory(c, silent) (explains(node[c].memory, 1 - c, silent) && explains(node[c].memory, WORKER, silent))
#endif
#ifdef FAULT_OPENS_UNCONFIRMED
#define consents(c) true
#else
#define consents(c) (node[c].confirmed || !(mostWithdrawn(node[c].memory) || node[c].restarted))
#endif
#define opens(c, silent) (node[c].proven && !node[c].halted && has(node[c].memory, CLOSE) && \
  node[c].opened == 0 && hasSaved(c) && consents(c) && (silent == 0 || !calm) && oneHistory(c, silent))
#define remembers(n, silent) (answers(n, silent) && (node[n].opened == tally || node[n].disk == tally))

inline open(c, silent) {
  PROPERTY(1, tally == 0 || tally == node[c].memory ||
    !(remembers(0, silent) || remembers(1, silent) || remembers(WORKER, silent)));
#ifdef DEADLINES
  PROPERTY(2, now >= deadline(node[c].memory));
#endif
  PROPERTY(2, revocations(node[c].memory) <= 1 && (node[c].confirmed || !mostWithdrawn(node[c].memory)));
  PROPERTY(3, prefix(receipts, node[c].memory) || (unseen && !answers(WORKER, silent)));
  PROPERTY(4, !(has(node[c].memory, ANN) && has(node[c].memory, ANN_NEW)));
  node[c].opened = node[c].memory;
  tally = (tally == 0 -> node[c].memory : tally)
}

/* The worker's memory is left out: it serves only what is on its disk. */
inline giveReceipt() {
#ifndef FAULT_RECEIPT_BEFORE_SYNC
  node[WORKER].disk = board;
#endif
  receipts = board
}

/* ---- Lost disks, and operators ---- */

#define loses (!calm && losses > 0)

inline loseDisk(n, left) {
  losses--;
  crash(n);
  node[n].disk = left;
  node[n].opened = 0;
  node[n].halted = false;
  receipts = (n == WORKER -> 0 : receipts)
}

inline goBack(log) {
  losses--;
  wentBack = true;
  board = log
}

/* The replicas ask their witnesses, and go on unless one that answers has saved more. */
inline startOnSnapshots(silent) {
  goBack(copy);
#ifndef FAULT_WITNESSES_NOT_ASKED
  joining = !(explains(copy, 0, silent) && explains(copy, 1, silent) && explains(copy, WORKER, silent));
#endif
  unseen = unseen || (!joining && silent != 0)
}

#define surveyed(log, silent) (!calm && joining && \
  explains(log, 0, silent) && explains(log, 1, silent) && explains(log, WORKER, silent))

/* `restore` from a copy, or with none, which is the same from an empty log. */
inline begin(log, silent) {
#ifndef FAULT_SILENCE_IS_NO_LOG
  /* The operator has named the silent nodes, and so gives up what only they hold. */
  unseen = unseen || silent != 0;
  receipts = (answers(WORKER, silent) -> receipts : 0);
#endif
  PROPERTY(3, prefix(receipts, log));
  board = log;
  joining = false
}

/* ---- Every step that may come next ---- */

#define NODE_STEPS(n) \
  :: d_step { advances(n) -> advance(n) } \
  :: d_step { seesFork(n) -> node[n].halted = true } \
  :: d_step { unsaved(n) -> node[n].disk = node[n].memory } \
  :: d_step { !calm && node[n].proven -> crash(n) }

#define OPENING_STEPS(c, other) \
  :: d_step { opens(c, 0) -> open(c, 0) } \
  :: d_step { opens(c, other) -> open(c, other) } \
  :: d_step { opens(c, 4) -> open(c, 4) } \
  :: d_step { opens(c, (other + 4)) -> open(c, (other + 4)) }

#define BEGIN_STEPS(silent) \
  :: d_step { surveyed(copy, silent) -> begin(copy, silent) } \
  :: d_step { surveyed(0, silent) -> begin(0, silent) }

active proctype election() {
  do
  :: d_step { casts && !has(board, ANN) && !has(board, REPLACE) -> cast(ANN) }
  NODE_STEPS(0)
  NODE_STEPS(1)
  OPENING_STEPS(0, 2)
  OPENING_STEPS(1, 1)
#ifdef FAULT_REBOOT_IS_A_COPY
  :: d_step { !calm -> joining = true }
#endif

#ifdef DEADLINES
  :: d_step { takesEntries && now < WEEKS_LATER && (!calm || now < deadline(board) || now < AGREED) -> now++ }
  :: d_step { takesEntries && over < deadline(board) && pollShows(deadline(board)) -> over = deadline(board) }
  :: d_step { !calm && over != 0 -> over = 0 } /* the board restarts */
  :: d_step { signsClose(0) -> signedClose[0] = deadline(board) }
  :: d_step { signsClose(1) -> signedClose[1] = deadline(board) }
  :: d_step { takesEntries && closeIsAcked && enough(hasSigned(0), hasSigned(1)) -> close() }
  :: d_step { !calm && takesEntries -> oddFast = !oddFast; oddSlow = false }
  :: d_step { !calm && takesEntries -> oddSlow = !oddSlow; oddFast = false }
  :: d_step { !calm && takesEntries -> fastClock = !fastClock }
  /* Authority 0 mistypes the time, and later signs the agreed one or withdraws. */
  :: d_step { !calm && now < FIRST && stray == 0 -> stray = WEEKS_LATER; hold[0] = stray; mistaken = true }
#ifdef FAULT_ANY_EXTENSION
  :: d_step { !calm && now < FIRST && stray == 0 -> stray = YEARS_LATER; hold[0] = stray; mistaken = true }
#endif
#ifdef FAULT_HOLD_FOR_GOOD
  :: d_step { !calm && takesEntries && now < AGREED -> signedAgreed[0] = true; mistaken = false; hold[0] = (stray -> stray : AGREED) }
#else
  :: d_step { !calm && takesEntries && now < AGREED -> signedAgreed[0] = true; mistaken = false; hold[0] = AGREED }
  :: d_step { !calm && hold[0] != 0 -> hold[0] = 0; mistaken = false }
#endif
  :: d_step { !calm && takesEntries && now < AGREED -> signedAgreed[1] = true; hold[1] = AGREED }
  :: d_step { takesEntries && deadline(board) < AGREED && enough(signedAgreed[0], signedAgreed[1]) -> append(EXTEND) }
  :: d_step { !calm && takesEntries && deadline(board) < stray -> append(EXTEND_STRAY) }
#else
  /* DEADLINES shows how a close comes about. Here the officer may order it at any moment. */
  :: d_step { takesEntries -> close() }
#endif

#ifdef RECOVERY
  :: d_step { casts && has(board, ANN) && !has(board, BOB) -> cast(BOB) }
  :: d_step { !joining && prefix(node[WORKER].disk, board) && receipts != board -> giveReceipt() }
#ifdef FAULT_HIDDEN_HEAD
  :: d_step { !calm && follows(0) && !node[0].proven -> node[0].memory = board }
#endif
  /* A backup of the board, of a counter and of the worker, taken at one moment. */
  :: d_step { loses && !joining && copy == 0 && board != 0 ->
       copy = board; node[1].backup = node[1].disk; node[WORKER].backup = node[WORKER].disk }
  :: d_step { loses -> loseDisk(0, 0) }
  :: d_step { loses -> loseDisk(1, node[1].backup) }
  :: d_step { loses -> loseDisk(WORKER, node[WORKER].backup) }
  /* A quorum's folders are lost, are put back from files, or are put back from disk snapshots. */
  :: d_step { loses && !joining -> goBack(0); joining = true }
#ifdef FAULT_COPY_RUNS
  :: d_step { loses && !joining -> goBack(copy) }
#else
  :: d_step { loses && !joining -> goBack(copy); joining = true }
#endif
  :: d_step { loses && !joining -> startOnSnapshots(0) }
  :: d_step { loses && !joining -> startOnSnapshots(4) }
  :: d_step { loses && !joining -> startOnSnapshots(7) }
  BEGIN_STEPS(0)
  BEGIN_STEPS(1)
  BEGIN_STEPS(4)
  BEGIN_STEPS(7)
#endif

#ifdef ROLL
  :: d_step { !calm && takesEntries && replaceable -> append(REPLACE) }
  :: d_step { casts && has(board, REPLACE) && !has(board, ANN_NEW) -> cast(ANN_NEW) }
  /* The lying replica can keep a certificate, and have it ordered later. */
  :: d_step { !calm && takesEntries && roomToRevoke -> ackedBob = true }
  :: d_step { !calm && takesEntries && roomToRevoke -> ackedCy = true }
  :: d_step { takesEntries && ackedBob && sequencersKeep && !has(board, REVOKE_BOB) -> append(REVOKE_BOB) }
  :: d_step { takesEntries && ackedCy && sequencersKeep && !has(board, REVOKE_CY) -> append(REVOKE_CY) }
  :: d_step { !calm && has(node[0].memory, CLOSE) -> node[0].confirmed = true }
  :: d_step { !calm && has(node[1].memory, CLOSE) -> node[1].confirmed = true }
#endif

  /* Property 6: from any state the faults may end, and whatever still can happen then does. */
  :: d_step { !calm && !wentBack && !mistaken -> calm = true; losses = 0; fastClock = false; oddFast = false; oddSlow = false }
  :: calm && timeout -> break
  od;
  PROPERTY(6, mostWithdrawn(board) || (has(board, CLOSE) && node[0].opened == board && node[1].opened == board))
}
