package org.quorate.registrar;

import org.quorate.boardclient.reading.CredentialStates;

/** Where a member's code stands. */
public enum CodeState {
  /** She has another id now. */
  RENAMED,
  REVOKED,
  /** Her code was revoked, but a change that the journal has lost may have given her another. */
  UNKNOWN,
  VOTED,
  /** A change was begun, or the board has lost one. */
  CHANGING,
  /** She has a new code that may not have gone out. */
  UNSENT,
  /** The same, and voting has ended. */
  UNSENT_TOO_LATE,
  NOT_VOTED;

  /** By the board alone. */
  static CodeState of(MemberRow member, CredentialStates states) {
    if (!member.hasCode() || states.revoked().get(member.index())) {
      return REVOKED;
    }
    return states.voted().get(member.index()) ? VOTED : NOT_VOTED;
  }
}
