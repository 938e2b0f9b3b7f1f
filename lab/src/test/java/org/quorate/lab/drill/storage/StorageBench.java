package org.quorate.lab.drill.storage;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.election.ElectionFolder;
import org.quorate.lab.fixture.SlowLink;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Definition;

/**
 * Measures rebuilding and restarting. Its arguments are a scratch folder and one of:
 *
 * <ul>
 *   <li>{@code link MBIT BUNDLES}: a mirror, a wiped counter and a wiped replica, with real ballots
 *   <li>{@code recent MBIT BUNDLES}: a wiped replica, just after up to 16 bundles were cast
 *   <li>{@code rebuild MBIT BUNDLES}: a wiped replica, with ballots of random bytes
 *   <li>{@code restart BUNDLES}: the start and the heap of a lone replica, with tiny ballots
 * </ul>
 *
 * Links have a round trip of 60 ms.
 */
public final class StorageBench {
  private static final Duration ROUND_TRIP = Duration.ofMillis(60);

  private interface Work {
    void over(SlowLink link) throws Exception;
  }

  private StorageBench() {}

  public static void main(String[] args) throws Exception {
    Path folder = Files.createTempDirectory(Path.of(args[0]), "bench");
    int bundles = Integer.parseInt(args[args.length - 1]);
    switch (args[1]) {
      case "link" -> link(folder, Double.parseDouble(args[2]), bundles);
      case "recent" -> recent(folder, Double.parseDouble(args[2]), bundles);
      case "rebuild" -> rebuild(folder, Double.parseDouble(args[2]), bundles);
      case "restart" -> restart(folder, bundles);
      default -> throw new IllegalArgumentException("name link, recent, rebuild or restart");
    }
  }

  private static void link(Path folder, double megabits, int bundles) throws Exception {
    try (StoredBoard board = new StoredBoard(folder, 10, 9, bundles, 0)) {
      board.start(IntStream.rangeClosed(1, 9).toArray());
      Definition definition = board.manifest.definition();
      long columns = (1 + definition.tables()) * ElectionFolder.columnBytes(definition);
      time("mirror", HttpNetwork.client(2), megabits, board.logBytes + columns, board::mirror);
      Network authority = HttpNetwork.node(board.election.authorityKeys(1).tls(), 2);
      time("wiped counter", authority, megabits, board.logBytes, board::count);
      time(
          "wiped replica",
          board.network(10),
          megabits,
          board.logBytes,
          link -> board.rebuild(10, link));
      board.assertStoresAll(10);
    }
  }

  private static void recent(Path folder, double megabits, int bundles) throws Exception {
    try (StoredBoard board = new StoredBoard(folder, 10, 9, 1, 0)) {
      board.start(IntStream.rangeClosed(1, 9).toArray()).cast(bundles, 1, 2, 3, 4);
      time(
          "wiped replica",
          board.network(10),
          megabits,
          board.logBytes,
          link -> board.rebuild(10, link));
      board.assertStoresAll(10);
    }
  }

  private static void rebuild(Path folder, double megabits, int bundles) throws Exception {
    try (StoredBoard board = new StoredBoard(folder, 4, 3, bundles, StoredBoard.BALLOT_BYTES)) {
      board.start(1, 2, 3);
      time(
          "wiped replica",
          board.network(4),
          megabits,
          board.logBytes,
          link -> board.rebuild(4, link));
      board.assertStoresAll(4);
      try (Stream<Path> files = Files.walk(board.data(4))) {
        long bytes = files.mapToLong(file -> file.toFile().length()).sum();
        System.out.printf("its data folder: %,d bytes a ballot%n", bytes / board.size);
      }
    }
  }

  private static void restart(Path folder, int bundles) throws Exception {
    try (StoredBoard board = new StoredBoard(folder, 1, 1, bundles, 8)) {
      for (int run = 1; run <= 2; run++) {
        long began = System.nanoTime();
        board.rebuild(1, board.network(1));
        double seconds = (System.nanoTime() - began) / 1e9;
        System.gc();
        System.out.printf(
            "start %d with %,d entries: ready after %.1f s, with %,d MB of heap in use%n",
            run,
            board.size,
            seconds,
            (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) >> 20);
        board.stop(1);
      }
    }
  }

  private static void time(String what, Network inner, double megabits, long useful, Work work)
      throws Exception {
    try (SlowLink link = new SlowLink(inner, megabits, ROUND_TRIP)) {
      long began = System.nanoTime();
      work.over(link);
      double seconds = (System.nanoTime() - began) / 1e9;
      System.out.printf(
          "%s: %,d bytes in %.1f s, %.0f%% of %.0f Mbit/s; the link carried %.2f times that%n",
          what,
          useful,
          seconds,
          useful * 8e-4 / seconds / megabits,
          megabits,
          (double) link.received() / useful);
    }
  }
}
