package org.quorate.net;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Firefox refuses a certificate if it has seen another with the same issuer and serial. */
class TlsIdentityTest {
  /** Both keys were made by release 7191dd6e, for this test. */
  private static final String RELEASED =
      """
      AQBDMEECAQAwEwYHKoZIzj0CAQYIKoZIzj0DAQcEJzAlAgEBBCCWBYRR0UtcJZAbQQKIyFzWPr7Y7hT3naT1G1TB
      X8LvXzCCARswgcOgAwIBAgIBATAKBggqhkjOPQQDAjAXMRUwEwYDVQQDDAxRdW9yYXRlIG5vZGUwIBcNMjAwMTAx
      MDAwMDAwWhgPOTk5OTEyMzEyMzU5NTlaMBcxFTATBgNVBAMMDFF1b3JhdGUgbm9kZTBZMBMGByqGSM49AgEGCCqG
      SM49AwEHA0IABM+e1PO2d8EACjgkfKRyXA3fgjEVcZGCJheejuX5g7yPQunlExF+3EnpaVqhhWxztAZdjz6mcYQt
      Gl3nGDFJSTowCgYIKoZIzj0EAwIDRwAwRAIgfW1jRnm9+lxrp0s3zZY3A01OQgGbMvo1N9ZRe2IgMyICIBfC/Rrt
      zbFKvNuy3Hw4VP+6bqlH1Yb/V6G5ehO39cvO
      """;

  private static final String RELEASED_TOO =
      """
      AQBDMEECAQAwEwYHKoZIzj0CAQYIKoZIzj0DAQcEJzAlAgEBBCCOHqiGpHzcHGgibLDms2HBO/ldnGEY6LhPWf4b
      fwwYMzCCARswgcOgAwIBAgIBATAKBggqhkjOPQQDAjAXMRUwEwYDVQQDDAxRdW9yYXRlIG5vZGUwIBcNMjAwMTAx
      MDAwMDAwWhgPOTk5OTEyMzEyMzU5NTlaMBcxFTATBgNVBAMMDFF1b3JhdGUgbm9kZTBZMBMGByqGSM49AgEGCCqG
      SM49AwEHA0IABI8S2UCSAOjBK13EVujyTSQ4MeqTNeeNzg+0PBwJf1Myjyh3fHWvB0fGU08zI4rhIJQq6vb7FpCH
      uQodD4mdF1UwCgYIKoZIzj0EAwIDRwAwRAIgTq8eVtY1/UwXnTMQ2Z9qYwcSFWycnE2KEmd6MhqyuQ8CIBpE3sI0
      p+nvVSEauw5otEVHiWGTlur2a/QCheHRviCe
      """;

  private static final String RELEASED_PIN =
      "b2c02a9935e3a022b6477230aa51e27867c922e41bfdfc09e773701d391948d3";

  @Test
  void noTwoKeysShowOneIssuerAndSerial() {
    var names =
        Stream.of(
                TlsIdentity.generate(), TlsIdentity.generate(), read(RELEASED), read(RELEASED_TOO))
            .map(TlsIdentityTest::shown)
            .map(shown -> List.of(shown.getIssuerX500Principal(), shown.getSerialNumber()))
            .toList();
    assertEquals(names.stream().distinct().toList(), names);
  }

  @Test
  void aKeyShowsTheSameCertificateInEveryProcess() {
    TlsIdentity made = TlsIdentity.generate();
    assertEquals(shown(made), shown(TlsIdentity.decode(made.encode())));
    assertEquals(shown(read(RELEASED)), shown(read(RELEASED)));
  }

  @Test
  void aReleasedKeyKeepsItsPinAndItsBytes() throws GeneralSecurityException {
    TlsIdentity released = read(RELEASED);
    X509Certificate shown = shown(released);
    shown.verify(shown.getPublicKey());
    assertEquals(RELEASED_PIN, Pin.of(shown.getPublicKey()).hex());
    assertArrayEquals(Base64.getMimeDecoder().decode(RELEASED), released.encode());
  }

  private static TlsIdentity read(String base64) {
    return TlsIdentity.decode(Base64.getMimeDecoder().decode(base64));
  }

  private static X509Certificate shown(TlsIdentity identity) {
    return identity.certified().chain().getFirst();
  }
}
