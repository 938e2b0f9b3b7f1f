package org.quorate.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class SlowClientTest {
  @Test
  void connectionsThatNeverFinishARequestAreEndedWhileOthersAreServed() throws Exception {
    TlsIdentity identity = TlsIdentity.generate();
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, new TrustManager[] {Tls.trusting(identity.pin()::equals)}, null);
    try (Network network = HttpNetwork.node(identity, 1)) {
      int port =
          network
              .listen(
                  ListenOptions.open("127.0.0.1:0", identity, 1000),
                  _ -> Response.text(200, "served").now())
              .port();
      List<Socket> inHeaders = new ArrayList<>();
      List<Socket> inBody = new ArrayList<>();
      for (int i = 0; i < 30; i++) {
        inHeaders.add(send(tls, port, "POST / HTTP/1.1\r\nHost: a\r\nContent-Le"));
        inBody.add(send(tls, port, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 900\r\n\r\nfew"));
      }
      Endpoint server = new Endpoint("127.0.0.1:" + port, identity.pin());
      assertEquals(
          "served", network.send(server, Request.get("/"), Duration.ofSeconds(60)).join().text());
      for (Socket socket : inHeaders) {
        try (socket) {
          String line = firstLine(socket);
          assertTrue(line.isEmpty() || line.contains(" 400 "), line);
        }
      }
      for (Socket socket : inBody) {
        try (socket) {
          assertEquals("HTTP/1.1 408 Request Timeout", firstLine(socket));
        }
      }
    }
  }

  private static Socket send(SSLContext tls, int port, String text) throws IOException {
    Socket socket = tls.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port);
    socket.getOutputStream().write(text.getBytes(US_ASCII));
    return socket;
  }

  private static String firstLine(Socket socket) throws IOException {
    String line =
        new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII)).readLine();
    return line == null ? "" : line;
  }
}
