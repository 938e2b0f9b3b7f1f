package org.quorate.desk;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.quorate.boardclient.lights.LightFeed;
import org.quorate.desk.prepare.OrganiserSteps;

/**
 * Serves the organiser what the steps have written for her, while it is current, and no other file
 * of the folder.
 *
 * @param deadline the one in force, once the codes are out
 */
record PreparedFiles(OrganiserSteps work, Supplier<Optional<Instant>> deadline) {
  static final String PATH = "/prepare/files/";
  private static final Pattern NAME =
      Pattern.compile("(preview|letters|result)/((?:templates/)?\\w[\\w.-]*)");

  /** Each page's own policy narrows this. */
  private static final String POLICY =
      "default-src 'none'; style-src 'unsafe-inline'; script-src 'unsafe-inline'; img-src data:; frame-ancestors 'none'; base-uri 'none'; form-action 'none'";

  /** The members whom mail did not reach. These hold no code. */
  private static final List<String> FAILURES =
      List.of("codes-failed.csv", "codes-reminders-failed.csv");

  List<Map<String, String>> failures() {
    return FAILURES.stream()
        .filter(name -> Files.exists(work.folder.codes.resolveSibling(name)))
        .map(name -> Map.of("label", name, "link", PATH + name))
        .toList();
  }

  private Path place(String kind) {
    return switch (kind) {
      case "preview" -> work.folder.preview;
      case "letters" -> work.folder.letters;
      default -> work.folder.site.resolve("result");
    };
  }

  private boolean isCurrent(String kind) throws IOException {
    return switch (kind) {
      case "preview" -> work.hasCurrentPreview(deadline.get());
      case "letters" -> work.hasCurrentLetters(deadline.get().orElse(Instant.MAX));
      default -> true;
    };
  }

  /** The files of one kind, as links. */
  List<Map<String, String>> links(String kind) throws IOException {
    try (Stream<Path> files =
        Files.isDirectory(place(kind)) && isCurrent(kind)
            ? Files.list(place(kind))
            : Stream.empty()) {
      return files
          .map(file -> String.valueOf(file.getFileName()))
          .sorted()
          .map(name -> Map.of("label", name, "link", PATH + kind + "/" + name))
          .toList();
    }
  }

  /** Returns false if there is no such file. */
  boolean send(PageCall call, String name) throws IOException {
    if (call.isHead() || !call.route().startsWith("GET ")) {
      return false;
    }
    if (name.equals("site.zip") && work.folder.codesAreOut()) {
      sendSite(call);
      return true;
    }
    Matcher parts = NAME.matcher(name);
    Path file =
        parts.matches() && isCurrent(parts.group(1))
            ? place(parts.group(1)).resolve(parts.group(2))
            : null;
    if (name.equals("election.toml") || FAILURES.contains(name)) {
      file = work.folder.electionFile.resolveSibling(name);
    }
    if (file == null || !Files.isRegularFile(file)) {
      return false;
    }
    String type =
        name.endsWith(".html") ? "text/html" : name.endsWith(".csv") ? "text/csv" : "text/plain";
    OutputStream out = call.stream(type + "; charset=utf-8", POLICY);
    transfer(file, out);
    out.flush();
    if (name.startsWith("letters/")) {
      work.noteLettersOpened(parts.group(2));
    }
    return true;
  }

  private static void transfer(Path file, OutputStream out) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      in.transferTo(out);
    }
  }

  private void sendSite(PageCall call) throws IOException {
    List<Path> files = lastingFiles(work.folder.site);
    // After a failure the archive is left unfinished, so that it cannot pass for a whole one.
    ZipOutputStream zip = new ZipOutputStream(call.stream("application/zip", POLICY));
    zip.setLevel(Deflater.NO_COMPRESSION);
    for (Path file : files) {
      zip.putNextEntry(new ZipEntry(work.folder.site.relativize(file).toString()));
      transfer(file, zip);
    }
    zip.close();
  }

  /** The lights change while it reads, and would be out of date wherever the archive goes. */
  private static List<Path> lastingFiles(Path site) throws IOException {
    List<Path> files = new ArrayList<>();
    try (Stream<Path> top = Files.list(site)) {
      for (Path entry : top.filter(each -> !LightFeed.isPassing(each)).toList()) {
        try (Stream<Path> all = Files.walk(entry)) {
          all.filter(Files::isRegularFile).forEach(files::add);
        }
      }
    }
    return files;
  }
}
