package org.quorate.lab.drill.load;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.lab.drill.Workloads;
import org.quorate.lab.drill.workload.Schedule;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.lab.fixture.memory.LocalCaster;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.escrow.EscrowProver;
import org.quorate.protocol.masking.Step;
import org.quorate.protocol.masking.Voter;
import org.quorate.protocol.scheme.BallotScheme;

class SampledVoterTest {
  private static final int MEMBERS = 4;

  private final Rehearsal election = Rehearsal.create(MEMBERS);
  private final Manifest manifest = election.manifest();
  private final Voter oddOnesCheck = new SampledVoter(manifest, member -> member % 2 == 1);

  @Test
  void everyMemberGetsHerOwnValidBallot() {
    List<byte[]> ballots = castWith(oddOnesCheck);

    BallotScheme scheme = BallotScheme.of(manifest);
    assertEquals(
        List.of(0, 1, 2, 3), ballots.stream().map(b -> scheme.decode(b).member()).toList());
    scheme.verifier(election).verify(ballots).forEach(result -> assertTrue(result.ok()));
  }

  @Test
  void onlyTheSampleNoticesASpoiledSeal() {
    List<Boolean> accepted = new ArrayList<>();
    Voter cheated =
        new Voter(manifest, new EscrowProver(manifest)) {
          @Override
          public List<Step<byte[]>> finish(List<In<byte[]>> replies) {
            replies.forEach(
                in -> in.value()[in.value().length - Sizes.SIGNATURE - Sizes.SCALAR] ^= 1);
            List<Step<byte[]>> steps = oddOnesCheck.finish(replies);
            steps.forEach(step -> accepted.add(step.ok()));
            return steps.stream().filter(Step::ok).toList();
          }
        };

    assertEquals(2, castWith(cheated).size());
    assertEquals(List.of(true, false, true, false), accepted);
  }

  @Test
  void allCheckIfANodeLiesAndOtherwiseAFew() {
    String lie = "'faults': [{'at_s': 1, 'kind': 'lie', 'how': 'bad-mask', 'target': 'site:1'}]";

    assertEquals(3200, checking(Workloads.steady(1, 1600, lie)));
    assertEquals(100, checking(Workloads.steady(1, 1600, "")), 40.0);
  }

  private static int checking(Workload workload) {
    return (int)
        IntStream.range(0, workload.members()).filter(m -> Schedule.checksAll(workload, m)).count();
  }

  private List<byte[]> castWith(Voter voter) {
    var secrets =
        IntStream.rangeClosed(1, Workload.AUTHORITIES).mapToObj(election::secrets).toList();
    return new LocalCaster(manifest, election, secrets, voter)
        .cast(
            IntStream.range(0, MEMBERS).mapToObj(election::key).toList(),
            Collections.nCopies(MEMBERS, manifest.parameters().layout().unmarked()));
  }
}
