package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Fatal;
import org.quorate.net.HttpNetwork;
import org.quorate.net.LocalAddresses;
import org.quorate.net.NativeCode;
import org.quorate.net.Network;
import org.quorate.net.OperatorPort;
import org.quorate.net.PublicCertificate;
import org.quorate.net.TcpFilters;
import org.quorate.net.TlsIdentity;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** The options and the life cycle that an authority's and a replica's processes share. */
final class NodeOptions {
  /** For an orderly stop. Past it the process ends as in a crash, which loses nothing. */
  private static final Duration TIME_TO_STOP = Duration.ofSeconds(10);

  @Option(
      names = "--election",
      required = true,
      paramLabel = "DIR",
      description = "The election folder, with its signed manifest.")
  Path election;

  @Option(names = "--keys", required = true, paramLabel = "FILE", description = "Your key file.")
  Path keys;

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "This process's own data folder. It is created if need be.")
  Path data;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Cores to use. Default: all of them.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--listen",
      paramLabel = "HOST[:PORT]",
      description = {
        "Listen on this address of the machine only, and on this port in place of the published public one.",
        "With several public ports, repeat it as PUBLISHED=HOST:PORT."
      })
  private List<String> listen = new ArrayList<>();

  @Option(
      names = "--proxy-from",
      paramLabel = "ADDRESS[/BITS]",
      description =
          "Connections from here begin with a PROXY header, which names the caller. Repeat it as needed.")
  private List<String> proxies = new ArrayList<>();

  // Keeps the metrics from strangers, and answers while the public port sheds connections. That
  // gain was not measured. Off, since the port has no password and only the operator knows a
  // private address. Give it wherever a node is scraped. See journal/package-and-proxies.md.
  @Option(
      names = "--metrics",
      paramLabel = "HOST:PORT",
      description = "Serve /metrics only here, in plain HTTP, with /health. Keep it private.")
  private @Nullable String metrics;

  @ArgGroup(exclusive = false)
  private @Nullable Certificate certificate;

  static final class Certificate {
    @Option(
        names = "--certificate",
        required = true,
        paramLabel = "PEM",
        description = "A public certificate chain, which browsers are shown.")
    Path chain;

    @Option(
        names = "--certificate-key",
        required = true,
        paramLabel = "PEM",
        description = "Its private key.")
    Path key;
  }

  interface Starter {
    AutoCloseable start(Network network) throws IOException;
  }

  @Nullable PublicCertificate publicCertificate() {
    return certificate == null ? null : new PublicCertificate(certificate.chain, certificate.key);
  }

  /** Runs a node until the process is told to stop, and then closes it. */
  int serve(TlsIdentity identity, Starter starter) throws Exception {
    if (threads < 1) {
      throw new IllegalArgumentException("--threads must be 1 or more");
    }
    CountDownLatch stop = new CountDownLatch(1);
    CountDownLatch stopped = new CountDownLatch(1);
    Fatal.stopIfAThreadDies();
    NativeCode.warnIfMissing();
    TcpFilters filters = new TcpFilters(proxies);
    LocalAddresses sockets =
        new LocalAddresses(filters.before(HttpNetwork.node(identity, threads)), listen);
    try (Network network = metrics == null ? sockets : new OperatorPort(sockets, metrics);
        AutoCloseable node = starter.start(network)) {
      sockets.requireAllUsed();
      Runtime.getRuntime().addShutdownHook(new Thread(() -> handOver(stop, stopped)));
      stop.await();
    } finally {
      stopped.countDown();
    }
    return 0;
  }

  private static void handOver(CountDownLatch stop, CountDownLatch stopped) {
    // Parts that are still at work may fail as others close.
    Thread.setDefaultUncaughtExceptionHandler(null);
    stop.countDown();
    try {
      if (!stopped.await(TIME_TO_STOP.toMillis(), TimeUnit.MILLISECONDS)) {
        LoggerFactory.getLogger(NodeOptions.class)
            .warn("it has not closed in {} s, and ends now", TIME_TO_STOP.toSeconds());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
