package org.quorate.lab.drill.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.Fatal;
import org.quorate.base.testing.Eventually;
import org.quorate.lab.drill.Workloads;
import org.quorate.lab.drill.workload.Fault;
import org.quorate.lab.drill.workload.Workload;

/** B2880. A node that stops only after its disk has room again. */
class NodeProcessTest {
  private static final Workload WORKLOAD =
      Workloads.steady(
          4, 1, "'faults': [{'at_s': 1, 'for_s': 1, 'kind': 'full-disk', 'target': 'replica:1'}]");

  @TempDir Path dir;
  private NodeProcess node;

  /** It stops at its third instruction, with its first argument as the cause. */
  static final class LateStopper {
    public static void main(String[] args) {
      System.out.println("started");
      for (int line = 0; line < 3; line++) {
        if (IO.readln() == null) {
          return;
        }
      }
      Fatal.stop(new IOException(args[0]));
    }
  }

  private void stopAfterTheFault(String cause) throws IOException {
    Fault fault = WORKLOAD.faults().getFirst();
    var jvm =
        new Jvm(
            List.of(
                "-cp", System.getProperty("java.class.path"), LateStopper.class.getName(), cause));
    var spec = new NodeSpec(fault.target(), NodeSpec.Part.WORKER, 0, "127.0.0.1:1", List.of());
    Path data = Files.createDirectory(dir.resolve("data"));
    node = new NodeProcess(spec, jvm, WORKLOAD, dir, data, dir.resolve("log"));
    node.settle();
    node.begin(fault);
    node.end(fault);
  }

  @AfterEach
  void retire() throws IOException {
    node.retire();
  }

  @Test
  void forAWriteThatFailedItIsStartedAgain() throws IOException {
    stopAfterTheFault("No space left on device");
    Eventually.sees(
        "a second start",
        () -> Files.readAllLines(dir.resolve("log")),
        lines -> lines.stream().filter("started"::equals).count() == 2);
    assertEquals(List.of(), node.crashes());
  }

  @Test
  void forAnythingElseItHasCrashed() throws IOException {
    stopAfterTheFault("a bug");
    Eventually.sees("a crash", node::crashes, crashes -> crashes.size() == 1);
  }
}
