package org.quorate.lab.drill.load;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.quorate.group.Entropy;
import org.quorate.group.Group;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.ballot.BallotVerifier;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.scheme.BallotScheme;

/**
 * Gets a process's code compiled on a throwaway election before real load meets it. It includes
 * ballots made during an outage, or the first real outage would undo that work.
 */
public final class WarmUp {
  /** A larger election brings a restarted node more requests a second, so it is worth more time. */
  private static final int MEMBERS_PER_MILLISECOND = 500;

  private static final Duration LONGEST = Duration.ofSeconds(6);

  /** Below this the load is too light for cold code to build a queue. */
  private static final Duration SHORTEST = Duration.ofMillis(200);

  private static final int MEMBERS = 12;

  private WarmUp() {}

  /** Blocks for up to six seconds. Nothing that it computes is of use in the real election. */
  public static void run(Parameters real) {
    Group.warmUp();
    Duration time = time(real);
    if (!time.isZero()) {
      long end = System.nanoTime() + time.toNanos();
      Thread.ofPlatform().name("warm-up").daemon().start(() -> LoopbackExercise.run(time));
      Rehearsal rehearsal = rehearsal(real);
      BallotVerifier verifier = BallotScheme.of(rehearsal.manifest()).verifier(rehearsal);
      for (int round = 0; System.nanoTime() - end < 0; round++) {
        var _ = verifier.verify(ballots(rehearsal, round));
      }
    }
  }

  static Duration time(Parameters real) {
    Duration time =
        Duration.ofMillis(Math.min(LONGEST.toMillis(), real.members() / MEMBERS_PER_MILLISECOND));
    return time.compareTo(SHORTEST) < 0 ? Duration.ZERO : time;
  }

  /** A small election of the real one's shape. */
  static Rehearsal rehearsal(Parameters real) {
    Parameters small =
        new Parameters(
            real.authorities(),
            real.threshold(),
            real.layout(),
            real.answersPerLane(),
            MEMBERS,
            real.version());
    return Rehearsal.create(small, Entropy.secure());
  }

  /** Batches grow from round to round, and every other one is made in the worst outage allowed. */
  static List<byte[]> ballots(Rehearsal rehearsal, int round) {
    Parameters parameters = rehearsal.manifest().parameters();
    Set<Integer> absent =
        IntStream.rangeClosed(1, round % 2 == 0 ? 0 : parameters.maxAbsent())
            .boxed()
            .collect(Collectors.toSet());
    List<boolean[]> answers =
        Collections.nCopies(1 + round / 2 % MEMBERS, parameters.layout().unmarked());
    return rehearsal.ballots(0, answers, absent);
  }
}
