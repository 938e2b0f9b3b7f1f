package org.quorate.replica.worker;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import org.quorate.base.Futures;
import org.quorate.base.Json;
import org.quorate.client.addresses.Directory;
import org.quorate.net.Endpoint;
import org.quorate.net.Health;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.replica.sequencer.Sequencer;

/** An operator's word to her own running replica that the election's log has never begun. */
public final class LateStart {
  /** Short enough for a line of {@code quorate status}. */
  public static final Health JOINING =
      Health.joining(
          "its folder is new or a copy, so it waits for the log. If the board has never run, each"
              + " replica's operator runs: quorate replica start-late");

  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RETRY = Duration.ofMillis(200);

  /** Long enough for a replica that was started a moment ago. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final Network network;
  private final Endpoint sequencer;
  private final SequencerPaths paths;

  /** The network must present that replica's TLS key. */
  public LateStart(Manifest manifest, int replica, Network network) {
    this.network = network;
    this.paths = new SequencerPaths(manifest);
    Definition.Replica own = manifest.definition().replica(replica);
    this.sequencer = new Endpoint(own.sequencer(), Pin.of(own.pin()));
  }

  /** Waits for the replica to listen, and tells whether it is joining. */
  public boolean isNeeded() throws IOException {
    return Json.read(
            call(Request.get(paths.of(PeerProtocol.STATUS))).body(), Sequencer.Status.class)
        .joining();
  }

  /** Throws IllegalStateException unless the survey shows that no node has a log with entries. */
  public static void requireNoLog(HeadSurvey survey) throws IOException {
    survey.run(
        (node, head) -> {
          if (head.size() > 1) {
            throw new IllegalStateException(
                ("%s has a log of %d entries already, and a late start would begin a second. The"
                        + " replica joins by itself once a quorum that has the log is running. If"
                        + " their data is lost or was copied, use `quorate replica restore`.")
                    .formatted(node, head.size()));
          }
        });
  }

  /** Lets the running process vote for the first block. A restart forgets it. */
  public void grant() throws IOException {
    call(Request.post(paths.of(PeerProtocol.START), new byte[0]));
  }

  private Response call(Request request) throws IOException {
    for (long giveUpAt = System.nanoTime() + PATIENCE.toNanos();
        ;
        LockSupport.parkNanos(RETRY.toNanos())) {
      try {
        Response response = Futures.join(network.send(sequencer, request, TIMEOUT), TIMEOUT);
        if (response.status() == 404) {
          throw new IOException(
              "the replica at "
                  + Directory.addressOf(network, sequencer)
                  + " serves another election");
        }
        if (response.status() != 200) {
          throw new IOException("the replica refused: " + response.text());
        }
        return response;
      } catch (CompletionException e) {
        if (System.nanoTime() - giveUpAt > 0) {
          throw new IOException(
              "the replica does not answer at %s (%s). Start it with `quorate replica run` first."
                  .formatted(sequencer.address(), Futures.cause(e).getMessage()),
              e);
        }
      }
    }
  }
}
