package org.quorate.protocol.standby;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.quorate.group.Scalar;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.scheme.BallotScheme;

/** What the tests share. */
public final class Fixtures {
  /** Two lanes of ten and eight answers, as a roll of millions has. */
  static final Parameters STANDARD = new Parameters(7, 4, BallotLayout.plain(18), 10, 40, 2);

  public static final Rehearsal ELECTION = Rehearsal.create(STANDARD, new Random(1));
  public static final Manifest MANIFEST = ELECTION.manifest();

  private Fixtures() {}

  static List<boolean[]> answers(int ballots, int questions, long seed) {
    Random random = new Random(seed);
    List<boolean[]> all = new ArrayList<>();
    for (int i = 0; i < ballots; i++) {
      boolean[] answers = new boolean[questions];
      for (int q = 0; q < questions; q++) {
        answers[q] = random.nextBoolean();
      }
      all.add(answers);
    }
    return all;
  }

  static boolean[] answers(long seed) {
    return answers(1, STANDARD.answers(), seed).getFirst();
  }

  static List<Long> count(List<boolean[]> answers) {
    return IntStream.range(0, answers.getFirst().length)
        .mapToObj(q -> answers.stream().filter(a -> a[q]).count())
        .toList();
  }

  static Result<VerifiedBallot> verify(byte[] entry) {
    return BallotScheme.of(MANIFEST).verifier(ELECTION).verify(List.of(entry)).getFirst();
  }

  static List<VerifiedBallot> verified(Rehearsal election, List<byte[]> entries) {
    return BallotScheme.of(election.manifest()).verifier(election).verify(entries).stream()
        .map(Result::value)
        .toList();
  }

  static List<Scalar> shifted(List<Scalar> scalars, int index, Scalar by) {
    List<Scalar> changed = new ArrayList<>(scalars);
    changed.set(index, changed.get(index).add(by));
    return changed;
  }

  static byte[] flipped(byte[] bytes, int index) {
    byte[] changed = bytes.clone();
    changed[index] ^= 1;
    return changed;
  }
}
