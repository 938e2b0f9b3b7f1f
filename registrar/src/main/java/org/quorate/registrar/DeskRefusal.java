package org.quorate.registrar;

import java.util.List;

/** A request that the help desk turns down, for a reason that its pages have words for. */
public final class DeskRefusal extends IllegalStateException {
  /** Each is the key of its words. */
  public enum Reason {
    NO_MEMBER,
    CHANGED_MEANWHILE,
    HAS_VOTED,
    NO_CODE,
    NO_EMAIL,
    BAD_EMAIL,
    NOTHING_NEW,
    MOVE_ALONE,
    IS_MEMBER,
    LIKE_A_MEMBER,
    OWN_PROPOSAL,
    ALREADY_ASKED,
    OUTDATED,
    ASKER_GONE,
    CLOSED,
    TOO_LATE,
    OVER_LIMIT,
    TWO_REGISTRARS,
    BUSY,
    CODES_ARE_OUT,
    UNFINISHED,
    NOT_SET_UP,
    MAIL_DOWN,
    NOT_TAKEN,
    NOT_MAILED
  }

  public final Reason reason;

  /** The ids of the members whom the detail names. */
  public final transient List<String> members;

  public DeskRefusal(Reason reason) {
    this(reason, "");
  }

  public DeskRefusal(Reason reason, String detail) {
    this(reason, detail, List.of());
  }

  DeskRefusal(Reason reason, String detail, List<String> members) {
    super(detail);
    this.members = members;
    this.reason = reason;
  }

  public static void unless(boolean fine, Reason reason) {
    if (!fine) {
      throw new DeskRefusal(reason);
    }
  }
}
