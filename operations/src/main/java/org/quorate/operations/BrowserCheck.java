package org.quorate.operations;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.quorate.election.BrowserAddress;
import org.quorate.operations.ClusterStatus.Node;
import org.quorate.operations.ClusterStatus.Part;
import org.slf4j.LoggerFactory;

/**
 * Shakes hands with nodes as a browser does: by their host names, trusting only the usual
 * certificate authorities. A handshake waits in the members' line, so it makes few. Thread-safe.
 */
public final class BrowserCheck {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final int AT_ONCE = 128;
  private static final Pattern LOOPBACK = Pattern.compile("(localhost|127(\\.\\d+){3}):\\d+");

  /** How long a verdict stands. A refusal is tried again sooner, since someone is mending it. */
  private static final Duration ACCEPTED_FOR = Duration.ofMinutes(10);

  private static final Duration OTHERS_FOR = Duration.ofSeconds(30);

  /** {@code refusal} is empty for a certificate that passed. */
  private record Verdict(String refusal) {}

  private final SSLSocketFactory sockets = (SSLSocketFactory) SSLSocketFactory.getDefault();
  private final Map<String, Verdict> verdicts = new ConcurrentHashMap<>();
  private final Map<String, Instant> dueAt = new ConcurrentHashMap<>();

  /** Tries each address that answers and is due, and waits for them all. */
  public void tryAll(ClusterStatus status, Instant now) {
    List<String> due =
        Stream.concat(status.authorities().stream(), status.replicas().stream())
            .flatMap(node -> node.parts().stream())
            .filter(Part::answered)
            .map(part -> BrowserAddress.origin(part.address()))
            .distinct()
            .filter(origin -> !now.isBefore(dueAt.getOrDefault(origin, now)))
            .toList();
    try (ExecutorService threads =
        Executors.newFixedThreadPool(AT_ONCE, Thread.ofVirtual().factory())) {
      due.forEach(origin -> threads.execute(() -> tryOne(origin, now)));
    }
  }

  private void tryOne(String origin, Instant now) {
    Optional<Verdict> found = shakeHands(origin);
    found.ifPresent(verdict -> verdicts.put(origin, verdict));
    boolean passed = found.filter(verdict -> verdict.refusal.isEmpty()).isPresent();
    dueAt.put(origin, now.plus(passed ? ACCEPTED_FOR : OTHERS_FOR));
  }

  /** Empty if it got as far as no certificate, which says nothing of a node with a line. */
  private Optional<Verdict> shakeHands(String origin) {
    int colon = origin.lastIndexOf(':');
    String host = origin.substring(0, colon);
    int port = Integer.parseInt(origin.substring(colon + 1));
    try (Socket plain = new Socket()) {
      // A node that trickles its answer would never time out.
      CompletableFuture.delayedExecutor(2 * TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .execute(() -> abandon(plain));
      plain.connect(new InetSocketAddress(host, port), (int) TIMEOUT.toMillis());
      plain.setSoTimeout((int) TIMEOUT.toMillis());
      try (SSLSocket tls = (SSLSocket) sockets.createSocket(plain, host, port, true)) {
        SSLParameters parameters = tls.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        tls.setSSLParameters(parameters);
        tls.startHandshake();
        return Optional.of(new Verdict(""));
      }
    } catch (IOException e) {
      return e.getCause() instanceof CertificateException refused
          ? Optional.of(new Verdict(explain(String.valueOf(refused.getMessage()))))
          : Optional.empty();
    }
  }

  private static void abandon(Socket socket) {
    try {
      socket.close();
    } catch (IOException e) {
      LoggerFactory.getLogger(BrowserCheck.class).debug("a socket did not close", e);
    }
  }

  private static String explain(String refusal) {
    if (refusal.contains("path building failed")) {
      return "it has no certificate from a trusted issuer. Start it with --certificate and the whole chain";
    }
    return refusal.contains("subject alternative") || refusal.contains("No name matching")
        ? "its certificate is for another name"
        : "its certificate is not valid now";
  }

  /** That status, with what has been found so far. It never waits. */
  public ClusterStatus addTo(ClusterStatus status) {
    Set<String> accepted = new TreeSet<>();
    Map<String, String> refused = new TreeMap<>();
    verdicts.forEach(
        (origin, verdict) -> {
          if (verdict.refusal.isEmpty()) {
            accepted.add(origin);
          } else {
            refused.put(origin, verdict.refusal);
          }
        });
    List<Integer> shut =
        status.authorities().stream()
            .filter(
                authority ->
                    authority.parts().stream()
                        .filter(Part::serves)
                        .allMatch(
                            part -> refused.containsKey(BrowserAddress.origin(part.address()))))
            .map(Node::number)
            .toList();
    boolean isTrial = refused.keySet().stream().allMatch(LOOPBACK.asMatchPredicate());
    return status.with(
        status.problems(),
        status.outlook().with(new BrowserReach(accepted, refused, shut, isTrial)));
  }
}
