package org.quorate.lab.drill.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.lab.drill.Background;
import org.quorate.lab.drill.Workloads;
import org.quorate.lab.drill.cluster.NodeSpec;
import org.quorate.lab.drill.workload.Target;
import org.quorate.lab.fixture.PortBlock;
import org.quorate.net.TlsIdentity;

@Timeout(120)
class FileSharingTest {
  private static final Path ROLL = Path.of("roll");

  private final PlanFolder folder =
      new PlanFolder(
          new Plan(
              Plan.VERSION, "run", "election", Workloads.steady(1, 1, ""), List.of(), true, false),
          TlsIdentity.generate());
  private final PortBlock ports = PortBlock.reserve();
  private final String address = ports.nextAddress();
  private final FileSharing source = new FileSharing(folder);
  private final FileSharing taker = new FileSharing(folder);

  @TempDir Path there;
  @TempDir Path here;

  FileSharingTest() throws IOException {}

  @BeforeEach
  void show() {
    source.listen(address);
    source.show(() -> notice(1), there, List.of(ROLL));
  }

  @AfterEach
  void close() throws IOException {
    taker.close();
    source.close();
    ports.close();
  }

  @Test
  void aFileIsPassedOnWhileItStillComesAndItsUnfinishedEndIsNotTakenForItsEnd() throws Exception {
    byte[] whole = new byte[9 << 20];
    new SplittableRandom(1).nextBytes(whole);
    Path coming = Showcase.unfinished(there.resolve(ROLL));
    Files.write(coming, Arrays.copyOf(whole, 6 << 20));
    try (var fetch =
        new Background<>("fetch", () -> taker.fetch(List.of(address), here, ROLL, Instant.MAX))) {
      while (Showcase.unfinished(here.resolve(ROLL)).toFile().length() < 4 << 20) {
        assertFalse(fetch.isDone());
        Thread.sleep(10);
      }
      Files.move(Files.write(there.resolve("whole"), whole), there.resolve(ROLL));
      assertArrayEquals(whole, Files.readAllBytes(fetch.join()));
    }
  }

  @Test
  void theSecondSourceStandsInForALostOne() throws Exception {
    Files.writeString(there.resolve(ROLL), "keys");
    List<String> sources = List.of(ports.nextAddress(), address);
    assertEquals("keys", Files.readString(taker.fetch(sources, here, ROLL, Instant.MAX)));
  }

  @Test
  void aFileThatIsNotShownInTimeLeavesNoWholeCopy() {
    assertThrows(IOException.class, () -> taker.fetch(List.of(address), here, ROLL, Instant.MIN));
    assertFalse(Files.exists(here.resolve(ROLL)));
  }

  @Test
  void aLateHostStillLearnsWhenTheThrowawayElectionBegan() throws Exception {
    source.rehearsal().show(() -> notice(2), there, List.of());
    List<Host> announcers =
        List.of(
            new Host("lost", "", ports.nextAddress(), 1, false, List.of()),
            new Host("well", "", address, 2, false, List.of()));
    assertEquals(Instant.ofEpochMilli(2), taker.rehearsal().awaitStart(announcers));
    assertEquals(Instant.ofEpochMilli(1), taker.awaitStart(announcers));
  }

  @Test
  void onlyTheEndOfALongLogIsShown() throws IOException {
    NodeSpec node = new NodeSpec(Target.replica(1), NodeSpec.Part.WORKER, 0, "", List.of());
    source.showLog(node, Files.writeString(there.resolve("log"), "x".repeat(1 << 20) + "last"));
    String shown = new String(taker.logAt(address, node).join().orElseThrow(), UTF_8);
    assertEquals(256 << 10, shown.length());
    assertTrue(shown.endsWith("last"));
  }

  private static HostStatus notice(long startMs) {
    return new HostStatus.Load(true, startMs, 0, 0, false, List.of());
  }
}
