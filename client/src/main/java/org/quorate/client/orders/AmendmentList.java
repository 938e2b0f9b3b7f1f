package org.quorate.client.orders;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Require;
import org.quorate.election.SmallFile;
import org.quorate.group.VerifyingKey;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.roll.PublicFiles;
import org.quorate.tlog.Hash;
import org.quorate.tlog.TreeHead;

/**
 * Every amendment that one registrar has signed and not seen refused, in her order. She signs the
 * whole, so that nobody can leave one out. It names no member.
 *
 * @param registrar from 1
 * @param copy the certified head of the copy that the board is to be restored from, if it is
 */
public record AmendmentList(int registrar, Optional<TreeHead> copy, List<Signed> amendments) {
  private static final String LABEL = "quorate/amendments/1";
  private static final byte[] MAGIC = (LABEL + "\n").getBytes(US_ASCII);

  /** Over 13 million amendments. */
  private static final int MAX_BYTES = 1 << 30;

  /** {@code logged} is false while she has not learned what became of it. */
  public record Signed(Amendment amendment, boolean logged, byte[] signature) {}

  /** Whether a file begins as a list does. */
  public static boolean begins(byte[] start) {
    return Arrays.equals(Arrays.copyOf(start, MAGIC.length), MAGIC);
  }

  public byte[] encode(Manifest manifest, MemberKey key) {
    ByteWriter out = new ByteWriter().raw(MAGIC).u8(registrar).flag(copy.isPresent());
    copy.ifPresent(head -> out.u64(head.size()).raw(head.root().bytes()));
    out.countedList(
        amendments,
        (one, to) ->
            to.u32(one.amendment.revoke() + 1L)
                .u32(one.amendment.activate() + 1L)
                .flag(one.logged)
                .raw(one.signature));
    return out.raw(key.signing().signRepeatably(LABEL, manifest.statement(out.bytes()))).bytes();
  }

  /** Throws IllegalArgumentException unless a registrar of this election signed these bytes. */
  public static AmendmentList decode(Manifest manifest, PublicFiles roll, byte[] bytes) {
    Require.that(begins(bytes), "it is not a list of amendments of a known version");
    return ByteReader.whole(
        bytes,
        in -> {
          in.raw(MAGIC.length);
          int registrar = in.u8();
          Require.that(
              registrar >= 1 && registrar <= manifest.definition().registrars(),
              "this election has no such registrar");
          Optional<TreeHead> copy =
              in.flag()
                  ? Optional.of(new TreeHead(in.u64(), Hash.of(in.bytes32())))
                  : Optional.empty();
          List<Signed> amendments = in.countedList(bytes.length, AmendmentList::readOne);
          byte[] statement = manifest.statement(bytes, bytes.length - in.remaining());
          Require.that(
              VerifyingKey.decode(roll.rollKey(manifest.definition().registrarIndex(registrar)))
                  .verifies(LABEL, statement, in.raw(Sizes.SIGNATURE)),
              "it is damaged, or is not signed by this election's registrar");
          return new AmendmentList(registrar, copy, amendments);
        });
  }

  private static Signed readOne(ByteReader in) {
    return new Signed(
        new Amendment(in.u32() - 1, in.u32() - 1), in.flag(), in.raw(Sizes.SIGNATURE));
  }

  public static AmendmentList read(Path file, Manifest manifest, PublicFiles roll)
      throws IOException {
    try {
      return decode(manifest, roll, SmallFile.read(file, MAX_BYTES));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("cannot use " + file + ": " + e.getMessage(), e);
    }
  }
}
