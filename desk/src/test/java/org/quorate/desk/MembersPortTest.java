package org.quorate.desk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.registrar.OpenRoll.assertHolds;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.testing.Eventually;

/** The members' port, behind a proxy that ends TLS. */
@Timeout(120)
class MembersPortTest {
  private static final URI PUBLIC = URI.create("https://Help.example.org:443/");
  private static final String HOST = "Host: help.example.org";

  @TempDir Path dir;
  private OfficeDesk at;
  private MockProvider provider;
  private URI port;

  @BeforeEach
  void open() throws Exception {
    at = new OfficeDesk(dir, 6, 1);
    provider = new MockProvider();
    Path secret = Files.writeString(dir.resolve("client.secret"), "secret");
    var client = new Portal.Client(provider.issuer, "desk", secret, "sub", "");
    port = at.openToMembers(PUBLIC, new Portal(client, PUBLIC, _ -> {}));
  }

  @AfterEach
  void close() throws IOException {
    provider.close();
    at.close();
  }

  /** Returns the whole answer. */
  private String send(String request, String form, String... headers) throws IOException {
    try (Socket socket = new Socket(port.getHost(), port.getPort())) {
      socket.setSoTimeout(60_000);
      String text =
          "%s HTTP/1.0\r\n%s\r\nContent-Length: %d\r\n\r\n%s"
              .formatted(request, String.join("\r\n", headers), form.length(), form);
      socket.getOutputStream().write(text.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static String header(String name, String answer) {
    return answer.replaceFirst("(?is).*?\r\n" + name + ": ([^\r]*).*", "$1");
  }

  /** B2046. */
  @Test
  void itTakesItsOwnFormsWhicheverNameTheProxyPassesOn() throws IOException {
    for (String host : List.of(HOST, HOST + ":443", "Host: " + port.getAuthority())) {
      assertHolds(" 200 ", send("POST /", "who=x", host, "Origin: https://help.example.org"));
      for (String other :
          List.of("http://help.example.org", "https://help.example.org:8443", "null")) {
        assertHolds(" 403 ", send("POST /", "who=x", host, "Origin: " + other));
      }
    }
    assertHolds(" 421 ", send("GET /", "", "Host: elsewhere.example"));
    String cookie = header("Set-Cookie", send("GET /portal", "", HOST));
    assertHolds("__Host-", cookie);
    assertHolds("; Secure", cookie);
  }

  @Test
  void anUptimeCheckSeesItUp() throws IOException {
    String answer = send("HEAD /", "", HOST);
    assertHolds(" 200 ", answer);
    assertEquals("", answer.split("\r\n\r\n", 2)[1]);
  }

  private static String wayBack(String redirect) {
    Map<String, String> asked =
        PageCall.parse(URI.create(header("Location", redirect)).getRawQuery());
    return "GET /portal/back?state=" + asked.get("state") + "&code=" + asked.get("nonce");
  }

  /** B2047. */
  @Test
  void eachOfTwoTabsCanSignInAndNoOtherBrowser() throws IOException {
    String first = send("GET /portal", "", HOST);
    String second = send("GET /portal", "", HOST, "Cookie: " + header("Set-Cookie", first));
    for (String tab : List.of(first, second)) {
      assertHolds(
          "Member 1", send(wayBack(tab), "", HOST, "Cookie: " + header("Set-Cookie", second)));
    }
    String others = header("Set-Cookie", send("GET /portal", "", HOST));
    String refusal = send(wayBack(first), "", HOST, "Cookie: " + others);
    assertHolds(" 403 ", refusal);
    assertHolds("href=\"/portal\"", refusal);
  }

  @Test
  void anAddressMayBePastedWithAnyUnseenMarks() throws Exception {
    List<String> pasted =
        List.of(
            "\u202am1@example.org\u202c",
            "\u200b m2@example.org\u00a0",
            "\ufeffM3@example.org\ufe0f",
            "\u2066Member 4 <m4@exam\u00adple.org>\u2069\u3000",
            "\u200eM5\u200f");
    for (String who : pasted) {
      assertHolds(" 200 ", send("POST /", "who=" + PageCall.encoded(who), HOST));
    }
    Eventually.sees(
        "a link for each", () -> List.copyOf(at.relay.taken), all -> all.size() == pasted.size());
  }
}
