package org.quorate.host;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;

/**
 * A host's word to its partners that a vote must run. The times are in milliseconds since 1970, and
 * are passed on as they are, so that all hosts put their votes in one order.
 *
 * @param millis for how long
 * @param since when a host first needed it
 * @param askedAt its latest request from anyone but a node
 * @param provenAt its latest request that a member had signed
 */
record Need(Reason reason, int millis, long since, long askedAt, long provenAt) {
  /** Why a vote must run, the most urgent first. The order is that of their numbers on the wire. */
  enum Reason {
    /** A request for a vote whose members have lately come. */
    MEMBERS(5_000),
    /** Its start, its close and count, or its daily turn. */
    DUTY(60_000),
    /** Any other request. */
    ANYONE(20_000);

    /** How long it then runs, from when it is ready. */
    final int millis;

    Reason(int millis) {
      this.millis = millis;
    }
  }

  byte[] encode() {
    return new ByteWriter()
        .u8(List.of(Reason.values()).indexOf(reason))
        .u32(millis)
        .u64(since)
        .u64(askedAt)
        .u64(provenAt)
        .bytes();
  }

  static Need decode(byte[] bytes) {
    return ByteReader.whole(
        "partner's need",
        bytes,
        in -> new Need(in.oneOf(List.of(Reason.values())), in.u32(), in.u64(), in.u64(), in.u64()));
  }
}
