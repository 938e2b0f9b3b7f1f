package org.quorate.drill.judge;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.quorate.drill.Background;
import org.quorate.drill.LoadClock;
import org.quorate.drill.LocalRig;
import org.quorate.drill.Workloads;
import org.quorate.drill.cluster.NodeProcess;
import org.quorate.drill.workload.Fault;
import org.quorate.drill.workload.Target;
import org.quorate.drill.workload.Workload;
import org.quorate.election.Progress;
import org.quorate.reader.Outcome;
import org.quorate.voter.Verdict;
import org.quorate.voter.VotingClient;

/** An election on real processes that a test drives step by step, at any machine's pace. */
final class Steps implements AutoCloseable {
  final LocalRig rig;
  private final VotingClient client;

  Steps(Path folder) throws IOException {
    Workload workload = Workloads.steady(1, 100, "");
    rig =
        LocalRig.start(
            workload, workload.questionTexts(), folder, folder.resolve("logs"), Progress.NONE);
    client = new VotingClient(rig.manifest(), rig.network(), 1);
  }

  /** Every second member says yes to the first question, and every third to the other. */
  List<CompletableFuture<Verdict>> startCasting(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(
            member ->
                client.vote(
                    rig.election().credentials().credential(member),
                    new boolean[] {member % 2 == 0, member % 3 == 0},
                    member % 4 + 1))
        .toList();
  }

  static void awaitReceipts(List<CompletableFuture<Verdict>> voters) throws Exception {
    for (CompletableFuture<Verdict> voter : voters) {
      assertInstanceOf(Verdict.Receipt.class, voter.get());
    }
  }

  void cast(int from, int to) throws Exception {
    awaitReceipts(startCasting(from, to));
  }

  Background<Boolean> orderClose() {
    var key = rig.election().officerKeys().signing();
    Officer officer = new Officer(rig.manifest(), key, rig.network(), new LoadClock(Instant.now()));
    return new Background<>(
        "officer",
        () -> {
          officer.closeAndAwaitTally(_ -> {});
          return true;
        });
  }

  Outcome awaitResult(int authority, Predicate<Outcome> wanted) throws InterruptedException {
    while (true) {
      assertEquals(List.of(), rig.cluster().crashes());
      Outcome result = rig.probe().results().get(authority);
      if (result != null && wanted.test(result)) {
        return result;
      }
      Thread.sleep(50);
    }
  }

  NodeProcess node(Target target) {
    return rig.cluster().of(target).getFirst();
  }

  void kill(Target target) throws IOException {
    node(target).begin(killing(target));
  }

  void revive(Target target) throws IOException {
    node(target).end(killing(target));
  }

  void killAuthorities(int... numbers) throws IOException {
    for (int j : numbers) {
      kill(Target.authority(j));
    }
  }

  void reviveAuthorities(int... numbers) throws IOException {
    for (int j : numbers) {
      revive(Target.authority(j));
    }
  }

  private static Fault killing(Target target) {
    return new Fault(0, Fault.Kind.KILL, target, null, null, null);
  }

  @Override
  public void close() throws IOException {
    client.close();
    rig.close();
  }
}
