package org.quorate.voter.site;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.samskivert.mustache.Template;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.quorate.base.Json;
import org.quorate.base.PendingFile;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.election.BrowserAddress;
import org.quorate.net.Endpoint;
import org.quorate.net.Entrance;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.tlog.Sha256;
import tools.jackson.databind.ObjectWriter;

/**
 * The files of one election's pages. Each page pins the election id, and its content security
 * policy lets it reach its own host and the election's nodes and nothing else. No text of the
 * election is written into HTML: the script reads it from the manifest, after checking the id.
 */
public final class Site {
  private static final Map<String, String> PAGES =
      Map.of("index.html", "vote", "receipt.html", "receipt", "status.html", "status");

  /** What may stand in a policy and in an HTML attribute without quoting. */
  private static final Pattern PLAIN_ADDRESS = Pattern.compile("[A-Za-z0-9.-]+:[0-9]+");

  /** A server at such an address has no second name. */
  private static final Pattern NUMBERED_ADDRESS = Pattern.compile("[0-9.]+:[0-9]+");

  /** The slots that explanations change, and the only values that they can have in a page. */
  private static final Map<String, Pattern> BY_EXPLANATIONS =
      Map.of(
          "edition", Pattern.compile("data-edition=\"([0-9a-f]{1,8})\""),
          "explained", Pattern.compile("data-explained=\"(true|false)\""));

  private final Map<String, byte[]> files = new LinkedHashMap<>();

  /** What fills the pages' template. */
  private final Map<String, String> slots = new HashMap<>();

  /** Each page's kind, by its file's name. */
  private final Map<String, String> kinds;

  private Site(Manifest manifest, List<SiteLanguage> languages, String origins) throws IOException {
    kinds = PAGES;
    for (String name :
        List.of("page.js", "worker.js", "no-store.js", "old-browser.js", "page.css")) {
      files.put(name, resource(name));
    }
    ObjectWriter json = Json.MAPPER.writerWithDefaultPrettyPrinter();
    for (SiteLanguage language : languages) {
      String ending =
          language.equals(languages.getFirst()) ? ".json" : "." + language.tag() + ".json";
      files.put("texts" + ending, json.writeValueAsBytes(language.texts()));
      language
          .explanations()
          .ifPresent(own -> files.put("explanations" + ending, Json.MAPPER.writeValueAsBytes(own)));
    }
    languages.stream()
        .flatMap(language -> language.explanations().stream())
        .flatMap(own -> own.pictures().stream())
        .forEach(picture -> files.put(picture.name(), picture.bytes()));
    files.put("manifest", manifest.encode());
    // Each file's address names the whole set, so that a browser mixes in nothing that it cached.
    CRC32C edition = new CRC32C();
    files.values().forEach(edition::update);
    slots.putAll(languages.getFirst().texts());
    String preload = text("preload.js");
    slots.putAll(
        Map.of(
            "id", manifest.idHex(),
            "edition", Long.toHexString(edition.getValue()),
            "origins", origins,
            "languages", languages.stream().map(SiteLanguage::tag).collect(Collectors.joining(" ")),
            "explained", Boolean.toString(languages.getFirst().explanations().isPresent()),
            "script", preload,
            "scriptHash", policyHash(preload)));
    files.putAll(pages(slots));
  }

  private Site(Site members, Map<String, String> kinds) {
    this.kinds = kinds;
    slots.putAll(members.slots);
    files.putAll(members.files);
    files.keySet().removeAll(members.kinds.keySet());
    files.putAll(pages(slots));
  }

  /** The page with which a second device checks hers, in place of these. It takes no code. */
  public Site checker() throws IOException {
    return new Site(this, Map.of("index.html", "checker"));
  }

  private Map<String, byte[]> pages(Map<String, String> slots) {
    Map<String, byte[]> pages = new HashMap<>();
    Template template = HtmlFile.template(Site.class, "page");
    Map<String, String> own = new HashMap<>(slots);
    for (var page : kinds.entrySet()) {
      own.put("page", page.getValue());
      pages.put(page.getKey(), template.execute(own).getBytes(UTF_8));
    }
    return pages;
  }

  /**
   * Pages that talk straight to the nodes, which need certificates that browsers trust.
   *
   * @param translations of the page's own texts, beside or in place of those that Quorate ships
   * @param explanations for each of the election's languages, or none at all
   */
  public static Site direct(
      Manifest manifest, List<Translation> translations, List<Explanations> explanations)
      throws IOException {
    Set<String> origins = new TreeSet<>();
    for (Endpoint node : nodes(manifest.definition())) {
      String origin = BrowserAddress.origin(node.address());
      if (!PLAIN_ADDRESS.matcher(origin).matches()) {
        throw new IllegalArgumentException(
            "pages cannot be limited to the address "
                + node.address()
                + "; give that node a host name in the election file");
      }
      origins.add(" https://" + origin);
    }
    manifest.definition().authorities().stream()
        .flatMap(authority -> authority.servers().stream())
        .map(BrowserAddress::origin)
        .filter(address -> !NUMBERED_ADDRESS.matcher(address).matches())
        .forEach(address -> origins.add(" https://" + Entrance.CAST_PREFIX + address));
    List<SiteLanguage> languages =
        SiteLanguage.all(manifest.definition(), translations, explanations);
    return new Site(manifest, languages, String.join("", origins));
  }

  public static byte[] englishTexts() throws IOException {
    return resource("texts.json");
  }

  /** Writes the files into a folder, which must be new or empty. */
  public void writeTo(Path folder) throws IOException {
    PendingFile.createFolder(folder);
    try (var existing = Files.list(folder)) {
      if (existing.findAny().isPresent()) {
        throw new IOException(folder + " is not empty; choose a new folder");
      }
    }
    for (var file : files.entrySet()) {
      PendingFile.create(folder.resolve(file.getKey()), file.getValue());
    }
  }

  public Map<String, byte[]> files() {
    return Map.copyOf(files);
  }

  /**
   * The files as they would be beside explanations that the caller does not have. Those change only
   * two attributes of the pages, which are taken from this hosted one.
   */
  public Map<String, byte[]> filesLike(byte[] hostedPage) throws IOException {
    Map<String, String> hosted = new HashMap<>(slots);
    BY_EXPLANATIONS.forEach(
        (slot, attribute) ->
            attribute
                .matcher(new String(hostedPage, UTF_8))
                .results()
                .findFirst()
                .ifPresent(found -> hosted.put(slot, found.group(1))));
    Map<String, byte[]> like = new HashMap<>(files);
    like.putAll(pages(hosted));
    return like;
  }

  /** Every server that a page may call. */
  public static List<Endpoint> nodes(Definition definition) {
    AddressBook book = new AddressBook(definition);
    List<Endpoint> nodes = new ArrayList<>();
    for (int j = 1; j <= definition.authorities().size(); j++) {
      nodes.addAll(book.servers(j));
      nodes.add(Endpoints.counter(definition, j));
    }
    for (int r = 1; r <= definition.replicas().size(); r++) {
      nodes.addAll(book.publicPorts(r));
    }
    return nodes;
  }

  /** How a content security policy names a script that stands in the page. */
  static String policyHash(String script) {
    return "sha256-" + Base64.getEncoder().encodeToString(Sha256.of(script.getBytes(UTF_8)));
  }

  static String text(String name) throws IOException {
    return new String(resource(name), UTF_8);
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
