package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.cli.SmallElection.assertHolds;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.Json;
import org.quorate.base.testing.Eventually;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.election.ElectionFolder;
import org.quorate.lab.fixture.PortBlock;
import org.quorate.net.Endpoint;
import org.quorate.net.Heartbeats;
import org.quorate.net.HttpNetwork;
import org.quorate.net.ListenOptions;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.TlsIdentity;
import org.quorate.operations.StatusMetrics;
import org.quorate.operations.StatusProbe;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import tools.jackson.databind.JsonNode;

/** The files in deploy/, with real proxies, real nodes and Prometheus's own checker. */
@Timeout(180)
class DeploymentTest {
  private static final Path DEPLOY = Path.of("../deploy").toAbsolutePath();
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int STEADY_LOOKS = 35;
  private static final String READY = "quorate_state{state=\"ready\"} 1";
  private static final Pattern SERIES =
      Pattern.compile("\\b((?:quorate|process|jvm)_[a-z_]+)(?:\\{([^}]*)})?");
  private static final Pattern LABEL = Pattern.compile("(\\w+)=~?\"([^\"]*)\"");

  @TempDir Path dir;
  private final PortBlock ports = PortBlock.reserve();
  private Programs programs;

  DeploymentTest() throws IOException {}

  @BeforeEach
  void start() {
    programs = new Programs(dir);
  }

  @AfterEach
  void stop() throws IOException {
    programs.close();
    ports.close();
  }

  @Test
  void eachProxyPassesEveryBeatAtOnceAndTheMembersLeavingToo() throws Exception {
    TlsIdentity identity = TlsIdentity.generate();
    BlockingQueue<Heartbeats> held = new LinkedBlockingQueue<>();
    String back = ports.nextAddress();
    try (HttpNetwork node = HttpNetwork.node(identity, 1)) {
      node.listen(
          ListenOptions.open(back, identity, 16),
          request -> {
            held.add(request.hold());
            return new CompletableFuture<>();
          });
      for (String proxy : List.of("haproxy", "nginx")) {
        String front = ports.nextAddress();
        programs.proxy(proxy, front, back);
        CompletableFuture<Boolean> left = new CompletableFuture<>();
        try (HttpNetwork member = HttpNetwork.client(1)) {
          BlockingQueue<byte[]> heard = new LinkedBlockingQueue<>();
          Request open = Request.post("/open", new byte[1]).withHold(new Heartbeats(heard::add));
          var _ = member.send(new Endpoint(front, identity.pin()), open, PATIENCE);
          Heartbeats hold = held.take();
          hold.onLeave(() -> left.complete(true));
          // Nothing follows a beat until she has it, so a proxy that kept one would stop the test.
          for (byte beat = 0; beat < 5; beat++) {
            hold.beat(new byte[] {beat});
            assertEquals(beat, heard.take()[0]);
          }
        }
        assertTrue(left.get());
      }
    }
  }

  @Test
  void nodesBehindProxiesTakeABallotAndPrivatelyServeEveryMetricThatIsWatched() throws Exception {
    SmallElection small = new SmallElection(Files.createDirectory(dir.resolve("small")), "");
    try (HttpNetwork network = HttpNetwork.client(1)) {
      String secret = "--secret=" + dir.resolve("roll.secret");
      Path codes = dir.resolve("codes.csv");
      small.command(0, "roll", "publish", small.members, secret);
      small.sign();
      small.command(0, "roll", "issue", small.members, secret, SmallElection.SITE, "--out", codes);
      Definition definition = ElectionFolder.readManifest(small.election).definition();
      Endpoint authority = Endpoints.counter(definition, 1);
      Endpoint worker = new AddressBook(definition).publicPort(1, 0);
      // With a3 and r4 off, the ballot needs each node that is behind a proxy.
      small.start("r2", "r3");
      Node a1 = node(small, "a1", "haproxy", authority, "-Dio.netty.handler.ssl.noOpenSsl=true");
      Node a2 = node(small, "a2", "nginx", Endpoints.counter(definition, 2));
      Node r1 = node(small, "r1", "nginx", worker);
      Eventually.says("is listening", () -> Files.readString(r1.log));
      small.startLate();
      small.awaitStatus("Open until");
      small.vote(0, SmallElection.codesIn(Files.readString(codes)).getFirst());

      String status = small.command(3, "status", "--json");
      assertHolds("\"line\":{\"waiting\":0,", status);
      assertHolds("no certificate from a trusted issuer", status);
      assertHolds("native TLS is missing", Files.readString(a1.log));
      assertFalse(Files.readString(a2.log).contains("native TLS"));
      for (Endpoint open : List.of(authority, worker)) {
        Response answer = network.send(open, Request.get("/metrics"), PATIENCE).join();
        assertEquals(404, answer.status());
      }
      r1.awaitSteadyHealth();
      assertHolds("quorate_log_size", r1.get("/metrics?address=" + worker.address()));
      Manifest manifest = ElectionFolder.readManifest(small.election);
      String whole = StatusMetrics.of(new StatusProbe(manifest, network).ask(Instant.now()));
      List<String> served =
          (a1.get("/metrics") + a2.get("/metrics") + r1.get("/metrics") + whole).lines().toList();
      for (Node node : List.of(a1, a2, r1)) {
        Path scrape = Files.writeString(dir.resolve("scrape"), node.get("/metrics"));
        programs.run(0, List.of("sh", "-c", "promtool check metrics < \"$0\"", scrape.toString()));
      }
      assertServed(served, Files.readString(DEPLOY.resolve("prometheus/alerts.yml")));
      assertServed(served, String.join("\n", panels()));
      assertServed(served, Files.readString(Path.of("../docs/monitoring.md")));
    } finally {
      small.close();
    }
  }

  private record Node(String metrics, Path log) {
    String get(String path) throws IOException {
      try (InputStream in = URI.create("http://" + metrics + path).toURL().openStream()) {
        return new String(in.readAllBytes(), UTF_8);
      }
    }

    /**
     * With no replica to spare, a stall of any makes this one unready, and rightly. So it must come
     * to be ready at every look for longer than its own checks take to turn, as one that flaps is
     * not.
     */
    void awaitSteadyHealth() throws IOException, InterruptedException {
      long until = System.nanoTime() + PATIENCE.toNanos();
      for (int inARow = 0; inARow < STEADY_LOOKS; Thread.sleep(100)) {
        var health =
            (HttpURLConnection)
                URI.create("http://" + metrics + "/health").toURL().openConnection();
        if (health.getResponseCode() != 503 && get("/metrics").contains(READY)) {
          try (InputStream in = health.getInputStream()) {
            assertEquals("ok\n", new String(in.readAllBytes(), UTF_8));
          }
          inARow++;
        } else {
          assertTrue(System.nanoTime() - until < 0, "it does not stay ready");
          inARow = 0;
        }
        health.disconnect();
      }
    }
  }

  private Node node(
      SmallElection small, String name, String proxy, Endpoint published, String... javaOptions)
      throws IOException, InterruptedException {
    String back = ports.nextAddress();
    String metrics = ports.nextAddress();
    programs.proxy(proxy, published.address(), back);
    List<String> line =
        Programs.quorate(
            List.of(javaOptions),
            name.startsWith("a") ? "authority" : "replica",
            "run",
            "--election=" + small.election,
            small.keys(name),
            "--data=" + dir.resolve(name),
            "--threads=1",
            "--listen=" + published.address() + "=" + back,
            "--metrics=" + metrics);
    return new Node(metrics, programs.start(line, back));
  }

  /** Each metric that the text names, with each value that it asks of a label. */
  private static void assertServed(List<String> served, String text) {
    Matcher series = SERIES.matcher(text);
    int found = 0;
    for (; series.find(); found++) {
      String name = series.group(1) + "(_count)?[{ ].*";
      List<String> samples = served.stream().filter(line -> line.matches(name)).toList();
      assertFalse(samples.isEmpty(), "no node serves " + series.group());
      Matcher label = LABEL.matcher(String.valueOf(series.group(2)));
      while (label.find()) {
        if (!label.group(1).matches("job|instance")) {
          for (String value : label.group(2).split("\\|", -1)) {
            assertHolds(label.group(1) + "=\"" + value + "\"", String.join("\n", samples));
          }
        }
      }
    }
    assertTrue(found > 10);
  }

  private static List<String> panels() throws IOException {
    JsonNode dashboard =
        Json.MAPPER.readTree(Files.readString(DEPLOY.resolve("grafana/dashboard.json")));
    return dashboard.findValuesAsString("expr");
  }

  @Test
  void prometheusTakesTheRulesAndThePanelsAndRaisesTheRightAlerts() throws Exception {
    promtool("check", "config", DEPLOY.resolve("prometheus/prometheus.yml"));
    promtool("test", "rules", Path.of("src/test/resources/alerts-test.yml").toAbsolutePath());
    List<Map<String, String>> rules = new ArrayList<>();
    for (String panel : panels()) {
      rules.add(
          Map.of(
              "record", "panel" + rules.size(), "expr", panel.replace("$__rate_interval", "1m")));
    }
    Object groups = Map.of("groups", List.of(Map.of("name", "panels", "rules", rules)));
    promtool(
        "check",
        "rules",
        Files.write(dir.resolve("panels.yml"), Json.MAPPER.writeValueAsBytes(groups)));
  }

  private void promtool(String verb, String what, Path file) throws Exception {
    assertHolds("SUCCESS", programs.run(0, List.of("promtool", verb, what, file.toString())));
  }
}
