package org.quorate.client.orders;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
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
 * @param copy the certified head of the copy that the board is to be restored from, if it is. If
 *     counters have kept entries that follow the copy, it is the head after those
 * @param marks the {@link LogMarks} when she made it
 */
public record AmendmentList(
    int registrar, Optional<TreeHead> copy, List<Long> marks, List<Signed> amendments) {
  private static final String UNMARKED = "quorate/amendments/1";
  private static final String MARKED = "quorate/amendments/2";
  private static final String VERSION_3 = "quorate/amendments/3";
  private static final List<Integer> FLAGS = IntStream.range(0, 16).boxed().toList();
  private static final List<String> LABELS = List.of(UNMARKED, MARKED, VERSION_3);

  /** Over 13 million amendments. */
  private static final int MAX_BYTES = 1 << 30;

  /**
   * An amendment with her signature.
   *
   * @param logged false while she has not learned what became of it
   * @param others the other registrar's signature, if she has seen it
   * @param givenUp whether it is to be put back only if someone saw it logged
   */
  public record Signed(
      Amendment amendment,
      boolean logged,
      byte[] signature,
      Optional<byte[]> others,
      boolean givenUp) {
    public Signed(Amendment amendment, boolean logged, byte[] signature) {
      this(amendment, logged, signature, Optional.empty(), false);
    }

    private boolean needsVersion3() {
      return others.isPresent() || givenUp;
    }
  }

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
    return LABELS.stream().anyMatch(label -> begins(start, label));
  }

  private static boolean begins(byte[] start, String label) {
    return Arrays.equals(Arrays.copyOf(start, magic(label).length), magic(label));
  }

  private static byte[] magic(String label) {
    return (label + "\n").getBytes(US_ASCII);
  }

  public byte[] encode(Manifest manifest, MemberKey key) {
    String label =
        amendments.stream().anyMatch(Signed::needsVersion3)
            ? VERSION_3
            : marks.isEmpty() ? UNMARKED : MARKED;
    ByteWriter out = new ByteWriter().raw(magic(label)).u8(registrar).flag(copy.isPresent());
    copy.ifPresent(head -> out.u64(head.size()).raw(head.root().bytes()));
    if (!label.equals(UNMARKED)) {
      out.countedList(marks, (mark, to) -> to.u64(mark));
    }
    out.countedList(
        amendments,
        (one, to) ->
            to.u32(one.amendment.revoke() + 1L)
                .u32(one.amendment.activate() + 1L)
                .u8(
                    (one.logged ? 1 : 0)
                        + (one.amendment.cancels() ? 2 : 0)
                        + (one.others.isPresent() ? 4 : 0)
                        + (one.givenUp ? 8 : 0))
                .raw(one.signature)
                .raw(one.others.stream().toList()));
    return out.raw(key.signing().signRepeatably(label, manifest.statement(out.bytes()))).bytes();
  }

  /** Throws IllegalArgumentException unless a registrar of this election signed these bytes. */
  public static AmendmentList decode(Manifest manifest, PublicFiles roll, byte[] bytes) {
    Require.that(begins(bytes), "it is not a list of amendments of a known version");
    String label = LABELS.stream().filter(one -> begins(bytes, one)).findAny().orElseThrow();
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
              !label.equals(UNMARKED)
                  ? in.countedList(manifest.definition().replicas().size(), ByteReader::u64)
                  : List.of();
          Require.that(!label.equals(MARKED) || !marks.isEmpty(), "it lacks the replicas' marks");
          List<Signed> amendments = in.countedList(bytes.length, AmendmentList::readOne);
          byte[] statement = manifest.statement(bytes, bytes.length - in.remaining());
          Require.that(
              VerifyingKey.decode(roll.rollKey(manifest.definition().registrarIndex(registrar)))
                  .verifies(label, statement, in.raw(Sizes.SIGNATURE)),
              "it is damaged, or is not signed by this election's registrar");
          Require.that(
              label.equals(VERSION_3) == amendments.stream().anyMatch(Signed::needsVersion3)
                  && (manifest.definition().registrars() == 2
                      || amendments.stream().allMatch(one -> one.others.isEmpty())),
              "its signatures do not fit its version");
          for (Signed one : amendments) {
            one.others.ifPresent(
                theirs -> one.amendment.verify(manifest, roll, otherThan(registrar), theirs));
          }
          return new AmendmentList(registrar, copy, marks, amendments);
        });
  }

  public static int otherThan(int registrar) {
    return 3 - registrar;
  }

  private static Signed readOne(ByteReader in) {
    int revoke = in.u32() - 1;
    int activate = in.u32() - 1;
    int flags = in.oneOf(FLAGS);
    return new Signed(
        new Amendment(revoke, activate, (flags & 2) != 0),
        (flags & 1) != 0,
        in.raw(Sizes.SIGNATURE),
        (flags & 4) != 0 ? Optional.of(in.raw(Sizes.SIGNATURE)) : Optional.empty(),
        (flags & 8) != 0);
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
