package org.quorate.client.casting;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.quorate.protocol.Ballot;
import org.quorate.protocol.Parameters;
import org.quorate.protocol.Slot;

/** A client in front of a fresh fake cluster. The time limit only catches a voter who is stuck. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
public abstract class ClientFixture {
  protected final TestElection election = TestElection.SHARED;
  protected final Parameters parameters = election.manifest.parameters();
  protected final FakeCluster cluster = new FakeCluster(election);
  protected final VotingClient client = new VotingClient(election.manifest, cluster, 2);

  @AfterEach
  void stop() {
    client.close();
  }

  protected CompletableFuture<Verdict> vote(int member) {
    return client.vote(election.credentials.get(member), TestElection.answers(), 1);
  }

  protected Verdict.Receipt cast(int member) {
    return assertInstanceOf(Verdict.Receipt.class, vote(member).join());
  }

  protected byte[] prepare(int member) {
    var prepared = client.prepare(election.credentials.get(member), TestElection.answers()).join();
    return assertInstanceOf(Prepared.Ballot.class, prepared).bytes();
  }

  protected Set<Integer> slots(byte[] ballot, Slot.Kind kind) {
    List<Slot> slots = Ballot.decode(parameters, ballot).slots();
    Set<Integer> authorities = new TreeSet<>();
    for (int j = 1; j <= slots.size(); j++) {
      if (slots.get(j - 1).kind() == kind) {
        authorities.add(j);
      }
    }
    return authorities;
  }
}
