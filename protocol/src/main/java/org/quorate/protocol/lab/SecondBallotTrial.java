package org.quorate.protocol.lab;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.quorate.group.Entropy;
import org.quorate.protocol.BallotLayout;
import org.quorate.protocol.BallotVerifier;
import org.quorate.protocol.Parameters;

/** A member makes two ballots while three of seven authorities are down, and a fourth sees both. */
public final class SecondBallotTrial {
  private static final Set<Integer> DOWN = Set.of(2, 5, 7);

  private SecondBallotTrial() {}

  /** What authority 1 reads, as {@link Coalition#changesIn} gives it. */
  public static Optional<List<Integer>> run(int version, boolean[] first, boolean[] second) {
    int members = 3;
    int perLane = Parameters.widestPacking(members, first.length);
    Parameters shape =
        new Parameters(7, 4, BallotLayout.plain(first.length), perLane, members, version);
    Rehearsal election = Rehearsal.create(shape, Entropy.secure());
    return view(election, first).changesIn(view(election, second));
  }

  private static Coalition view(Rehearsal election, boolean[] answers) {
    List<byte[]> ballot = election.ballots(0, List.of(answers), DOWN);
    return new Coalition(
        election.manifest(),
        Map.of(1, election.secrets(1)),
        new BallotVerifier(election.manifest(), election).verify(ballot).getFirst().value());
  }
}
