package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.lab.fixture.PortBlock;
import org.quorate.net.Endpoint;
import org.quorate.net.Entrance;
import org.quorate.net.HttpNetwork;
import org.quorate.net.ListenOptions;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.TcpFilters;
import org.quorate.net.TlsIdentity;

/** HAProxy's recipe tells a node who each caller is, if the node's operator has named it. */
@Timeout(120)
class ProxyProtocolTest {
  private static final String HAPROXYS_SOURCES = "127.0.2.0/24";

  @TempDir Path dir;
  private final PortBlock ports = PortBlock.reserve();
  private final TlsIdentity identity = TlsIdentity.generate();
  private final HttpNetwork node = HttpNetwork.node(identity, 1);
  private Programs programs;

  ProxyProtocolTest() throws IOException {}

  @BeforeEach
  void start() {
    programs = new Programs(dir);
  }

  @AfterEach
  void stop() throws IOException {
    programs.close();
    node.close();
    ports.close();
  }

  private String listen(String filters) {
    String address = ports.nextAddress();
    new TcpFilters(List.of(filters))
        .before(node)
        .listen(
            ListenOptions.open(address, identity, 16),
            request -> Response.text(200, "" + request.caller().source()).now());
    return address;
  }

  private String proxy(String back, String option) throws Exception {
    String front = ports.nextAddress();
    programs.proxy(
        "haproxy", front, back, recipe -> recipe.replace("# default-server send-proxy-v2", option));
    return front;
  }

  /** The sources that the node sees for members at the first two of a crowd's addresses. */
  private List<String> sourcesSeen(String address) {
    try (HttpNetwork crowd = HttpNetwork.client(1)) {
      return List.of(ask(crowd, address), ask(crowd, address));
    }
  }

  private String ask(HttpNetwork crowd, String address) {
    Request request = Request.get("/").through(Entrance.MEMBER);
    Endpoint to = new Endpoint(address, identity.pin());
    return crowd.withOwnConnections().send(to, request, Duration.ofSeconds(30)).join().text();
  }

  @Test
  void behindANamedProxyTheNodeSeesTheSourcesThatItWouldSeeWithout() throws Exception {
    String back = listen(HAPROXYS_SOURCES);
    List<String> direct = sourcesSeen(back);
    assertNotEquals(direct.getFirst(), direct.getLast());
    assertEquals(direct, sourcesSeen(proxy(back, "default-server send-proxy-v2")));
    assertEquals(direct, sourcesSeen(proxy(back, "default-server send-proxy")));
  }

  @Test
  void aHeaderFromAnyoneElseIsNotBelievedAndANamedProxyMustSendOne() throws Exception {
    String unnamed = proxy(listen("127.0.9.1"), "default-server send-proxy-v2");
    assertThrows(CompletionException.class, () -> sourcesSeen(unnamed));
    String silent = proxy(listen(HAPROXYS_SOURCES), "");
    assertThrows(CompletionException.class, () -> sourcesSeen(silent));
  }
}
