package org.quorate.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.quorate.base.PendingFile;
import org.quorate.election.SafeText;
import org.quorate.tlog.Sha256;

/**
 * Fetches the hosted pages as a member's browser would, and compares each file with what it should
 * be. Whoever hosts them could otherwise change votes unseen.
 */
public final class PageWatch implements AutoCloseable {
  /** From best to worst. */
  public enum Verdict {
    SAME,
    UNREACHABLE,
    DIFFERENT
  }

  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_BYTES = 8 << 20;

  /** A host that changes a file at every request must not fill the auditor's disk. */
  private static final int MAX_KEPT = 64;

  private static final String FIRST_PAGE = "index.html";
  private static final Pattern EDITION = Pattern.compile("data-edition=\"(\\w+)\"");
  private static final String BROWSER =
      "Mozilla/5.0 (X11; Linux x86_64; rv:140.0) Gecko/20100101 Firefox/140.0";

  private final HttpClient http =
      HttpClient.newBuilder().followRedirects(HttpClient.Redirect.NORMAL).build();
  private final URI site;
  private final Map<String, byte[]> expected;
  private final String edition;
  private final Path folder;
  private final Consumer<String> log;
  private final Set<Path> kept = new LinkedHashSet<>();
  private List<String> reported = List.of();

  /**
   * Watches the site at the address that members are sent to.
   *
   * @param expected each file of the site, by its name
   * @param folder where a file that differs is kept
   */
  public PageWatch(URI site, Map<String, byte[]> expected, Path folder, Consumer<String> log) {
    if (!String.valueOf(site.getScheme()).matches("https?") || site.getHost() == null) {
      throw new IllegalArgumentException(
          site + " is not a page's address; give one like https://vote.example.org/");
    }
    Matcher named =
        EDITION.matcher(new String(expected.getOrDefault(FIRST_PAGE, new byte[0]), UTF_8));
    if (!named.find()) {
      throw new IllegalArgumentException("the site's files have no edition");
    }
    this.site = site.getRawPath().isEmpty() ? site.resolve("/") : site;
    this.expected = new TreeMap<>(expected);
    this.edition = named.group(1);
    this.folder = folder;
    this.log = log;
  }

  /** Fetches every file once, and logs what it found unless that is the same as last time. */
  public Verdict round() throws IOException, InterruptedException {
    Round round = new Round();
    // A page loads the other files from wherever a redirect has left it.
    Set<URI> places = new LinkedHashSet<>();
    Optional<URI> first = round.check(FIRST_PAGE, site);
    if (first.isPresent()) {
      places.add(first.get().resolve("."));
      for (String name : expected.keySet()) {
        if (isPage(name)) {
          round.check(name, first.get().resolve(name)).ifPresent(at -> places.add(at.resolve(".")));
        }
      }
    }
    for (URI place : places) {
      for (String name : expected.keySet()) {
        if (!isPage(name)) {
          var _ = round.check(name, place.resolve(name + "?" + edition));
        }
      }
    }
    if (round.verdict == Verdict.SAME) {
      round.lines.add("all %d files at %s are as they should be".formatted(expected.size(), site));
    }
    if (!round.lines.equals(reported)) {
      round.lines.forEach(line -> log.accept("page: " + SafeText.spelled(line)));
    }
    reported = round.lines;
    return round.verdict;
  }

  private static boolean isPage(String name) {
    return name.endsWith(".html");
  }

  private final class Round {
    final List<String> lines = new ArrayList<>();
    Verdict verdict = Verdict.SAME;

    private void found(Verdict what, String line) {
      verdict = what.compareTo(verdict) > 0 ? what : verdict;
      lines.add(line);
    }

    /** Returns where the file came from after any redirects, if it came. */
    Optional<URI> check(String name, URI address) throws IOException, InterruptedException {
      HttpResponse<byte[]> response;
      byte[] body;
      try {
        response = fetch(name, address);
        body = decoded(response);
      } catch (IOException e) {
        found(Verdict.UNREACHABLE, "cannot check " + address + ": " + e.getMessage());
        return Optional.empty();
      }
      // A browser runs an error page too, so only a script or a file of data is harmless then.
      if (response.statusCode() != 200 && !isPage(name)) {
        found(Verdict.UNREACHABLE, address + " answers with HTTP " + response.statusCode());
      } else if (!Arrays.equals(body, expected.get(name))) {
        found(
            Verdict.DIFFERENT,
            "%s DIFFERS from this release's %s%s.%s"
                .formatted(
                    address,
                    name,
                    response.statusCode() == 200 ? "" : " (HTTP " + response.statusCode() + ")",
                    keep(name, response, body)));
      } else if (isPage(name) && response.headers().firstValue("refresh").isPresent()) {
        found(
            Verdict.DIFFERENT,
            address
                + " DIFFERS: its Refresh header sends members on."
                + keep(name, response, body));
      }
      return Optional.of(response.uri());
    }
  }

  private HttpResponse<byte[]> fetch(String name, URI address)
      throws IOException, InterruptedException {
    boolean page = isPage(name);
    String use =
        page
            ? "document"
            : name.endsWith(".js") ? "script" : name.endsWith(".css") ? "style" : "empty";
    HttpRequest request =
        HttpRequest.newBuilder(address)
            .header("User-Agent", BROWSER)
            .header("Accept", page ? "text/html,application/xhtml+xml,*/*;q=0.8" : "*/*")
            .header("Accept-Language", Locale.getDefault().toLanguageTag() + ",en;q=0.5")
            .header("Accept-Encoding", "gzip")
            .header("Sec-Fetch-Dest", name.equals("worker.js") ? "worker" : use)
            .header("Sec-Fetch-Mode", page ? "navigate" : use.equals("empty") ? "cors" : "no-cors")
            .header("Sec-Fetch-Site", page ? "none" : "same-origin")
            .build();
    var call =
        http.sendAsync(request, BodyHandlers.limiting(BodyHandlers.ofByteArray(), MAX_BYTES));
    try {
      return call.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      boolean unreached = e.getCause() instanceof ConnectException;
      throw new IOException(
          unreached ? "cannot connect to the host" : String.valueOf(e.getCause()), e);
    } catch (TimeoutException e) {
      throw new IOException("no whole answer in " + TIMEOUT.toSeconds() + " s", e);
    } finally {
      call.cancel(true);
    }
  }

  private static byte[] decoded(HttpResponse<byte[]> response) throws IOException {
    if (!response.headers().firstValue("content-encoding").orElse("").equalsIgnoreCase("gzip")) {
      return response.body();
    }
    try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(response.body()))) {
      return in.readNBytes(MAX_BYTES);
    }
  }

  /** The copy's name ends in .txt, so that opening it runs nothing. Returns words for the log. */
  private String keep(String name, HttpResponse<byte[]> response, byte[] body) throws IOException {
    String stem = name + "-" + HexFormat.of().formatHex(Sha256.of(body), 0, 8);
    Path copy = folder.resolve(stem + ".txt");
    if (!kept.contains(copy)) {
      if (kept.size() == MAX_KEPT) {
        return "";
      }
      StringBuilder head = new StringBuilder();
      head.append("%s%n%s%n%d%n".formatted(Instant.now(), response.uri(), response.statusCode()));
      response.headers().map().forEach((key, values) -> head.append(key + ": " + values + "\n"));
      PendingFile.replace(copy, body);
      PendingFile.replace(folder.resolve(stem + ".headers"), head.toString().getBytes(UTF_8));
      kept.add(copy);
    }
    return " Kept as " + copy;
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
