package org.quorate.protocol.standby;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.protocol.standby.Fixtures.ELECTION;
import static org.quorate.protocol.standby.Fixtures.MANIFEST;
import static org.quorate.protocol.standby.Fixtures.STANDARD;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.batch.StagedBatch;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Close;
import org.quorate.protocol.entries.CloseSignature;
import org.quorate.protocol.entries.Extension;
import org.quorate.protocol.entries.ExtensionSignature;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.roll.RollProof;
import org.quorate.protocol.standby.sums.StandbyPrivateSums;
import org.quorate.protocol.standby.sums.StandbyPublicSums;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.TreeHead;

/** Each decoder accepts only what its encoder writes, and refuses the rest in one way. */
class CodecTest {
  record Codec(String name, byte[] sample, UnaryOperator<byte[]> decodeThenEncode) {
    @Override
    public String toString() {
      return name;
    }
  }

  static List<Codec> codecs() {
    List<VerifiedBallot> ballot =
        List.of(Fixtures.verify(ELECTION.ballot(1, Fixtures.answers(1))).value());
    AuthoritySecrets secrets = ELECTION.secrets(1);
    StandbyPrivateSums own = new StandbyPrivateSums(MANIFEST, 1, secrets);
    own.add(ballot);
    List<byte[]> roots = IntStream.rangeClosed(1, 7).mapToObj(MANIFEST::tableRoot).toList();
    Manifest.Draft draft = new Manifest.Draft(MANIFEST.definition(), MANIFEST.rollRoot(), roots);
    Instant time = MANIFEST.definition().closes();
    TreeHead head = new TreeHead(1, Merkle.leaf(MANIFEST.encode()));
    List<Integer> four = List.of(7, 2, 3, 5);
    var later =
        four.stream()
            .map(j -> ExtensionSignature.sign(MANIFEST, j, ELECTION.secrets(j), time))
            .toList();
    var due =
        four.stream()
            .map(j -> CloseSignature.sign(MANIFEST, j, ELECTION.secrets(j), time, head))
            .toList();
    return List.of(
        new Codec("definition", MANIFEST.definition().encode(), b -> Definition.decode(b).encode()),
        new Codec("draft", draft.encode(), b -> Manifest.Draft.decode(b).encode()),
        new Codec("secrets", secrets.encode(), b -> AuthoritySecrets.decode(b).encode()),
        new Codec("roll proof", ELECTION.rollProof(3).encode(), b -> RollProof.decode(b).encode()),
        new Codec(
            "extension",
            Extension.of(MANIFEST, later).encode(),
            b -> Extension.decode(MANIFEST, b).encode()),
        new Codec(
            "extension signature",
            later.getFirst().encode(),
            b -> ExtensionSignature.decode(MANIFEST, b).encode()),
        new Codec(
            "close signature",
            due.getFirst().encode(),
            b -> CloseSignature.decode(MANIFEST, b).encode()),
        new Codec(
            "close",
            Close.scheduled(MANIFEST, due).encode(MANIFEST),
            b -> Close.decode(MANIFEST, b).encode(MANIFEST)),
        new Codec(
            "public sums",
            TallyTest.sums(STANDARD, ballot).encode(),
            b -> StandbyPublicSums.decode(STANDARD, b).encode()),
        new Codec(
            "private sums",
            own.encode(),
            b -> StandbyPrivateSums.decode(MANIFEST, 1, secrets, b).encode()));
  }

  @ParameterizedTest
  @MethodSource("codecs")
  void aValueHasOneEncoding(Codec codec) {
    assertArrayEquals(codec.sample, codec.decodeThenEncode.apply(codec.sample));
    Random random = new Random(1);
    for (int i = 0; i < 500; i++) {
      byte[] changed = codec.sample.clone();
      changed[i < 60 ? i % changed.length : random.nextInt(changed.length)] =
          (byte) random.nextInt();
      Result<byte[]> again =
          StagedBatch.of(List.of(changed)).each(codec.decodeThenEncode).results().getFirst();
      assertTrue(!again.ok() || Arrays.equals(changed, again.value()));
    }
  }

  @ParameterizedTest
  @MethodSource("codecs")
  void missingOrTrailingBytesAreRefused(Codec codec) {
    int size = codec.sample.length;
    for (int length : new int[] {0, 1, 2, size / 2, size - 1, size + 1, size + 32}) {
      byte[] resized = Arrays.copyOf(codec.sample, length);
      assertThrows(IllegalArgumentException.class, () -> codec.decodeThenEncode.apply(resized));
    }
  }
}
