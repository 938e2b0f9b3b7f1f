package org.quorate.authority.counting;

/**
 * The counter must count no more and must not open: the certified log breaks a rule that an honest
 * quorum keeps, the board has forked, or the disk has failed.
 */
final class Halt extends RuntimeException {
  Halt(String cause) {
    super(cause);
  }
}
