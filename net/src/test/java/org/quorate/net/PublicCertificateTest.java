package org.quorate.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PublicCertificateTest {
  private static final Instant EXPIRES = Instant.parse("2031-03-01T00:00:00Z");
  private static final Instant NOW = EXPIRES.minus(Duration.ofDays(1));

  @TempDir Path folder;

  @Test
  void browsersAcceptItOnlyWithinItsDatesAndForItsNames() throws Exception {
    PublicCertificate wild = TestCertificate.write(folder, "EC", "*.example.org", EXPIRES).load();
    assertEquals(Health.READY, wild.health("Vote.example.org:443", NOW));
    for (String other : List.of("example.org:443", "a.b.example.org:443", "10.0.0.1:443")) {
      assertTrue(wild.health(other, NOW).cause().contains("is for [*.example.org]"));
    }
    assertTrue(wild.health("a.example.org:1", EXPIRES.plusSeconds(1)).cause().contains("expired"));
    assertTrue(wild.health("a.example.org:1", Instant.EPOCH).cause().contains("not valid before"));
    assertEquals(
        Health.READY,
        TestCertificate.write(folder, "RSA", "10.0.0.1", EXPIRES).load().health("10.0.0.1:1", NOW));
  }

  @Test
  void aKeyThatIsNotTheCertificatesIsRefused() throws Exception {
    TestCertificate own = TestCertificate.write(folder.resolve("own"), "EC", "a.org", EXPIRES);
    for (String algorithm : List.of("EC", "RSA")) {
      Path key = TestCertificate.write(folder, algorithm, "a.org", EXPIRES).key();
      assertTrue(refusal(own.chain(), key).contains("the chain's first certificate"));
    }
    assertTrue(refusal(own.chain(), own.chain()).contains("no unencrypted private key"));
    assertTrue(refusal(own.key(), own.chain()).contains("cannot load"));
  }

  @Test
  void oneFileMayHoldTheKeyAndTheChainInEitherOrder() throws Exception {
    TestCertificate own = TestCertificate.write(folder, "EC", "a.org", EXPIRES);
    String key = Files.readString(own.key());
    String chain = Files.readString(own.chain());
    for (String text : List.of(key + chain, chain + key, "subject=CN = a.org\n" + chain + key)) {
      Path both = Files.writeString(folder.resolve("both.pem"), text.replace("\n", "\r\n"));
      assertEquals(Health.READY, new PublicCertificate(both, both).health("a.org:443", NOW));
    }
  }

  @Test
  void aCurveThatChromiumLacksIsABadCertificate() throws Exception {
    assertEquals(Health.READY, onCurve(256));
    assertEquals(Health.READY, onCurve(384));
    assertEquals(Health.State.BAD_CERTIFICATE, onCurve(521).state());
  }

  private Health onCurve(int bits) throws Exception {
    KeyPairGenerator keys = KeyPairGenerator.getInstance("EC");
    keys.initialize(bits);
    return TestCertificate.write(folder, keys.generateKeyPair(), "a.org", EXPIRES)
        .load()
        .health("a.org:443", NOW);
  }

  private static String refusal(Path chain, Path key) {
    return assertThrows(IllegalArgumentException.class, () -> new PublicCertificate(chain, key))
        .getMessage();
  }
}
