package org.quorate.voter.visit;

/** How a played node behaves towards a member. The lies are the lab's, as she meets them. */
enum NodeConduct {
  WELL,
  /** All that it sends is 600 ms late. */
  SLOW,
  /** Paused or cut off. */
  SILENT,
  /** Killed, so its machine refuses connections. */
  REFUSES,
  /** It answers everything with a 503. */
  BUSY,
  /** It takes her connection and never answers, nor does it give masks. Also {@code censor}. */
  STALL,
  /** It acks everything and answers nothing. Also {@code trickle}. */
  ENDLESS_BEATS,
  /** Her device cuts every answer off. Also {@code equivocate}, whose receipts do not verify. */
  LARGE_ANSWERS,
  BAD_MASK,
  /** It drops and spoils others' notes, and makes up the board's refusals. */
  BAD_RELAY,
  /** It answers its peers, names them all as silent, and never answers a member. */
  FALSE_SILENCE,
  /** Of its many listed servers none answers. */
  MANY_SERVERS,
  /** It says that she is late, unknown or invalid, and that the board has no ballot of hers. */
  FALSE_WORDS,
  /** It does each step only when her time for that is almost up, and never the last. */
  DAWDLES;

  boolean isDown() {
    return this == SILENT || this == REFUSES;
  }

  boolean isHonest() {
    return this == WELL || this == SLOW;
  }

  boolean givesMasks() {
    return !isDown()
        && this != STALL
        && this != ENDLESS_BEATS
        && this != LARGE_ANSWERS
        && this != MANY_SERVERS
        && this != BUSY;
  }
}
