package org.quorate.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.quorate.audit.BrowserFetch.isPage;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.quorate.audit.BrowserFetch.Fetched;
import org.quorate.base.PendingFile;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.election.SafeText;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Wording;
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

  /** Each file of the site by its name, given the first page that the host has just served. */
  public interface Expectation {
    Map<String, byte[]> filesLike(byte[] firstPage) throws IOException;
  }

  /** A host that changes a file at every request must not fill the auditor's disk. */
  private static final int MAX_KEPT = 64;

  private static final String FIRST_PAGE = "index.html";
  private static final Pattern EDITION = Pattern.compile("data-edition=\"(\\w+)\"");
  private static final Pattern LANGUAGES = Pattern.compile("data-languages=\"([^\"]*)\"");

  private final BrowserFetch browser;
  private final URI site;
  private final Expectation expectation;

  private final HostedCount count;

  /** What members' links add to a page's address. */
  private final Set<String> queries = new TreeSet<>(Set.of(""));

  private final Path folder;
  private final Consumer<String> log;
  private final Set<Path> kept = new LinkedHashSet<>();
  private Map<String, byte[]> expected;
  private List<URI> records = List.of();
  private List<String> reported = List.of();

  /**
   * Watches the site at the address that members are sent to.
   *
   * @param expected each file of the site, by its name
   * @param folder where a file that differs is kept
   */
  public PageWatch(URI site, Map<String, byte[]> expected, Path folder, Consumer<String> log)
      throws IOException {
    this(site, _ -> expected, folder, log);
  }

  /** The same, for a site of which the caller does not have every part. */
  public PageWatch(URI site, Expectation expectation, Path folder, Consumer<String> log)
      throws IOException {
    this(site, expectation, folder, log, new BrowserFetch(Thread::sleep));
  }

  PageWatch(
      URI site, Expectation expectation, Path folder, Consumer<String> log, BrowserFetch browser)
      throws IOException {
    this.browser = browser;
    if (!String.valueOf(site.getScheme()).matches("https?") || site.getHost() == null) {
      throw new IllegalArgumentException(
          site + " is not a page's address; give one like https://vote.example.org/");
    }
    this.site = site.getRawPath().isEmpty() ? site.resolve("/") : site;
    this.expectation = expectation;
    expected = new TreeMap<>(expectation.filesLike(new byte[0]));
    String page = firstPage();
    Manifest manifest = Manifest.decode(Objects.requireNonNull(expected.get("manifest")));
    count = new HostedCount(manifest, browser);
    Stream.concat(
            LANGUAGES.matcher(page).results().flatMap(all -> Stream.of(all.group(1).split(" "))),
            manifest.definition().wordings().stream().map(Wording::language))
        .filter(language -> !language.isEmpty())
        .forEach(language -> queries.add("?lang=" + language));
    this.folder = folder;
    this.log = log;
    browser.onSlowing =
        (name, refusal) ->
            log.accept(
                "page: "
                    + SafeText.spelled(
                        "%s answered with HTTP %d until the monitor had waited, so the monitor will slow down.%s"
                            .formatted(
                                refusal.from(),
                                refusal.status(),
                                keep(name.replace('/', '-'), refusal))));
  }

  /** Fetches every file once, and logs what it found unless that is the same as last time. */
  public Verdict round() throws IOException, InterruptedException {
    Round round = new Round();
    // A page loads the other files from wherever a redirect has left it.
    Set<URI> places = new LinkedHashSet<>();
    for (String query : queries) {
      String joined = site.getRawQuery() == null ? query : query.replace('?', '&');
      Set<URI> firsts = round.check(FIRST_PAGE, URI.create(site + joined));
      if (firsts.isEmpty()) {
        break;
      }
      for (URI first : firsts) {
        places.add(first.resolve("."));
        for (String name : expected.keySet()) {
          if (isPage(name)) {
            round
                .check(name, first.resolve(name + query))
                .forEach(at -> places.add(at.resolve(".")));
          }
        }
      }
    }
    for (URI place : places) {
      for (String name : expected.keySet()) {
        if (!isPage(name)) {
          var _ = round.check(name, place.resolve(name + "?" + edition()));
        }
      }
    }
    records = places.stream().map(place -> place.resolve("record/")).toList();
    for (URI record : records) {
      round.checkMirrorsFiles(record);
    }
    if (round.verdict == Verdict.SAME) {
      if (round.lacksNoStore) {
        round.lines.add(
            site
                + " sends its HTML without Cache-Control: no-store. Have its host add that, or Firefox may save a picture of a member's answers");
      }
      round.lines.add("all %d files at %s are as they should be".formatted(expected.size(), site));
    }
    if (!round.lines.equals(reported)) {
      round.lines.forEach(line -> log.accept("page: " + SafeText.spelled(line)));
    }
    reported = round.lines;
    return round.verdict;
  }

  /** Where the pages of the last round look for the record. */
  public List<URI> records() {
    return records;
  }

  private String firstPage() {
    return new String(expected.getOrDefault(FIRST_PAGE, new byte[0]), UTF_8);
  }

  private String edition() {
    Matcher named = EDITION.matcher(firstPage());
    if (!named.find()) {
      throw new IllegalArgumentException("the site's files have no edition");
    }
    return named.group(1);
  }

  private final class Round {
    private boolean hasFirstPage;
    boolean lacksNoStore;
    final List<String> lines = new ArrayList<>();
    Verdict verdict = Verdict.SAME;

    private void found(Verdict what, String line) {
      verdict = what.compareTo(verdict) > 0 ? what : verdict;
      lines.add(line);
    }

    /** Returns where the file came from after any redirects. It stops at the first finding. */
    Set<URI> check(String name, URI address) throws InterruptedException {
      Set<URI> sources = new LinkedHashSet<>();
      for (String encodings : BrowserFetch.ENCODINGS) {
        Fetched got;
        try {
          got = browser.get(name, address, encodings);
          if (!hasFirstPage) {
            hasFirstPage = true;
            expected = new TreeMap<>(expectation.filesLike(got.body()));
          }
          got.requireNotCutFrom(Objects.requireNonNull(expected.get(name)));
        } catch (IOException e) {
          found(Verdict.UNREACHABLE, "cannot check " + address + ": " + e.getMessage());
          break;
        }
        sources.add(got.from());
        lacksNoStore |=
            isPage(name)
                && got.headers().allValues("cache-control").stream()
                    .noneMatch(value -> value.toLowerCase(Locale.ROOT).contains("no-store"));
        if (!passes(name, address, got)) {
          break;
        }
      }
      return sources;
    }

    private boolean passes(String name, URI address, Fetched got) {
      Optional<String> change = isPage(name) ? changeByHeader(got) : Optional.empty();
      // A browser runs an error page too, so only a script or a file of data is harmless then.
      if (got.status() / 100 != 2 && !isPage(name)) {
        found(Verdict.UNREACHABLE, address + " answers with HTTP " + got.status());
      } else if (!Arrays.equals(got.body(), expected.get(name))) {
        found(
            Verdict.DIFFERENT,
            "%s DIFFERS from this release's %s%s.%s"
                .formatted(
                    address,
                    name,
                    got.status() == 200 ? "" : " (HTTP " + got.status() + ")",
                    keep(name, got)));
      } else if (change.isPresent()) {
        found(Verdict.DIFFERENT, address + " DIFFERS: " + change.get() + keep(name, got));
      } else {
        return true;
      }
      return false;
    }

    /** The pages use these files when the authorities are off, so they must fit the record. */
    void checkMirrorsFiles(URI record) throws InterruptedException {
      Optional<HostedCount.Wrong> wrong;
      try (PublicRecord copy = PublicRecord.at(record.toString())) {
        wrong = count.wrongFile(record, copy);
      } catch (IOException e) {
        found(
            Verdict.UNREACHABLE,
            "cannot check " + record.resolve(MirroredResult.NAME) + ": " + e.getMessage());
        return;
      }
      if (wrong.isPresent()) {
        String name = wrong.get().name();
        found(
            Verdict.DIFFERENT,
            "%s DIFFERS from what `quorate audit` finds in %s.%s"
                .formatted(
                    record.resolve(name), record, keep(name.replace('/', '-'), wrong.get().got())));
      }
    }
  }

  /** How a page's headers make a browser show something other than its bytes. */
  private static Optional<String> changeByHeader(Fetched page) {
    if (page.headers().firstValue("refresh").isPresent()) {
      return Optional.of("its Refresh header sends members on.");
    }
    // Browsers follow more redirects than the monitor does, such as one from https to http.
    if (page.status() / 100 == 3 && page.headers().firstValue("location").isPresent()) {
      return Optional.of("its Location header sends members on.");
    }
    // The word counts anywhere, so that nothing hangs on parsing the header as Firefox does.
    String links = String.join(",", page.headers().allValues("link")).replace("\\", "");
    return links.toLowerCase(Locale.ROOT).contains("stylesheet")
        ? Optional.of("its Link header adds a style sheet, which can change any word.")
        : Optional.empty();
  }

  /** The copy's name ends in .txt, so that opening it runs nothing. Returns words for the log. */
  private String keep(String name, Fetched got) {
    String stem = name + "-" + HexFormat.of().formatHex(Sha256.of(got.body()), 0, 8);
    Path copy = folder.resolve(stem + ".txt");
    if (!kept.contains(copy)) {
      if (kept.size() == MAX_KEPT) {
        return "";
      }
      StringBuilder head = new StringBuilder();
      head.append("%s%n%s%n%d%n".formatted(Instant.now(), got.from(), got.status()));
      got.headers().map().forEach((key, values) -> head.append(key + ": " + values + "\n"));
      try {
        PendingFile.replace(copy, got.body());
        PendingFile.replace(folder.resolve(stem + ".headers"), head.toString().getBytes(UTF_8));
      } catch (IOException e) {
        return " It cannot be kept yet: " + e.getMessage();
      }
      kept.add(copy);
    }
    return " Kept as " + copy;
  }

  @Override
  public void close() {
    browser.close();
  }
}
