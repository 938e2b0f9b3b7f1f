package org.quorate.desk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.samskivert.mustache.Escapers;
import com.samskivert.mustache.Mustache;
import com.samskivert.mustache.Template;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.StringReader;
import java.net.InetAddress;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Json;
import org.quorate.base.Require;
import org.quorate.group.Entropy;
import org.quorate.registrar.DeskRefusal;

/** One request for a page, and its answer. */
final class PageCall {
  static final int MAX_FORM_BYTES = 64 << 10;
  private static final int MAX_FIELD_CHARS = 4000;

  private static final Map<String, Template> TEMPLATES = new ConcurrentHashMap<>();
  private static final String LANGUAGE_COOKIE = "language";

  /** The fields that pages fill in themselves, and the one that none may show. */
  private static final Pattern NOT_TYPING =
      Pattern.compile(
          "token|once|typed|typist|seen|action|add|proposal|shown\\w*|lang|news|password");

  /** The start of an address that is one vote's, at a desk of many. The rest are the desk's own. */
  private static final String OF_A_VOTE =
      "/(?!(?:votes|organisations|staff|sign-out|desk\\.css)\\b)";

  /** Users' text cannot hold this, since its quotes are escaped. */
  private static final Pattern LINK =
      Pattern.compile("((?:href|action|src)=\")(?=" + OF_A_VOTE + ")");

  final DeskWords words;

  /**
   * Where its vote's pages are, at a desk of many, and otherwise empty. Pages do not know of it: it
   * is taken off {@link #path}, and put before their links and redirects.
   */
  final String base;

  /** What the page's template is filled from. */
  final Map<String, Object> model = new HashMap<>();

  private final HttpExchange exchange;
  private final boolean isSecure;
  private final Map<String, String> fields;
  private Map<String, Path> files = Map.of();
  private Consumer<PageAnswer> told = _ -> {};
  private boolean isUnsaved;

  /** {@code isSecure} is whether the browser uses TLS, which a proxy may end. */
  PageCall(
      HttpExchange exchange, boolean isSecure, Map<String, String> fields, WebFront.Pages pages) {
    base = pages.baseOf(exchange.getRequestURI().getRawPath());
    this.isSecure = isSecure;
    this.exchange = exchange;
    this.fields = fields;
    words =
        DeskWords.in(
            Stream.concat(
                Stream.of(field("lang"), cookie(LANGUAGE_COOKIE)),
                Arrays.stream(header("Accept-Language").split(",", 10))
                    .map(range -> range.replaceFirst("[-;].*", "").strip())));
    if (!field("lang").isEmpty()) {
      setCookie(LANGUAGE_COOKIE, words.language().toLanguageTag());
    }
    model.put("t", words.all());
    model.put(RepeatedPosts.FIELD, randomName());
    String query = Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), "");
    boolean loadsAgain =
        !isPost() && path().matches("/[a-z]+(/[a-z]+)?|/") && !path().equals(Portal.RETURN_PATH);
    linkLanguagesTo(loadsAgain ? path() : "/", loadsAgain ? query : "");
    model.put("lang", words.language().toLanguageTag());
    model.put("election", pages.election().map(words::title).orElse("Quorate"));
    model.put(
        "languages",
        DeskWords.LANGUAGES.stream()
            .map(one -> Map.of("tag", one.language().toLanguageTag(), "label", one.get("language")))
            .toList());
  }

  void linkLanguagesTo(String path, String query) {
    model.put("path", path);
    model.put("query", ("&" + query).replaceAll("&(lang|news)=[^&]*|&$", ""));
  }

  static String randomName() {
    return HexFormat.of().formatHex(Entropy.bytes(16));
  }

  /** Reads a query or a form. Anything malformed or too long is an IllegalArgumentException. */
  static Map<String, String> parse(String form) {
    Require.that(form.length() <= MAX_FORM_BYTES, "the form is over 64 KiB.");
    Map<String, String> fields = new LinkedHashMap<>();
    for (String pair : form.split("&", -1)) {
      String[] parts = pair.split("=", 2);
      String value = parts.length < 2 ? "" : URLDecoder.decode(parts[1], UTF_8);
      Require.that(value.length() <= MAX_FIELD_CHARS, "a field has over 4,000 characters.");
      fields.putIfAbsent(parts[0], tidy(value));
    }
    return fields;
  }

  static String tidy(String typed) {
    return typed.replace("\r\n", "\n").strip();
  }

  static boolean hasFiles(HttpExchange exchange) {
    return String.valueOf(exchange.getRequestHeaders().getFirst("Content-Type"))
        .startsWith("multipart/form-data");
  }

  /** Until this is called, a form with files has no fields. Returns null for any other request. */
  @Nullable PostedFiles readFiles(Path uploads, int mostMebibytes) throws IOException {
    if (!hasFiles(exchange)) {
      return null;
    }
    PostedFiles form =
        PostedFiles.read(exchange.getRequestBody(), header("Content-Type"), uploads, mostMebibytes);
    fields.putAll(form.fields());
    files = form.files();
    return form;
  }

  Map<String, Path> files() {
    return files;
  }

  Map<String, String> fields() {
    return Collections.unmodifiableMap(fields);
  }

  void addFields(Map<String, String> more) {
    fields.putAll(more);
  }

  /** The same for two requests with the same path, fields and files. */
  String fingerprint() throws IOException {
    Map<String, String> contents = new TreeMap<>();
    for (var file : files.entrySet()) {
      try (InputStream in = Files.newInputStream(file.getValue())) {
        contents.put(file.getKey(), DigestUtils.sha256Hex(in));
      }
    }
    return DigestUtils.sha256Hex(
        Json.MAPPER.writeValueAsBytes(List.of(base + path(), new TreeMap<>(fields), contents)));
  }

  boolean isPost() {
    return exchange.getRequestMethod().equals("POST");
  }

  String path() {
    return exchange.getRequestURI().getRawPath().substring(base.length());
  }

  boolean isHead() {
    return exchange.getRequestMethod().equals("HEAD");
  }

  /** As in {@code GET /member}, which it is for HEAD too. */
  String route() {
    return (isHead() ? "GET" : exchange.getRequestMethod()) + " " + path();
  }

  /** Empty if there is none. */
  String field(String name) {
    return fields.getOrDefault(name, "");
  }

  InetAddress from() {
    return exchange.getRemoteAddress().getAddress();
  }

  private String header(String name) {
    return Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst(name), "");
  }

  /** Cookies do not tell ports apart, and two desks may share a host. */
  private String cookieName(String name) {
    return (isSecure ? "__Host-" : "")
        + "quorate-"
        + exchange.getLocalAddress().getPort()
        + "-"
        + name;
  }

  String cookie(String name) {
    String start = cookieName(name) + "=";
    return Arrays.stream(header("Cookie").split(";", -1))
        .map(String::strip)
        .filter(pair -> pair.startsWith(start))
        .map(pair -> pair.substring(start.length()))
        .findFirst()
        .orElse("");
  }

  /** Has the browser go on from the next page. A form's policy would block a site's redirects. */
  void leadOnTo(String link) {
    exchange.getResponseHeaders().set("Refresh", "0; url=" + link);
  }

  void setCookie(String name, String value) {
    addCookie(name, value, "Strict");
  }

  /** The browser sends this one also when another site sends her back here. */
  void setCookieForReturn(String name, String value) {
    addCookie(name, value, "Lax");
  }

  private void addCookie(String name, String value, String sameSite) {
    exchange
        .getResponseHeaders()
        .add(
            "Set-Cookie",
            "%s=%s; Path=/; HttpOnly; SameSite=%s%s"
                .formatted(cookieName(name), value, sameSite, isSecure ? "; Secure" : ""));
  }

  void show(String page) throws IOException {
    show(200, page);
  }

  /** {@code page} names its template, and the words of its heading. */
  void show(int status, String page) throws IOException {
    model.putIfAbsent("heading", words.get(page));
    String content = render(page);
    model.put("content", content);
    boolean wasRefused = isPost() && status >= 400 && model.containsKey("staff");
    List<String> unsaved = isUnsaved || wasRefused ? typingMissingFrom(content) : List.of();
    model.put("unsaved", unsaved);
    model.put("hasUnsaved", !unsaved.isEmpty());
    answer(
        PageAnswer.of(
            exchange, status, "text/html", LINK.matcher(render("frame")).replaceAll("$1" + base)));
  }

  /** Says that the fields were not saved, as a refusal does. */
  void markUnsaved() {
    isUnsaved = true;
    model.put("problem", words.get("not_saved_yet"));
  }

  /** A form that has changed meanwhile cannot take her typing back, so the page lists it. */
  private List<String> typingMissingFrom(String content) {
    Set<String> shown =
        Pattern.compile("[<>\"]")
            .splitAsStream(content)
            .map(PageCall::tidy)
            .collect(Collectors.toSet());
    return fields.entrySet().stream()
        .filter(field -> !NOT_TYPING.matcher(field.getKey()).matches())
        .map(Map.Entry::getValue)
        .filter(text -> !text.matches("|on|true") && !shown.contains(Escapers.HTML.escape(text)))
        .toList();
  }

  void answer(PageAnswer whole) {
    told.accept(whole);
    whole.send(exchange);
  }

  /** Tells of its page or redirect before the browser can have it. */
  void beforeAnswering(Consumer<PageAnswer> listener) {
    told = listener;
  }

  private String render(String template) {
    return TEMPLATES
        .computeIfAbsent(
            template,
            name ->
                Mustache.compiler()
                    .emptyStringIsFalse(true)
                    .withLoader(part -> new StringReader(DeskWords.resource(part + ".html")))
                    .compile(DeskWords.resource(name + ".html")))
        .execute(model);
  }

  /** Puts a failure above the page that is shown next, and returns that page's status. */
  int explain(Exception failure) {
    model.put(
        "problem",
        failure instanceof DeskRefusal known ? words.get(known.reason) : words.get("not_finished"));
    model.put("detail", Objects.requireNonNullElse(failure.getMessage(), ""));
    return failure instanceof IOException ? 503 : 409;
  }

  /** Answers with a file, under this content security policy. */
  OutputStream stream(String type, String policy) throws IOException {
    exchange.getResponseHeaders().set("Content-Type", type);
    exchange.getResponseHeaders().set("Content-Security-Policy", policy);
    exchange.sendResponseHeaders(200, 0);
    return exchange.getResponseBody();
  }

  /** Answers with a file for the browser to save. */
  OutputStream download(String name) throws IOException {
    exchange.getResponseHeaders().set("Content-Disposition", "attachment; filename=" + name);
    return stream("application/octet-stream", "default-src 'none'; sandbox");
  }

  void send(String type, String text) {
    answer(PageAnswer.of(exchange, 200, type, text));
  }

  /** Lets the page run the desk's own script files, which may fetch its pages. */
  void allowOwnScript() {
    String policy = exchange.getResponseHeaders().getFirst("Content-Security-Policy");
    exchange
        .getResponseHeaders()
        .set("Content-Security-Policy", policy + "; script-src 'self'; connect-src 'self'");
  }

  void redirect(String path) throws IOException {
    exchange
        .getResponseHeaders()
        .set("Location", path.replaceFirst("^(?=" + OF_A_VOTE + ")", base));
    answer(PageAnswer.of(exchange, 303, "text/plain", ""));
  }

  static String encoded(String text) {
    return URLEncoder.encode(text, UTF_8);
  }
}
