package org.quorate.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.quorate.base.Futures;

class SharedPortTest {
  private static final Duration LIMIT = Duration.ofSeconds(20);

  private final TlsIdentity host = TlsIdentity.generate();
  private final TlsIdentity one = TlsIdentity.generate();
  private final TlsIdentity two = TlsIdentity.generate();
  private final TlsIdentity peerOfOne = TlsIdentity.generate();
  private final HttpNetwork network = HttpNetwork.node(host, 1);
  private final HttpNetwork stranger = HttpNetwork.client(1);
  private final Door door = Door.plain(1, network::after);
  private final SharedPort port = new SharedPort(saying("host"), door);
  private final String address =
      "127.0.0.1:" + port.listenOn(network, ListenOptions.open("127.0.0.1:0", host, 1024)).port();
  private final List<SharedPort.Guest> guests =
      List.of(
          port.add(ListenOptions.open(at("1"), one, 16), saying("one")),
          port.add(ListenOptions.open(at("2"), two, 16), saying("two")),
          port.add(
              ListenOptions.peers(at("1p"), one, 16, Set.of(peerOfOne.pin())), saying("peers")));

  @AfterEach
  void close() {
    stranger.close();
    network.close();
    guests.forEach(SharedPort.Guest::close);
  }

  private String at(String label) {
    return address + "/v1/" + label;
  }

  private static Handler saying(String name) {
    return request ->
        Response.text(200, name + request.path() + (request.caller().pin() == null ? "" : " key"))
            .now();
  }

  private static Response get(Network from, String to, TlsIdentity key, String path)
      throws IOException {
    return Futures.awaitIo(from.send(new Endpoint(to, key.pin()), Request.get(path), LIMIT), LIMIT);
  }

  @Test
  void eachLabelShowsItsOwnKeyAndNoOther() throws IOException {
    assertEquals("one/x", get(stranger, at("1"), one, "/x").text());
    assertEquals("two/x", get(stranger, at("2"), two, "/x").text());
    assertEquals("host/x", get(stranger, address, host, "/x").text());
    assertThrows(IOException.class, () -> get(stranger, at("2"), one, "/x"));
    assertThrows(IOException.class, () -> get(stranger, at("1"), host, "/x"));
    assertThrows(IOException.class, () -> get(stranger, at("3"), host, "/x"));
  }

  @Test
  void aConnectionToOneGuestReachesNoOther() throws IOException {
    assertEquals("one/v1/2/x", get(stranger, at("1"), one, "/v1/2/x").text());
  }

  @Test
  void aPeerPortTakesOnlyItsOwnPeers() throws IOException {
    try (Network peer = network.withOwnKey(peerOfOne, 1);
        Network other = network.withOwnKey(two, 1)) {
      assertEquals("peers/x key", get(peer, at("1p"), one, "/x").text());
      assertThrows(IOException.class, () -> get(other, at("1p"), one, "/x"));
      assertThrows(IOException.class, () -> get(stranger, at("1p"), one, "/x"));
    }
  }

  @Test
  void aPathReachesOnlyPublicPortsAndProvesNoKey() throws IOException {
    try (Network peer = network.withOwnKey(peerOfOne, 1)) {
      assertEquals("two/x", get(peer, address, host, "/v1/2/x").text());
      for (String path : List.of("/v1/1p/x", "/v1/3/x", "/v1/1", "/v1/")) {
        assertEquals(404, get(peer, address, host, path).status(), path);
      }
    }
  }

  @Test
  void aWaitAtThePortCountsAtAGuestsOwnDoor() {
    Door own = Door.plain(1, network::after);
    guests.getFirst().update(ListenOptions.open(at("1"), one, 16).behind(own));
    assertEquals(0, own.state().keptWaiting());
    assertTrue(guests.getFirst().options().door() == null, "it keeps a stopped node in memory");
    Door.Turn neverEnds =
        new Door.Turn() {
          @Override
          public void take(Door.Pass pass) {}

          @Override
          public void refuse() {}
        };
    for (int source = 0; source < 200; source++) {
      door.join(Entrance.MEMBER, source, neverEnds);
    }
    assertTrue(own.state().keptWaiting() > 0);
    assertEquals(door.state().keptWaiting(), own.state().keptWaiting());
  }

  @Test
  void aGuestsLimitsAreItsOwnAndCanChange() throws IOException {
    Endpoint to = new Endpoint(at("1"), one.pin());
    Request large = Request.post("/x", new byte[100]);
    assertEquals(413, Futures.awaitIo(stranger.send(to, large, LIMIT), LIMIT).status());
    guests.getFirst().update(ListenOptions.open(at("1"), one, 100));
    assertEquals(200, Futures.awaitIo(stranger.send(to, large, LIMIT), LIMIT).status());
    assertThrows(
        IllegalArgumentException.class,
        () -> guests.getFirst().update(ListenOptions.open(at("1"), two, 100)));
  }
}
