package org.quorate.protocol.entries;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;
import org.quorate.group.VerifyingKey;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.roll.PublicFiles;

/**
 * The entry that revokes an active credential, activates a spare one, or does both at once.
 *
 * @param revoke a roll index, or {@link #NONE}
 * @param activate a roll index, or {@link #NONE}
 * @param cancels whether the envelopes of her earlier letters no longer count for her new code
 */
public record Amendment(int revoke, int activate, boolean cancels) {
  public static final int NONE = -1;

  /** In place of the flag before the index to revoke. */
  private static final int CANCELS = 2;

  /** How many amendments of each kind a log holds. */
  public record Counts(int replaced, int added, int revoked) {
    public static final Counts NONE = new Counts(0, 0, 0);

    public Counts plus(LogEvent.Amended amended) {
      if (amended.revoke() == Amendment.NONE) {
        return new Counts(replaced, added + 1, revoked);
      }
      return amended.activate() == Amendment.NONE
          ? new Counts(replaced, added, revoked + 1)
          : new Counts(replaced + 1, added, revoked);
    }

    /** How many members there are now, of this many at first. */
    public int members(int atFirst) {
      return atFirst + added - revoked;
    }
  }

  public Amendment {
    if (revoke < NONE || activate < NONE || revoke == activate) {
      throw new Malformed("an amendment names one credential, or two that differ");
    }
    if (cancels && (revoke == NONE || activate == NONE)) {
      throw new Malformed("only the replacement of a code can cancel letters");
    }
  }

  public Amendment(int revoke, int activate) {
    this(revoke, activate, false);
  }

  /** How many revocations without a new code the board takes. Readers of a log set no limit. */
  public static int revocationLimit(Definition definition) {
    return LogRule.Limits.of(definition).revocations();
  }

  /** How many of those it takes in one section. */
  public static int revocationLimit(Definition definition, int section) {
    return Math.min(revocationLimit(definition), RevocationCaps.of(definition).caps().get(section));
  }

  /** Reads an amendment, and checks that every registrar signed it for this election. */
  public static Amendment decode(Manifest manifest, PublicFiles files, byte[] entry) {
    Definition definition = manifest.definition();
    return Format.AMENDMENT.read(
        entry,
        in -> {
          Amendment amendment = read(in);
          if (definition.registrars() == 0) {
            throw new Malformed("this election's roll cannot be amended");
          }
          if (amendment.cancels && definition.paperVersion() < 2) {
            throw new Malformed("this election's amendments cannot cancel letters");
          }
          for (int k = 1; k <= definition.registrars(); k++) {
            amendment.verify(manifest, files, k, FieldCodec.signature(in));
          }
          return amendment;
        });
  }

  /** Reads the indexes alone. That is enough for an entry that the board has certified. */
  public static Amendment claimed(byte[] entry) {
    return read(Format.AMENDMENT.reader(entry));
  }

  static LogEvent event(byte[] entry) {
    Amendment amendment = claimed(entry);
    return new LogEvent.Amended(amendment.revoke, amendment.activate);
  }

  /** One registrar's signature. It is the same every time, so a retry posts the same entry. */
  public byte[] sign(Manifest manifest, MemberKey registrar) {
    return registrar.signing().signRepeatably(Label.AMENDMENT.text(), statement(manifest));
  }

  /** The same, for a 32-byte mark by which she can tell her entry from another of these indexes. */
  public byte[] sign(Manifest manifest, MemberKey registrar, byte[] mark) {
    return registrar.signing().signRepeatably(Label.AMENDMENT.text(), statement(manifest), mark);
  }

  /** The signature of registrar k, from 1, in an entry that the board has certified. */
  public static byte[] signatureIn(byte[] entry, int k) {
    ByteReader in = Format.AMENDMENT.reader(entry);
    read(in);
    byte[] signature = FieldCodec.signature(in);
    return k == 1 ? signature : FieldCodec.signature(in);
  }

  /** Throws IllegalArgumentException unless this is the signature of registrar k, from 1. */
  public void verify(Manifest manifest, PublicFiles files, int k, byte[] signature) {
    VerifyingKey key = VerifyingKey.decode(files.rollKey(manifest.definition().registrarIndex(k)));
    if (!key.verifies(Label.AMENDMENT.text(), statement(manifest), signature)) {
      throw new Malformed("the amendment is not signed by registrar " + k);
    }
  }

  /** The log entry, from every registrar's signature in order. */
  public byte[] encode(List<byte[]> signatures) {
    return unsigned().raw(signatures).bytes();
  }

  private byte[] statement(Manifest manifest) {
    return manifest.statement(unsigned().bytes());
  }

  private static Amendment read(ByteReader in) {
    int first = in.oneOf(List.of(0, 1, CANCELS));
    return new Amendment(
        first > 0 ? in.u32() : NONE, in.flag() ? in.u32() : NONE, first == CANCELS);
  }

  private ByteWriter unsigned() {
    ByteWriter out = Format.AMENDMENT.writer();
    return write(cancels ? out.u8(CANCELS).u32(revoke) : write(out, revoke), activate);
  }

  private static ByteWriter write(ByteWriter out, int index) {
    return index == NONE ? out.u8(0) : out.u8(1).u32(index);
  }
}
