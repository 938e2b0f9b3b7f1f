package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Uses the desk as a browser does: it keeps cookies, follows redirects and sends hidden fields. */
final class DeskVisitor {
  private static final Pattern FIELD =
      Pattern.compile("<input (?!type=\"checkbox)[^>]*name=\"(\\w+)\" value=\"([^\"]*)\"");
  private static final HttpClient PLAIN =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** The fields of all the forms on the last page. */
  final Map<String, String> fields = new HashMap<>();

  HttpClient client = PLAIN;
  String origin;
  String page = "";
  int status;
  URI at;
  private HttpRequest.Builder lastPost = HttpRequest.newBuilder();
  private final URI desk;
  private final Map<String, String> cookies = new HashMap<>();

  DeskVisitor(URI desk) {
    this.desk = desk;
    at = desk;
    origin = desk.getScheme() + "://" + desk.getAuthority();
  }

  DeskVisitor signIn(String name, String password) throws IOException, InterruptedException {
    post("/sign-in", "name", name, "password", password);
    return this;
  }

  String get(String path) throws IOException, InterruptedException {
    return send(HttpRequest.newBuilder(desk.resolve(path)));
  }

  /** Takes what is typed as names and values in turn. */
  String post(String path, String... typed) throws IOException, InterruptedException {
    type(typed);
    String form =
        fields.entrySet().stream()
            .map(field -> field.getKey() + "=" + URLEncoder.encode(field.getValue(), UTF_8))
            .collect(Collectors.joining("&"));
    return send(
        HttpRequest.newBuilder(desk.resolve(path))
            .header("Origin", origin)
            .header("Content-Type", "application/x-www-form-urlencoded")
            .POST(HttpRequest.BodyPublishers.ofString(form)));
  }

  private void type(String... typed) {
    for (int i = 0; i < typed.length; i += 2) {
      fields.put(typed[i], typed[i + 1]);
    }
  }

  String upload(String path, String action, String file, String... typed)
      throws IOException, InterruptedException {
    type(typed);
    fields.put("action", action);
    String part = "--edge\r\nContent-Disposition: form-data; name=%s\r\n\r\n%s\r\n";
    String form =
        fields.entrySet().stream()
                .map(field -> part.formatted(field.getKey(), field.getValue()))
                .collect(Collectors.joining())
            + part.formatted("file; filename=a", file)
            + "--edge--";
    return send(
        HttpRequest.newBuilder(desk.resolve(path))
            .header("Content-Type", "multipart/form-data; boundary=edge")
            .POST(HttpRequest.BodyPublishers.ofString(form)));
  }

  /** As a double click or a reload does. */
  String postAgain() throws IOException, InterruptedException {
    return send(lastPost);
  }

  private String send(HttpRequest.Builder request) throws IOException, InterruptedException {
    if (request.build().method().equals("POST")) {
      lastPost = request.copy();
    }
    HttpResponse<String> answer =
        client.send(
            request.header("Cookie", String.join("; ", cookies.values())).build(),
            HttpResponse.BodyHandlers.ofString());
    for (String cookie : answer.headers().allValues("Set-Cookie")) {
      cookies.put(
          cookie.substring(0, cookie.indexOf('=')), cookie.substring(0, cookie.indexOf(';')));
    }
    status = answer.statusCode();
    if (status / 100 == 3) {
      URI next = answer.uri().resolve(answer.headers().firstValue("Location").orElseThrow());
      // It goes to no other host, and says where it was sent instead.
      return desk.getHost().equals(next.getHost()) ? get(next.toString()) : next.toString();
    }
    Optional<String> onward = answer.headers().firstValue("Refresh");
    if (onward.isPresent()) {
      return onward.get().substring("0; url=".length());
    }
    at = answer.uri();
    page = answer.body().replace("&#x3D;", "=");
    fields.clear();
    FIELD.matcher(page).results().forEach(field -> fields.put(field.group(1), field.group(2)));
    return page;
  }
}
