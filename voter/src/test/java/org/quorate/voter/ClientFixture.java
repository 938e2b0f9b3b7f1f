package org.quorate.voter;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** A client in front of a fresh fake cluster. The time limit only catches a voter who is stuck. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
public abstract class ClientFixture {
  protected final TestElection election = TestElection.SHARED;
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
}
