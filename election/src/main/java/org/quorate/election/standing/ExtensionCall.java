package org.quorate.election.standing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Require;
import org.quorate.election.SafeText;

/**
 * An organiser's wish for a later close, which an {@link OrganiserCall} carries and signs. It binds
 * nobody: only an operator's approval makes her authority sign the time.
 *
 * @param reason her words to the operators
 */
public record ExtensionCall(Instant closes, String reason) {
  public static final int MAX_REASON_BYTES = 1000;
  public static final int MAX_BYTES = MAX_REASON_BYTES + 64;

  private static final int VERSION = 1;
  private static final Instant LATEST = Instant.parse("9999-01-01T00:00:00Z");

  /** What one host has done about it. The order is that of their numbers on the wire. */
  public enum Answer {
    WAITING,
    /** Its authority has signed the time. */
    APPROVED,
    DECLINED;

    public byte[] encode() {
      return new ByteWriter().u8(List.of(values()).indexOf(this)).bytes();
    }

    public static Answer decode(byte[] bytes) {
      return ByteReader.whole("host's answer", bytes, in -> in.oneOf(List.of(values())));
    }
  }

  public ExtensionCall {
    closes = closes.truncatedTo(ChronoUnit.MILLIS);
    reason = SafeText.blanked(reason).strip();
    Require.that(closes.isAfter(Instant.EPOCH) && closes.isBefore(LATEST), "no such closing time.");
    Require.that(
        reason.getBytes(UTF_8).length <= MAX_REASON_BYTES,
        "the reason is over " + MAX_REASON_BYTES + " bytes.");
  }

  public byte[] encode() {
    return new ByteWriter().u8(VERSION).u64(closes.toEpochMilli()).text(reason).bytes();
  }

  public static ExtensionCall decode(byte[] bytes) {
    return ByteReader.whole(
        "request for a later close",
        bytes,
        in -> {
          in.version(VERSION);
          return new ExtensionCall(Instant.ofEpochMilli(in.u64()), in.text());
        });
  }
}
