package org.quorate.cli;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Fatal;
import org.quorate.net.NativeCode;
import org.quorate.net.PublicCertificate;
import org.quorate.net.TcpFilters;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** The options and the life cycle that a node and a standing service share. */
final class ServerOptions {
  /** For an orderly stop. Past it the process ends as in a crash, which loses nothing. */
  private static final Duration TIME_TO_STOP = Duration.ofSeconds(10);

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Cores to use. Default: all of them.")
  int threads = Runtime.getRuntime().availableProcessors();

  // Lets the door tell a flood from members behind a proxy. That gain was not measured. Off, since
  // whoever connects from that address can claim any other. Give it when a proxy in front sends the
  // header. See journal/front-door.md.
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
  @Nullable String metrics;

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

  @Nullable PublicCertificate publicCertificate() {
    return certificate == null ? null : new PublicCertificate(certificate.chain, certificate.key);
  }

  TcpFilters filters() {
    return new TcpFilters(proxies);
  }

  /** Runs what this starts until the process is told to stop, and then closes it. */
  static int runUntilStopped(Callable<AutoCloseable> start) throws Exception {
    CountDownLatch stop = new CountDownLatch(1);
    CountDownLatch stopped = new CountDownLatch(1);
    Fatal.stopIfAThreadDies();
    NativeCode.warnIfMissing();
    try (AutoCloseable _ = start.call()) {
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
        LoggerFactory.getLogger(ServerOptions.class)
            .warn("it has not closed in {} s, and ends now", TIME_TO_STOP.toSeconds());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
