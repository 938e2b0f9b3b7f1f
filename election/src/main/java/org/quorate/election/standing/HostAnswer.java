package org.quorate.election.standing;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;

/**
 * How far a host has come with a vote, and all that it has made for it. What it has not made yet is
 * empty.
 *
 * @param note why it waits for its operator
 * @param rollBytes how much of the roll it holds
 */
public record HostAnswer(
    Stage stage,
    String note,
    long rollBytes,
    byte[] acceptance,
    byte[] escrowKey,
    byte[] signature) {
  /** The note of a vote that is declined since the organiser has taken it back. */
  public static final String WITHDRAWN = "withdrawn";

  private static final int MAX_PART_BYTES = 2048;

  /** The order is that of their numbers on the wire. */
  public enum Stage {
    ASKED,
    DECLINED,
    WANTS_ACCEPTANCES,
    WANTS_ROLL,
    WANTS_ESCROW_KEYS,
    WANTS_SIGNATURES,
    SET_UP;

    /** The step that brings a host at this stage further, if any can. */
    public OrganiserCall.Step step() {
      return switch (this) {
        case ASKED, DECLINED, SET_UP -> OrganiserCall.Step.ASK;
        case WANTS_ACCEPTANCES -> OrganiserCall.Step.DEFINE;
        case WANTS_ROLL -> OrganiserCall.Step.SEND_ROLL;
        case WANTS_ESCROW_KEYS -> OrganiserCall.Step.SIGN;
        case WANTS_SIGNATURES -> OrganiserCall.Step.START;
      };
    }
  }

  /** One that holds nothing of the host's making. */
  public static HostAnswer only(Stage stage, String note) {
    return new HostAnswer(stage, note, 0, new byte[0], new byte[0], new byte[0]);
  }

  public byte[] encode() {
    return new ByteWriter()
        .u8(List.of(Stage.values()).indexOf(stage))
        .text(note)
        .u64(rollBytes)
        .countedBytes(acceptance)
        .countedBytes(escrowKey)
        .countedBytes(signature)
        .bytes();
  }

  public static HostAnswer decode(byte[] bytes) {
    return ByteReader.whole(
        "host's answer",
        bytes,
        in ->
            new HostAnswer(
                in.oneOf(List.of(Stage.values())),
                in.text(),
                in.u64(),
                in.countedBytes(MAX_PART_BYTES),
                in.countedBytes(MAX_PART_BYTES),
                in.countedBytes(MAX_PART_BYTES)));
  }
}
