package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.cli.SmallElection.assertHolds;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.lab.fixture.Cli;

/** An auditor's monitor, against a host of the voting page that is honest, dishonest or down. */
@Timeout(120)
class PageMonitorTest {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static SmallElection small;
  private static Path site;
  private static Path electionFile;

  @TempDir Path dir;
  private final List<HttpServer> hosts = new ArrayList<>();
  private volatile Predicate<HttpExchange> altered = _ -> false;
  private volatile Path served = site;
  private volatile int alteredStatus = 200;
  private volatile boolean refreshes;

  @BeforeAll
  static void hold(@TempDir Path shared) throws Exception {
    small = new SmallElection(shared, "");
    small.command(0, "roll", "publish", small.members, "--secret", shared.resolve("roll.secret"));
    small.signAndStart();
    small.startLate();
    small.awaitStatus("Open until");
    electionFile = shared.resolve("election.toml");
    site = shared.resolve("site");
    small.command(0, "site", "--out", site);
  }

  @AfterAll
  static void end() throws Exception {
    small.close();
  }

  @AfterEach
  void stopHosts() {
    hosts.forEach(host -> host.stop(0));
  }

  /** Serves the site compressed under /vote/, and redirects there. Returns the port. */
  private int host(HttpServer server) {
    server.createContext(
        "/",
        exchange -> {
          exchange.getResponseHeaders().set("location", "/vote/");
          exchange.sendResponseHeaders(302, -1);
          exchange.close();
        });
    server.createContext("/vote/", this::serve);
    server.start();
    hosts.add(server);
    return server.getAddress().getPort();
  }

  private void serve(HttpExchange exchange) throws IOException {
    String name = exchange.getRequestURI().getPath().substring("/vote/".length());
    if (!Files.exists(served.resolve(name))) {
      exchange.sendResponseHeaders(404, -1);
      exchange.close();
      return;
    }
    boolean alter = altered.test(exchange);
    exchange.getResponseHeaders().set("content-encoding", "gzip");
    if (refreshes) {
      exchange.getResponseHeaders().set("refresh", "0; url=/elsewhere");
    }
    exchange.sendResponseHeaders(alter ? alteredStatus : 200, 0);
    try (OutputStream out = new GZIPOutputStream(exchange.getResponseBody())) {
      out.write(Files.readAllBytes(served.resolve(name.isEmpty() ? "index.html" : name)));
      out.write((alter ? "/* altered */" : "").getBytes(UTF_8));
    }
  }

  private Object[] monitor(String page) {
    return new Object[] {"monitor", small.election, "--once", "--out", dir, "--page", page};
  }

  @Test
  void itPassesTheTrueSiteAndKeepsWhateverABrowserWouldGetInstead() throws IOException {
    Object[] monitor = monitor("http://127.0.0.1:" + host(HttpServer.create(ANY_PORT, 0)));
    assertHolds("are as they should be", Cli.run(0, monitor));

    // Only as the page asks for it, so that a plain download would find nothing.
    altered =
        asked ->
            asked.getRequestURI().toString().contains("page.js?")
                && asked.getRequestHeaders().getFirst("user-agent").contains("Firefox");
    assertHolds("DIFFERS from this release's page.js", Cli.run(3, monitor));
    try (Stream<Path> kept = Files.list(dir.resolve("page"))) {
      Path copy = kept.filter(file -> file.toString().endsWith(".txt")).findAny().orElseThrow();
      assertEquals(
          Files.readString(site.resolve("page.js")) + "/* altered */", Files.readString(copy));
    }
    try (Stream<Path> files = Files.list(site)) {
      for (String name : files.map(file -> file.getFileName().toString()).toList()) {
        altered = asked -> asked.getRequestURI().getPath().endsWith("/" + name);
        assertHolds("DIFFERS from this release's " + name, Cli.run(3, monitor));
      }
    }

    altered = asked -> asked.getRequestURI().getPath().endsWith("/");
    alteredStatus = 404;
    assertHolds("index.html (HTTP 404)", Cli.run(3, monitor));
    altered = _ -> false;
    refreshes = true;
    assertHolds("Refresh header", Cli.run(3, monitor));
    stopHosts();
    String unreachable = Cli.run(1, monitor);
    assertHolds("cannot check", unreachable);
    assertHolds("cannot connect to the host", unreachable);
  }

  @Test
  void withoutTheElectionFileItChecksAllButTheDescriptions() throws IOException {
    Path described = dir.resolve("described.toml");
    Files.writeString(
        described, "description = \"Why we vote\"\n" + Files.readString(electionFile));
    served = dir.resolve("site");
    small.command(0, "site", "--election-file", described, "--out", served);
    Object[] monitor = monitor("http://127.0.0.1:" + host(HttpServer.create(ANY_PORT, 0)));
    String said = Cli.run(0, monitor);
    assertHolds("are as they should be", said);
    assertHolds("descriptions, links and contact are not checked", said);
    for (String name : List.of("index.html", "status.html", "page.js", "texts.json")) {
      altered = asked -> asked.getRequestURI().getPath().endsWith("/" + name);
      assertHolds("DIFFERS from this release's " + name, Cli.run(3, monitor));
    }

    // The script is fetched under the edition that the host's own page names.
    String edition =
        Files.readString(served.resolve("index.html"))
            .split("data-edition=\"", -1)[1]
            .split("\"", -1)[0];
    altered = asked -> asked.getRequestURI().toString().endsWith("page.js?" + edition);
    assertHolds("DIFFERS from this release's page.js", Cli.run(3, monitor));

    altered = asked -> asked.getRequestURI().getPath().endsWith("/explanations.json");
    Object[] withFile =
        Stream.concat(Stream.of(monitor), Stream.of("--election-file", described)).toArray();
    assertHolds("DIFFERS from this release's explanations.json", Cli.run(3, withFile));
  }

  @Test
  void badInputIsRefused() {
    assertHolds("not a page's address", Cli.run(1, monitor("vote.example.org")));
    String nowhere = "http://127.0.0.1:1/";
    assertHolds("add --id", Cli.run(1, "monitor", nowhere, "--page", nowhere));
  }

  @Test
  void theManualsRecipeMakesCommandsTrustAPrivateAuthority() throws Exception {
    String manual = Files.readString(Path.of("../docs/addresses.md"));
    int from = manual.indexOf("keytool -importcert");
    String script =
        """
        set -e; PATH=$0/bin:$PATH
        keytool -genkeypair -keyalg EC -dname CN=test -ext san=ip:127.0.0.1 -keystore host -storepass secret
        keytool -exportcert -rfc -keystore host -storepass secret -file ca.pem
        %s
        printf '\\n%%s' "$JAVA_OPTS"
        """
            .formatted(manual.substring(from, manual.indexOf("```", from)));
    try (Programs programs = new Programs(dir)) {
      String printed =
          programs.run(0, List.of("bash", "-c", script, System.getProperty("java.home")));
      List<String> options = List.of(printed.lines().toList().getLast().split(" "));

      char[] password = "secret".toCharArray();
      KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
      keys.init(KeyStore.getInstance(dir.resolve("host").toFile(), password), password);
      SSLContext tls = SSLContext.getInstance("TLS");
      tls.init(keys.getKeyManagers(), null, null);
      HttpsServer server = HttpsServer.create(ANY_PORT, 0);
      server.setHttpsConfigurator(new HttpsConfigurator(tls));
      Object[] monitor = monitor("https://127.0.0.1:" + host(server) + "/");

      assertHolds("as they should be", programs.run(0, Programs.quorate(options, monitor)));
      List<String> noPassword = options.subList(0, 1);
      assertHolds("cannot check", programs.run(1, Programs.quorate(noPassword, monitor)));
    }
  }
}
