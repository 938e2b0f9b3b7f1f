package org.quorate.client.orders;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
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
 * @param marks the {@link LogMarks} when she made it. A list with none has version 1
 */
public record AmendmentList(
    int registrar, Optional<TreeHead> copy, List<Long> marks, List<Signed> amendments) {
  private static final String UNMARKED = "quorate/amendments/1";
  private static final String MARKED = "quorate/amendments/2";

  /** Over 13 million amendments. */
  private static final int MAX_BYTES = 1 << 30;

  /** {@code logged} is false while she has not learned what became of it. */
  public record Signed(Amendment amendment, boolean logged, byte[] signature) {}

  public AmendmentList(int registrar, Optional<TreeHead> copy, List<Signed> amendments) {
    this(registrar, copy, List.of(), amendments);
  }

  public AmendmentList withMarks(List<Long> others) {
    return new AmendmentList(registrar, copy, others.stream().sorted().toList(), amendments);
  }

  public AmendmentList and(List<Signed> more) {
    return new AmendmentList(
        registrar, copy, marks, Stream.concat(amendments.stream(), more.stream()).toList());
  }

  /** Whether a file begins as a list does. */
  public static boolean begins(byte[] start) {
    return begins(start, UNMARKED) || begins(start, MARKED);
  }

  private static boolean begins(byte[] start, String label) {
    return Arrays.equals(Arrays.copyOf(start, magic(label).length), magic(label));
  }

  private static byte[] magic(String label) {
    return (label + "\n").getBytes(US_ASCII);
  }

  public byte[] encode(Manifest manifest, MemberKey key) {
    String label = marks.isEmpty() ? UNMARKED : MARKED;
    ByteWriter out = new ByteWriter().raw(magic(label)).u8(registrar).flag(copy.isPresent());
    copy.ifPresent(head -> out.u64(head.size()).raw(head.root().bytes()));
    if (!marks.isEmpty()) {
      out.countedList(marks, (mark, to) -> to.u64(mark));
    }
    out.countedList(
        amendments,
        (one, to) ->
            to.u32(one.amendment.revoke() + 1L)
                .u32(one.amendment.activate() + 1L)
                .u8((one.logged ? 1 : 0) + (one.amendment.cancels() ? 2 : 0))
                .raw(one.signature));
    return out.raw(key.signing().signRepeatably(label, manifest.statement(out.bytes()))).bytes();
  }

  /** Throws IllegalArgumentException unless a registrar of this election signed these bytes. */
  public static AmendmentList decode(Manifest manifest, PublicFiles roll, byte[] bytes) {
    Require.that(begins(bytes), "it is not a list of amendments of a known version");
    boolean marked = begins(bytes, MARKED);
    String label = marked ? MARKED : UNMARKED;
    return ByteReader.whole(
        bytes,
        in -> {
          in.raw(magic(label).length);
          int registrar = in.u8();
          Require.that(
              registrar >= 1 && registrar <= manifest.definition().registrars(),
              "this election has no such registrar");
          Optional<TreeHead> copy =
              in.flag()
                  ? Optional.of(new TreeHead(in.u64(), Hash.of(in.bytes32())))
                  : Optional.empty();
          List<Long> marks =
              marked
                  ? in.countedList(manifest.definition().replicas().size(), ByteReader::u64)
                  : List.of();
          Require.that(marked != marks.isEmpty(), "it lacks the replicas' marks");
          List<Signed> amendments = in.countedList(bytes.length, AmendmentList::readOne);
          byte[] statement = manifest.statement(bytes, bytes.length - in.remaining());
          Require.that(
              VerifyingKey.decode(roll.rollKey(manifest.definition().registrarIndex(registrar)))
                  .verifies(label, statement, in.raw(Sizes.SIGNATURE)),
              "it is damaged, or is not signed by this election's registrar");
          return new AmendmentList(registrar, copy, marks, amendments);
        });
  }

  private static Signed readOne(ByteReader in) {
    int revoke = in.u32() - 1;
    int activate = in.u32() - 1;
    int flags = in.oneOf(List.of(0, 1, 2, 3));
    return new Signed(
        new Amendment(revoke, activate, flags >= 2), flags % 2 == 1, in.raw(Sizes.SIGNATURE));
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
