package org.quorate.protocol.entries;

import org.quorate.base.ByteReader;
import org.quorate.base.Malformed;
import org.quorate.protocol.encoding.Entry;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;

/** All that the {@link LogRule} needs to know of an entry. Times are milliseconds since 1970. */
public sealed interface LogEvent {
  /** A member's ballot. */
  record Cast(int member) implements LogEvent {}

  /** An {@link Amendment}. Either index may be {@link Amendment#NONE}. */
  record Amended(int revoke, int activate) implements LogEvent {}

  /** An {@link Extension} to this deadline. */
  record Extended(long deadline) implements LogEvent {}

  /** A close from version 2, at this deadline. */
  record ClosedAtDeadline(long deadline) implements LogEvent {}

  /** A close from version 2, by an order that names the head of this size. */
  record ClosedByOrder(long headSize) implements LogEvent {}

  /** A version 1 close, which names neither. */
  record Closed() implements LogEvent {}

  /** An authority's opening of one part, told from its others by its leaf hash. */
  record Opened(int authority, int part, Hash leaf) implements LogEvent {}

  /**
   * Reads what an entry claims. No signature or proof is checked.
   *
   * @throws IllegalArgumentException if it is malformed, or is a manifest
   */
  static LogEvent of(byte[] entry) {
    return switch (Entry.kind(entry)) {
      case BALLOT -> new Cast(Entry.member(entry));
      case AMENDMENT -> Amendment.event(entry);
      case EXTENSION -> Extension.event(entry);
      case CLOSE -> close(entry);
      case OPENING -> new Opened(Entry.authority(entry), Entry.part(entry), Merkle.leaf(entry));
      case MANIFEST -> throw new Malformed("only entry 0 is a manifest");
    };
  }

  private static LogEvent close(byte[] entry) {
    if (Format.CLOSE.begins(entry)) {
      return new Closed();
    }
    ByteReader in = Format.SIGNED_CLOSE.reader(entry);
    boolean byOfficer = in.flag();
    long time = FieldCodec.instant(in).toEpochMilli();
    return byOfficer ? new ClosedByOrder(FieldCodec.head(in).size()) : new ClosedAtDeadline(time);
  }
}
