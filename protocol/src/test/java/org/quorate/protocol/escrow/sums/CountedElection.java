package org.quorate.protocol.escrow.sums;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.quorate.lab.fixture.memory.Answers;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.definition.Lane;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.scheme.BallotScheme;
import org.quorate.protocol.scheme.TallyScheme;
import org.quorate.protocol.tally.Opening;
import org.quorate.protocol.tally.PrivateSums;
import org.quorate.protocol.tally.PublicSums;
import org.quorate.protocol.tally.Tally;

/** An election that takes ballots, and knows what its counts must be. */
final class CountedElection {
  static final long SIZE = 1000;
  static final byte[] ROOT = new byte[32];

  private record Vote(int member, boolean[] answers) {}

  final Rehearsal election;
  final Manifest manifest;
  final TallyScheme scheme;
  final List<VerifiedBallot> ballots = new ArrayList<>();
  private final List<Vote> votes = new ArrayList<>();
  private final Random random = new Random(3);

  CountedElection(Parameters parameters) {
    election = Rehearsal.create(parameters, random);
    manifest = election.manifest();
    scheme = TallyScheme.of(manifest);
  }

  /** Casts random answers, with these authorities' slots in escrow. */
  void cast(int member, Set<Integer> absent) {
    cast(member, Answers.random(manifest.parameters().shape(member).layout(), random), absent);
  }

  void cast(int member, boolean[] answers, Set<Integer> absent) {
    List<byte[]> entry = election.ballots(member, List.of(answers), absent);
    BallotScheme.of(manifest).verifier(election).verify(entry).stream()
        .map(Result::value)
        .forEach(ballots::add);
    votes.add(new Vote(member, answers));
  }

  void clear() {
    ballots.clear();
    votes.clear();
  }

  /** The weighted count of each answer, over some sections. */
  List<Long> expected(IntPredicate sections) {
    Parameters parameters = manifest.parameters();
    List<Long> yes = new ArrayList<>(Collections.nCopies(parameters.answers(), 0L));
    for (Vote vote : votes) {
      var band = parameters.sections().bands().get(parameters.band(vote.member));
      BallotShape shape = parameters.shape(vote.member);
      int own = 0;
      for (Lane lane : sections.test(band.section()) ? shape.ownLanes() : List.<Lane>of()) {
        for (int at = lane.firstAnswer(); at < lane.firstAnswer() + lane.answers(); at++) {
          yes.set(at, yes.get(at) + (vote.answers[own++] ? band.weight() : 0));
        }
      }
    }
    return yes;
  }

  List<Long> expected() {
    return expected(_ -> true);
  }

  PublicSums sums() {
    PublicSums sums = scheme.publicSums();
    sums.add(ballots);
    return sums;
  }

  /** An authority's opening of each part, from its key file and the ballots alone. */
  List<EscrowOpening> openings(int authority) {
    AuthoritySecrets secrets = AuthoritySecrets.decode(election.secrets(authority).encode());
    PrivateSums own = scheme.privateSums(authority, secrets);
    own.add(ballots);
    return own.open(sums(), SIZE, ROOT).stream()
        .map(part -> EscrowOpening.decode(manifest, part.sign(manifest, secrets)))
        .toList();
  }

  /** Every authority's, in order. */
  List<EscrowOpening> openings() {
    return IntStream.rangeClosed(1, manifest.parameters().authorities())
        .boxed()
        .flatMap(j -> openings(j).stream())
        .toList();
  }

  Tally tally(List<? extends Opening> openings) {
    return Tally.of(sums(), SIZE, ROOT, logged(openings));
  }

  static List<Tally.Logged> logged(List<? extends Opening> openings) {
    return IntStream.range(0, openings.size())
        .mapToObj(at -> new Tally.Logged(SIZE + at, openings.get(at)))
        .toList();
  }
}
