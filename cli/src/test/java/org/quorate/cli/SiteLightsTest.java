package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.quorate.cli.SmallElection.assertHolds;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.testing.Eventually;
import org.quorate.election.ElectionFolder;
import org.quorate.lab.fixture.Cli;
import org.quorate.lab.fixture.PortBlock;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.lights.Light;
import org.quorate.protocol.lights.LightFile;

/** {@code quorate site --lights} with real servers, behind the recipe for nginx. */
@Timeout(180)
final class SiteLightsTest {
  @TempDir Path dir;

  @Test
  void theSiteShowsWhoIsSilentAndStatusSaysWhenItsLightsAreMissing() throws Exception {
    SmallElection small = new SmallElection(Files.createDirectory(dir.resolve("small")), "");
    Path site = dir.resolve("site");
    Path lights = dir.resolve("lights");
    try (PortBlock ports = PortBlock.reserve();
        Programs web = new Programs(dir)) {
      small.command(0, "roll", "publish", small.members, "--secret", dir.resolve("roll.secret"));
      small.sign();
      small.start("a1", "a2", "a3");
      small.command(0, "site", "--out", site);
      Manifest manifest = ElectionFolder.readManifest(site);
      assertHolds("The lights are missing", Cli.run(1, "status", "--election", site));

      String address = ports.nextAddress();
      host(web, address, site, lights);
      try (HttpClient browser = trusting(dir.resolve("site.pem"))) {
        try (Programs gatherer = new Programs(dir)) {
          gatherer.begin(
              Programs.quorate(
                  List.of("-XX:TieredStopAtLevel=1"),
                  "site",
                  "--election",
                  site,
                  "--out",
                  lights,
                  "--lights"));
          Eventually.sees(
              "three signed lights",
              () -> read(browser, address, manifest),
              all -> all.size() == 3);
          Eventually.says(
              "\"lights\":{\"live\":true",
              () -> small.command(1, "status", "--json", "--site", lights));

          var headers = get(browser, address, "lights").headers();
          assertEquals(Optional.of("max-age=0, s-maxage=1"), headers.firstValue("cache-control"));
          assertEquals(Optional.empty(), headers.firstValue("etag"));
          headers = get(browser, address, "").headers();
          assertEquals(Optional.of("no-store"), headers.firstValue("cache-control"));
          assertEquals(
              Optional.of("frame-ancestors 'none'"), headers.firstValue("content-security-policy"));

          small.stop("a3");
          Eventually.sees(
              "two lights that name the third authority",
              () -> read(browser, address, manifest).stream().map(Light::silent).toList(),
              List.of(List.of(3), List.of(3))::equals);
          small.start("a3");
          Eventually.sees(
              "three lights that name nobody and call everyone",
              () ->
                  read(browser, address, manifest).stream()
                      .map(l -> l.silent().size() + l.behind())
                      .toList(),
              List.of(0, 0, 0)::equals);
        }
        assertEquals(404, get(browser, address, "lights").statusCode());
      }
    } finally {
      small.close();
    }
  }

  @Test
  void itWritesNoLightsAmongAnotherElectionsPages() throws Exception {
    String refusal =
        Cli.run(
            1,
            "site",
            "--election",
            "../testdata/vectors/version-3/record",
            "--lights",
            "--out",
            pagesOf("version-3-terms"));
    assertHolds("holds another election's pages", refusal);
    assertFalse(Files.exists(dir.resolve("lights")));
  }

  private Path pagesOf(String vector) throws IOException {
    Files.copy(Path.of("../testdata/vectors", vector, "record/manifest"), dir.resolve("manifest"));
    return dir;
  }

  /** Runs the recipe as it is, but for its address, its user, its files and its size. */
  private void host(Programs programs, String address, Path site, Path lights) throws Exception {
    String certificate =
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=site"
            + " -addext subjectAltName=IP:127.0.0.1 -keyout site.key -out site.pem";
    programs.run(0, List.of(certificate.split(" ", -1)));
    String temporary =
        "client_body proxy fastcgi uwsgi scgi".replaceAll("\\w+", "$0_temp_path /run/$0;");
    String recipe =
        Files.readString(Path.of("../deploy/nginx/site.conf"))
            .replace("listen 443", "listen " + address)
            .replaceAll(".*\\[::]:443.*", "")
            .replace("user www-data;", "")
            .replace("http {", "http { " + temporary)
            .replaceAll("/run|/var/log/nginx|/etc/quorate", dir.toString())
            .replace("/srv/site", site.toString())
            .replace("/dev/shm/lights", lights.toString())
            .replaceAll("(worker_connections|worker_rlimit_nofile) \\d+", "$1 200");
    Path file = Files.writeString(dir.resolve("site.conf"), recipe);
    programs.start(
        List.of(
            "/usr/sbin/nginx",
            "-e",
            "stderr",
            "-g",
            "daemon off; master_process off;",
            "-c",
            file.toString()),
        address);
  }

  private static HttpClient trusting(Path pem) throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    try (InputStream in = Files.newInputStream(pem)) {
      store.setCertificateEntry(
          "site", CertificateFactory.getInstance("X.509").generateCertificate(in));
    }
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    return HttpClient.newBuilder().sslContext(tls).build();
  }

  private static List<Light> read(HttpClient browser, String address, Manifest manifest)
      throws Exception {
    HttpResponse<byte[]> answer = get(browser, address, "lights");
    return answer.statusCode() == 200
        ? LightFile.decode(manifest, answer.body()).signed()
        : List.of();
  }

  private static HttpResponse<byte[]> get(HttpClient browser, String address, String name)
      throws Exception {
    URI url = URI.create("https://" + address + "/" + name);
    return browser.send(
        HttpRequest.newBuilder(url).timeout(Duration.ofSeconds(30)).build(),
        HttpResponse.BodyHandlers.ofByteArray());
  }
}
