package org.quorate.lab.fuzz;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.quorate.base.ByteWriter;
import org.quorate.base.Json;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.lab.fixture.memory.Federation;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.EscrowKey;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.scheme.TallyScheme;
import org.quorate.protocol.tally.CountFinder;
import org.quorate.protocol.tally.Opening;
import org.quorate.protocol.tally.PrivateSums;
import org.quorate.protocol.tally.PublicSums;
import org.quorate.protocol.tally.Tally;
import org.quorate.protocol.tally.Teller;

/** The decoders of version 3's set-up, sums and openings, in an election with sections. */
final class TallyDecoders extends Samples {
  private static final long SIZE = 9;
  private static final byte[] ROOT = new byte[32];

  private final Rehearsal regions =
      Rehearsal.create(
          new Parameters(3, 2, Federation.LAYOUT, 2, 18, 3, Federation.REGIONS), random);
  private final Manifest signed = regions.manifest();
  private final TallyScheme scheme = TallyScheme.of(signed);
  private final List<VerifiedBallot> ballots = new ArrayList<>();
  private final PublicSums sums = scheme.publicSums();

  TallyDecoders() {
    for (int member : List.of(4, 5, 7, 8)) {
      boolean[] answers = signed.parameters().shape(member).layout().unmarked();
      Set<Integer> absent = member == 4 ? Set.of(2) : Set.of();
      ballots.add(regions.verified(regions.ballots(member, List.of(answers), absent).getFirst()));
    }
    sums.add(ballots);
    setUp();
    sumsAndOpenings();
    hint();
  }

  private void setUp() {
    canonical("definition-sections", signed.definition(), Definition::encode, Definition::decode);
    canonical("manifest-escrow-keys", signed, Manifest::encode, Manifest::decode);
    canonical("draft-escrow-keys", signed.draft(), Manifest.Draft::encode, Manifest.Draft::decode);
    add(
        "escrow-key",
        signed.draft().parts().getFirst(),
        input -> EscrowKey.verify(input, signed.definitionHash(), 1));
  }

  private void sumsAndOpenings() {
    AuthoritySecrets secrets = regions.secrets(1);
    canonical("band-sums", sums, PublicSums::encode, scheme::publicSums);
    canonical(
        "private-band-sums", own(1), PrivateSums::encode, in -> scheme.privateSums(1, secrets, in));
    Opening right = opening(1);
    add("escrow-opening", right.sign(signed, secrets), scheme::opening);
    // The authority signs each mutant, so that it reaches the proof.
    add(
        "signed-escrow-opening",
        right.unsigned(),
        input -> {
          byte[] signature = secrets.sign(Label.OPENING, signed.statement(input));
          Opening mutant = scheme.opening(new ByteWriter().raw(input).raw(signature).bytes());
          if (sums.finish().isOpenedBy(mutant) != Arrays.equals(input, right.unsigned())) {
            throw new AssertionError("a changed opening is right");
          }
        });
  }

  private void hint() {
    List<Tally.Logged> openings =
        List.of(new Tally.Logged(SIZE, opening(1)), new Tally.Logged(SIZE + 1, opening(3)));
    Tally right = Tally.of(sums, SIZE, ROOT, openings);
    CountFinder finder = new CountFinder(signed.parameters(), 1);
    add(
        "claimed-counts",
        Json.MAPPER.writeValueAsBytes(Outcome.of(signed.definition(), right, SIZE, ROOT)),
        input -> {
          Outcome claim = Json.read(input, Outcome.class);
          Teller teller = new Teller(sums.finish(), SIZE, ROOT);
          openings.forEach(teller::take);
          if (!teller.tally(finder, claim::claimedCounts).equals(right)) {
            throw new AssertionError("a hint changed the result");
          }
        });
  }

  private PrivateSums own(int authority) {
    PrivateSums own = scheme.privateSums(authority, regions.secrets(authority));
    own.add(ballots);
    return own;
  }

  private Opening opening(int authority) {
    return own(authority).open(sums, SIZE, ROOT).getFirst();
  }
}
