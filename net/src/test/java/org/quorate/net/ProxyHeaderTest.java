package org.quorate.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ProxyHeaderTest {
  private static final String V2 = "0d0a0d0a000d0a515549540a";
  private static final byte[] REST = HexFormat.of().parseHex("16030100" + "ab".repeat(40));
  private static final byte[] TEXT =
      "PROXY TCP4 192.0.2.7 192.0.2.1 5000 443\r\n".getBytes(US_ASCII);
  private static final byte[] BINARY =
      hex(V2 + "21110013c0000207c0000201138801bb" + "04000400000000");
  private static final byte[] SIX =
      hex(V2 + "21210024" + "20010db8000100020000000000000003".repeat(2) + "138801bb");
  private static final byte[] OWN_CHECK = hex(V2 + "20000000");

  private record Outcome(List<InetAddress> callers, boolean open, ByteArrayOutputStream passedOn) {}

  private static byte[] hex(String digits) {
    return HexFormat.of().parseHex(digits);
  }

  private static Outcome read(byte[] header, int piece) {
    List<InetAddress> callers = new ArrayList<>();
    EmbeddedChannel channel = new EmbeddedChannel();
    ProxyHeader.expect(channel.pipeline(), callers::add);
    byte[] all = Arrays.copyOf(header, header.length + REST.length);
    System.arraycopy(REST, 0, all, header.length, REST.length);
    for (int at = 0; at < all.length && channel.isOpen(); at += piece) {
      channel.writeInbound(Unpooled.copiedBuffer(all, at, Math.min(piece, all.length - at)));
    }
    Outcome outcome = new Outcome(callers, channel.isOpen(), new ByteArrayOutputStream());
    for (ByteBuf bytes; (bytes = channel.readInbound()) != null; bytes.release()) {
      while (bytes.isReadable()) {
        outcome.passedOn.write(bytes.readByte());
      }
    }
    channel.finishAndReleaseAll();
    return outcome;
  }

  private static void assertNames(byte[] header, String... caller) {
    for (int piece : new int[] {1, 7, 1_000}) {
      Outcome outcome = read(header, piece);
      assertEquals(Arrays.stream(caller).map(InetAddress::ofLiteral).toList(), outcome.callers);
      assertArrayEquals(REST, outcome.passedOn.toByteArray());
    }
  }

  @Test
  void eitherVersionNamesTheCallerHoweverItIsCutUpAndTheRestPassesWhole() {
    assertNames(TEXT, "192.0.2.7");
    assertNames(BINARY, "192.0.2.7");
    assertNames(SIX, "2001:db8:1:2::3");
    assertNames(OWN_CHECK);
  }

  @Test
  void aConnectionWithNoHeaderOrALongOneIsCut() {
    for (byte[] start : List.of(new byte[200], hex(V2 + "2111ffff" + "00".repeat(900)))) {
      Outcome outcome = read(start, 50);
      assertFalse(outcome.open);
      assertEquals(0, outcome.passedOn.size());
    }
  }

  @Test
  void spoiledHeadersThrowNothingAndNameOneCallerAtMost() {
    Random random = new Random(1);
    List<byte[]> samples = List.of(TEXT, BINARY, SIX, OWN_CHECK);
    int cut = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] sample = samples.get(i % samples.size());
      byte[] header = Arrays.copyOf(sample, sample.length + random.nextInt(-3, 4));
      for (int changes = random.nextInt(4); changes > 0; changes--) {
        header[random.nextInt(header.length)] =
            (byte) random.nextInt(random.nextBoolean() ? 40 : 256);
      }
      Outcome outcome = read(header, 1 + random.nextInt(100));
      assertTrue(outcome.callers.size() <= 1, HexFormat.of().formatHex(header));
      cut += outcome.open ? 0 : 1;
    }
    assertTrue(cut > 1_000, "" + cut);
  }

  @Test
  void onlyTheNamedNetworksAreFilters() {
    TcpFilters filters = new TcpFilters(List.of("10.0.0.0/24", "192.0.2.7", "2001:db8::/32"));
    for (String named : List.of("10.0.0.255", "192.0.2.7", "2001:db8:9::1")) {
      assertTrue(filters.has(new InetSocketAddress(InetAddress.ofLiteral(named), 1)), named);
    }
    for (String other : List.of("10.0.1.0", "192.0.2.6", "2001:db9::1", "::1", "a00::1")) {
      assertFalse(filters.has(new InetSocketAddress(InetAddress.ofLiteral(other), 1)), other);
    }
    for (String bad :
        List.of("", "proxy.example", "10.0.0.0/33", "10.0.0.0/0", "10.0.0.0/", "/8")) {
      assertThrows(IllegalArgumentException.class, () -> new TcpFilters(List.of(bad)), bad);
    }
  }

  @Test
  void anIpv6SourceIsItsFirst48Bits() {
    assertEquals(source("2001:db8:1:2::3"), source("2001:db8:1:ffff::9"));
    assertNotEquals(source("2001:db8:1::"), source("2001:db8:2::"));
    assertNotEquals(source("192.0.2.7"), source("192.0.2.8"));
    assertNotEquals(source("192.0.2.7"), source("0:c000:207::"));
  }

  private static long source(String address) {
    return SourceNetwork.of(InetAddress.ofLiteral(address));
  }
}
