package org.quorate.voter.site;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.IllformedLocaleException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.quorate.protocol.Definition;
import org.quorate.protocol.Manifest;
import org.quorate.reader.Endpoints;
import org.quorate.wire.Endpoint;
import org.quorate.wire.Json;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * The files of one election's pages. Each page pins the election id, and its content security
 * policy lets it reach its own host and the election's nodes and nothing else. No text of the
 * election is written into HTML: the script reads it from the manifest, after checking the id.
 */
public final class Site {

  /** Ten times the English texts. */
  public static final int MAX_TEXTS_BYTES = 128 * 1024;

  private static final Map<String, String> PAGES =
      Map.of("index.html", "vote", "receipt.html", "receipt", "status.html", "status");

  /** What may stand in a policy and in an HTML attribute without quoting. */
  private static final Pattern PLAIN_ADDRESS = Pattern.compile("[A-Za-z0-9.-]+:[0-9]+");

  private static final Pattern PLACEHOLDER = Pattern.compile("\\{[a-z]+}");

  private final Map<String, byte[]> files = new LinkedHashMap<>();

  private Site(Manifest manifest, byte[] texts, String relay, String origins) throws IOException {
    String template =
        new String(resource("page.html"), UTF_8)
            .replace("{{id}}", manifest.idHex())
            .replace("{{relay}}", relay)
            .replace("{{origins}}", origins);
    PAGES.forEach(
        (name, page) -> files.put(name, template.replace("{{page}}", page).getBytes(UTF_8)));
    for (String name : List.of("page.js", "worker.js", "page.css")) {
      files.put(name, resource(name));
    }
    files.put("texts.json", texts);
    files.put("manifest", manifest.encode());
  }

  /**
   * Pages that talk straight to the nodes, which need certificates that browsers trust.
   *
   * @param texts {@link #englishTexts}, or a translation of that file
   */
  public static Site direct(Manifest manifest, byte[] texts) throws IOException {
    checkTexts(texts);
    Set<String> origins = new TreeSet<>();
    for (Endpoint node : nodes(manifest.definition())) {
      if (!PLAIN_ADDRESS.matcher(node.address()).matches()) {
        throw new IllegalArgumentException(
            "pages cannot be limited to the address "
                + node.address()
                + "; give that node a host name in the election file");
      }
      origins.add(" https://" + node.address());
    }
    return new Site(manifest, texts, "", origins.stream().collect(Collectors.joining()));
  }

  /** Pages that reach a node at {@code relay + host:port} on their own host. */
  static Site relayed(Manifest manifest, String relay) throws IOException {
    return new Site(manifest, englishTexts(), relay, "");
  }

  public static byte[] englishTexts() throws IOException {
    return resource("texts.json");
  }

  /** Writes the files into a folder, which must be new or empty. */
  public void writeTo(Path folder) throws IOException {
    Files.createDirectories(folder);
    try (var existing = Files.list(folder)) {
      if (existing.findAny().isPresent()) {
        throw new IOException(folder + " is not empty; choose a new folder");
      }
    }
    for (var file : files.entrySet()) {
      Files.write(folder.resolve(file.getKey()), file.getValue());
    }
  }

  Map<String, byte[]> files() {
    return Map.copyOf(files);
  }

  /** Every server that a page may call. */
  static List<Endpoint> nodes(Definition definition) {
    List<Endpoint> nodes = new ArrayList<>();
    for (int j = 1; j <= definition.authorities().size(); j++) {
      nodes.addAll(Endpoints.servers(definition, j));
      nodes.add(Endpoints.counter(definition, j));
    }
    for (int r = 1; r <= definition.replicas().size(); r++) {
      nodes.addAll(Endpoints.workers(definition, r));
    }
    return nodes;
  }

  /** A translation needs every text, each with the same placeholders as the English. */
  private static void checkTexts(byte[] texts) throws IOException {
    if (texts.length > MAX_TEXTS_BYTES) {
      throw new IllegalArgumentException("the texts are over " + MAX_TEXTS_BYTES + " bytes");
    }
    JsonNode given = parseTexts(texts);
    for (var english : Json.read(englishTexts(), JsonNode.class).properties()) {
      String key = english.getKey();
      JsonNode text = given.path(key);
      if (!text.isString() || text.asString().isBlank()) {
        throw new IllegalArgumentException("the texts lack \"" + key + "\"; add its translation");
      }
      String original = english.getValue().asString();
      if (key.equals("version") && !text.asString().equals(original)) {
        throw new IllegalArgumentException("the texts must have version \"" + original + "\"");
      }
      if (!placeholders(text.asString()).equals(placeholders(original))) {
        throw new IllegalArgumentException(
            "the text \"" + key + "\" must hold just the placeholders " + placeholders(original));
      }
    }
    try {
      var _ = new Locale.Builder().setLanguageTag(given.path("lang").asString());
    } catch (IllformedLocaleException e) {
      throw new IllegalArgumentException("\"lang\" must be a language tag, such as de or pt-BR", e);
    }
  }

  private static JsonNode parseTexts(byte[] texts) {
    try {
      return Json.MAPPER.readTree(texts);
    } catch (JacksonException e) {
      String line = e.getLocation() == null ? "" : " on line " + e.getLocation().getLineNr();
      throw new IllegalArgumentException(
          "the texts have bad JSON"
              + line
              + "; start from a copy of the site's texts.json: "
              + e.getOriginalMessage(),
          e);
    }
  }

  private static Set<String> placeholders(String text) {
    return PLACEHOLDER
        .matcher(text)
        .results()
        .map(found -> found.group())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static byte[] resource(String name) throws IOException {
    try (InputStream in = Site.class.getResourceAsStream(name)) {
      if (in == null) {
        throw new IOException("this build lacks the page file " + name);
      }
      return in.readAllBytes();
    }
  }
}
