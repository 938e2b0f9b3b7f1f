package org.quorate.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Requests that the project's own clients never make. */
@Timeout(120)
class HttpRulesTest {
  private static final Duration PATIENT = Duration.ofSeconds(60);

  @TempDir Path folder;
  private final TlsIdentity identity = TlsIdentity.generate();
  private final Network network = HttpNetwork.node(identity, 1);
  private final AtomicInteger told = new AtomicInteger();
  private final Routes routes =
      new Routes()
          .get("/roll", _ -> Response.ofFile(folder.resolve("roll")).now())
          .get("/echo/", request -> Response.text(200, request.path()).now())
          .post("/told", _ -> Response.text(200, "" + told.incrementAndGet()).now());
  private final Endpoint to =
      new Endpoint(
          "127.0.0.1:"
              + network.listen(ListenOptions.open("127.0.0.1:0", identity, 10), routes).port(),
          identity.pin());

  @AfterEach
  void close() {
    network.close();
  }

  private String answer(String head) throws Exception {
    try (Socket socket = RawHttp2.connect(to, "http/1.1")) {
      socket.getOutputStream().write((head + "\r\nConnection: close\r\n\r\n").getBytes(US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    }
  }

  private void assertStatus(int status, String head) throws Exception {
    String answer = answer(head);
    assertTrue(answer.startsWith("HTTP/1.1 " + status), answer);
  }

  @Test
  void headGivesTheLengthThatGetWouldAndNoBody() throws Exception {
    Files.write(folder.resolve("roll"), new byte[70_000]);
    for (var wanted : Map.of("/roll", 70_000, "/echo/a", 7).entrySet()) {
      String answer = answer("HEAD " + wanted.getKey() + " HTTP/1.1\r\nHost: a");
      assertTrue(answer.contains("content-length: " + wanted.getValue() + "\r\n"), answer);
      assertTrue(answer.endsWith("\r\n\r\n"), answer);
    }
  }

  @Test
  void aTargetMayBeAbsolute() throws Exception {
    String answer = answer("GET https://a:1/echo/b?c HTTP/1.1\r\nHost: a:1");
    assertTrue(answer.endsWith("\r\n\r\n/echo/b"), answer);
  }

  @Test
  void http11NeedsOneHost() throws Exception {
    assertStatus(400, "GET /echo/ HTTP/1.1");
    assertStatus(400, "GET /echo/ HTTP/1.1\r\nHost: a\r\nHost: b");
    assertStatus(200, "GET /echo/ HTTP/1.0");
  }

  @Test
  void aPathHasALongestLength() throws Exception {
    assertStatus(200, "GET /echo/" + "a".repeat(506) + " HTTP/1.0");
    assertStatus(414, "GET /echo/" + "a".repeat(507) + " HTTP/1.0");
    String toHead = answer("HEAD /echo/" + "a".repeat(507) + " HTTP/1.0");
    assertTrue(toHead.startsWith("HTTP/1.1 414") && toHead.endsWith("\r\n\r\n"), toHead);
  }

  @Test
  void aMethodIsNoPartOfThePath() {
    Request odd = new Request("GET /echo/", "/", new byte[0], Map.of(), Caller.NONE);
    assertEquals(404, network.send(to, odd, PATIENT).join().status());
  }

  /** Such messages would keep an idle connection first in line, and so all others from closing. */
  @Test
  void aStrangerWithAKeyOfItsOwnCannotSendOneWayMessages() throws Exception {
    try (Network stranger = HttpNetwork.node(TlsIdentity.generate(), 1)) {
      Request post = Request.post("/told", new byte[1]);
      stranger.tell(to, post);
      assertEquals("1", stranger.send(to, post, PATIENT).join().text());
    }
  }
}
