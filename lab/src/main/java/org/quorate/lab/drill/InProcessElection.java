package org.quorate.lab.drill;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.quorate.base.Json;
import org.quorate.election.Progress;
import org.quorate.lab.drill.cluster.Layout;
import org.quorate.lab.drill.cluster.NodeSpec;
import org.quorate.lab.drill.judge.Probe;
import org.quorate.lab.drill.load.LoadGenerator;
import org.quorate.lab.drill.node.Conduct;
import org.quorate.lab.drill.node.RunningNode;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.lab.drill.workload.Workload.Phase;
import org.quorate.lab.drill.workload.WorkloadFile;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.PortBlock;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;

/**
 * A tiny throwaway election with all its nodes in this process, on loopback ports. They start, take
 * ballots, restart with one authority missing and take more, so it runs the code that a real node
 * needs to get back to work.
 */
public final class InProcessElection {
  private static final Workload WORKLOAD =
      WorkloadFile.of(
              Map.of(
                  "name",
                  "miniature",
                  "members",
                  100,
                  "replicas",
                  4,
                  "yes_share",
                  List.of(0.5, 0.5),
                  "phases",
                  List.of(new Phase(0.2, 200, 200)),
                  "repeat_share",
                  0.1,
                  "race_share",
                  0.1,
                  "malformed_share",
                  0.1,
                  "abandon_share",
                  0.1,
                  "lost_reply_share",
                  0.1))
          .with("real_share", 1);

  private static final Duration START_LIMIT = Duration.ofMinutes(1);
  private static final Duration POLL = Duration.ofMillis(50);

  private InProcessElection() {}

  /** Plays it in an empty folder, and returns the receipts before and after the restart. */
  public static List<Long> play(Path work) throws Exception {
    try (PortBlock ports = PortBlock.reserve()) {
      Layout layout = Layout.simple(WORKLOAD.replicas(), ports::nextAddress);
      LocalElection election =
          layout.createElection(
              WORKLOAD, WORKLOAD.questionTexts(), work.resolve("set-up"), Progress.NONE);
      List<NodeSpec> all = layout.nodes();
      return List.of(
          playHalf(1, election, all, 0, work),
          playHalf(2, election, all.subList(0, all.size() - 1), 1, work));
    }
  }

  private static long playHalf(
      int half, LocalElection election, List<NodeSpec> specs, int missing, Path work)
      throws Exception {
    Manifest manifest = election.folder().manifest();
    List<RunningNode> nodes = new ArrayList<>();
    try (LoadGenerator voters =
        new LoadGenerator(WORKLOAD, manifest, election.credentials()::credential, half, 2, null)) {
      for (NodeSpec spec : specs) {
        String data = work.resolve(spec.name()).toString();
        Conduct honest =
            asSent(
                new Conduct(
                    work.resolve("set-up").toString(),
                    data,
                    false,
                    0,
                    List.of(),
                    0,
                    false,
                    null,
                    null));
        nodes.add(new RunningNode(asSent(spec), honest, () -> honest));
      }
      awaitReady(manifest, missing);
      voters.run(new LoadClock(Instant.now()), _ -> {});
      return voters.receipts();
    } finally {
      for (RunningNode node : nodes.reversed()) {
        node.stop();
      }
    }
  }

  /** A drill's node gets its orders as JSON. */
  @SuppressWarnings("unchecked")
  private static <T extends Record> T asSent(T value) {
    return (T) Json.read(Json.MAPPER.writeValueAsBytes(value), value.getClass());
  }

  private static void awaitReady(Manifest manifest, int missing)
      throws IOException, InterruptedException {
    Instant limit = Instant.now().plus(START_LIMIT);
    try (Network network = HttpNetwork.client(1)) {
      while (new Probe(manifest, network).notReady().size() > missing) {
        if (Instant.now().isAfter(limit)) {
          throw new IOException("the miniature election's nodes did not become ready");
        }
        Thread.sleep(POLL);
      }
    }
  }
}
