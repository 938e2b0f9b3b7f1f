package org.quorate.protocol.line;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;

/**
 * What a server tells a member whose request it holds. None of it is proven.
 *
 * @param quote how many more milliseconds she should expect to wait, or {@link #NOT_MOVING}
 * @param returnIn if it has no socket to spare for her, when to come back, in milliseconds; else 0
 */
public record Beat(Cause cause, int quote, int returnIn) {
  public static final int NOT_MOVING = -1;

  /** The status of an answer whose body is a beat that tells her when to come back. */
  public static final int COME_BACK = 202;

  public static final Beat WORKING = new Beat(Cause.WORK, 0);

  /** As a post's first beat, it says that the server reaches no replica. */
  public static final Beat NO_BOARD = new Beat(Cause.BOARD, NOT_MOVING);

  /** What she is waiting for. */
  public enum Cause {
    /** Her own request, which is being served. */
    WORK,
    /** Members who came before her. */
    CROWD,
    /** Other authorities' masks. */
    AUTHORITIES,
    /** The board's receipts. */
    BOARD,
    /** The opening time. */
    EARLY,
    /** Proof of the close or of an extension, since she came after the deadline. */
    LATE
  }

  private static final List<Cause> CAUSES = List.of(Cause.values());

  public Beat(Cause cause, int quote) {
    this(cause, quote, 0);
  }

  public static Beat decode(byte[] bytes) {
    return ByteReader.whole(
        "beat",
        bytes,
        in -> new Beat(in.oneOf(CAUSES), in.flag() ? in.u32() : NOT_MOVING, in.u32()));
  }

  public boolean isMoving() {
    return quote != NOT_MOVING;
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter(10).u8(CAUSES.indexOf(cause)).flag(isMoving());
    return (isMoving() ? out.u32(quote) : out).u32(returnIn).bytes();
  }
}
