package org.quorate.lab.drill.load;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.election.Progress;
import org.quorate.lab.drill.Background;
import org.quorate.lab.drill.LoadClock;
import org.quorate.lab.drill.Workloads;
import org.quorate.lab.drill.cluster.Layout;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.lab.fixture.PortBlock;

/** A thousandth of a backlog of a million, at its worst: every server listens, and says nothing. */
@Timeout(300)
class BacklogTest {
  private static final int SECONDS = 20;

  /** A generator's heap of 2 GiB then holds all the voters whom its files do, several times. */
  private static final int BYTES_FOR_A_VOTER = 64 << 10;

  private final List<ServerSocket> silent = new ArrayList<>();

  @Test
  void aWaitingVoterHoldsAFileForEachAuthorityAtMostAndLittleMemory(@TempDir Path work)
      throws Exception {
    Workload workload = Workloads.steady(1, 1000, "'voters': 'home'");
    PortBlock ports = PortBlock.reserve();
    var election =
        Layout.simple(workload.replicas(), () -> silence(ports.nextAddress()))
            .createElection(workload, workload.questionTexts(), work.resolve("e"), Progress.NONE);
    try (ports;
        LoadGenerator generator =
            new LoadGenerator(
                workload,
                election.folder().manifest(),
                election.credentials()::credential,
                1,
                1,
                null)) {
      long filesBefore = files();
      long heapBefore = heap();
      LoadClock clock = new LoadClock(Instant.now());
      long most = 0;
      try (var _ = new Background<>("load", () -> generator.run(clock, _ -> {}))) {
        for (int s = 1; s <= SECONDS; s++) {
          clock.sleepUntil(s);
          most = Math.max(most, files() - filesBefore);
        }
        long bytes = heap() - heapBefore;
        long waiting = generator.waiting();
        String seen = "%d voters had %d files and %d bytes".formatted(waiting, most, bytes);
        System.out.println(seen);
        assertEquals(1000, (double) waiting, 150.0, seen);
        assertTrue(most >= waiting && most <= Workload.AUTHORITIES * waiting + 100, seen);
        assertTrue(bytes <= BYTES_FOR_A_VOTER * waiting, seen);
      }
    } finally {
      for (ServerSocket port : silent) {
        port.close();
      }
    }
  }

  private String silence(String address) {
    try {
      silent.add(
          new ServerSocket(
              Integer.parseInt(address.substring(address.indexOf(':') + 1)),
              4096,
              InetAddress.getLoopbackAddress()));
      return address;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long files() {
    return ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getOpenFileDescriptorCount();
  }

  private static long heap() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
