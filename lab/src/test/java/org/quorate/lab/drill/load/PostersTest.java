package org.quorate.lab.drill.load;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.election.Progress;
import org.quorate.lab.drill.LoadClock;
import org.quorate.lab.drill.Workloads;
import org.quorate.lab.drill.cluster.Layout;
import org.quorate.lab.drill.cluster.NodeSpec;
import org.quorate.lab.drill.history.AttemptRecord;
import org.quorate.lab.drill.judge.Probe;
import org.quorate.lab.drill.node.Conduct;
import org.quorate.lab.drill.node.RunningNode;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.PortBlock;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;

@Timeout(600)
class PostersTest {
  @Test
  void theBoardTakesEveryReadyMadeBallot(@TempDir Path work) throws Exception {
    Workload workload = Workloads.steady(1, 10, "");
    List<RunningNode> nodes = new ArrayList<>();
    try (PortBlock ports = PortBlock.reserve();
        Network network = HttpNetwork.client(1)) {
      Layout layout = Layout.simple(workload.replicas(), ports::nextAddress);
      Path setUp = work.resolve("set-up");
      LocalElection election =
          layout.createElection(workload, workload.questionTexts(), setUp, Progress.NONE);
      try (Posters posters = new Posters(workload, election, 1, 1)) {
        posters.makeBallots();
        for (NodeSpec spec : layout.nodes()) {
          String data = work.resolve(spec.name()).toString();
          Conduct honest =
              new Conduct(setUp.toString(), data, false, 0, List.of(), 0, false, null, null);
          nodes.add(new RunningNode(spec, honest, () -> honest));
        }
        Probe probe = new Probe(election.folder().manifest(), network);
        for (List<String> late = probe.notReady();
            !late.isEmpty();
            late = probe.notReady(late::contains)) {
          Thread.sleep(100);
        }
        posters.connect();

        LoadSummary.WithHistory played = posters.run(new LoadClock(Instant.now()), _ -> {});

        assertFalse(played.history().isEmpty());
        assertEquals(
            LongStream.rangeClosed(1, played.summary().scheduled()).boxed().toList(),
            played.history().stream()
                .filter(AttemptRecord::hasReceipt)
                .map(AttemptRecord::position)
                .sorted()
                .toList());
      } finally {
        for (RunningNode node : nodes.reversed()) {
          node.stop();
        }
      }
    }
  }
}
