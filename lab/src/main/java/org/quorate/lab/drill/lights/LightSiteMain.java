package org.quorate.lab.drill.lights;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Json;
import org.quorate.base.RepeatedTask;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.lights.LightFeed;
import org.quorate.boardclient.lights.LightGatherer;
import org.quorate.lab.drill.LoadClock;
import org.quorate.lab.drill.distance.Distance;
import org.quorate.lab.drill.time.Pauses;
import org.quorate.lab.drill.workload.LightFault;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Wire;
import org.quorate.protocol.definition.Manifest;
import org.slf4j.LoggerFactory;

/**
 * The main class of a drill's site. For each election it reads a {@link Site} from standard input,
 * and then the start of the load. It exits when that ends, so it cannot outlive the drill.
 */
public final class LightSiteMain {
  /** It is as far from the servers as they are from each other. */
  record Site(byte[] manifest, String folder, int roundTripMs, List<LightFault> faults) {}

  /** Faults count from the load's start. Until that is known, it lies far ahead. */
  private static final Duration UNTIL_START = Duration.ofDays(1);

  private volatile LoadClock clock = new LoadClock(Instant.now().plus(UNTIL_START));

  private LightSiteMain() {}

  public static void main(String[] args) {
    Pauses.noteIfAsked();
    BufferedReader in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    try (HttpNetwork sockets = HttpNetwork.client(1)) {
      for (String line = in.readLine(); line != null; ) {
        line = new LightSiteMain().serve(Json.read(line.getBytes(UTF_8), Site.class), sockets, in);
      }
      Runtime.getRuntime().halt(0);
    } catch (IOException | RuntimeException e) {
      fail(e);
    }
  }

  /** Returns the next election's line. */
  private @Nullable String serve(Site site, HttpNetwork sockets, BufferedReader in)
      throws IOException {
    Manifest manifest = Manifest.decode(site.manifest);
    LyingHost host = new LyingHost(Path.of(site.folder), site.faults, () -> clock.seconds());
    Wire wire = Distance.fromHome(Duration.ofMillis(site.roundTripMs));
    try (Network far = Directory.of(sockets.withOwnConnections(wire), manifest);
        LightFeed _ = LightFeed.start(manifest, far, host);
        RepeatedTask _ =
            new RepeatedTask("faults", LightGatherer.TICK, host::refresh, LightSiteMain::fail)) {
      String start = in.readLine();
      if (start == null) {
        return null;
      }
      clock = new LoadClock(Instant.parse(start));
      return in.readLine();
    }
  }

  private static void fail(Throwable cause) {
    LoggerFactory.getLogger(LightSiteMain.class).error("the drill's site failed", cause);
    Runtime.getRuntime().halt(1);
  }
}
