package org.quorate.net;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** PEM files of a self-signed certificate that is valid for the 90 days before it expires. */
record TestCertificate(Path chain, Path key, Pin pin) {
  static TestCertificate write(Path folder, String algorithm, String host, Instant expires)
      throws Exception {
    return write(folder, KeyPairGenerator.getInstance(algorithm).generateKeyPair(), host, expires);
  }

  static TestCertificate write(Path folder, KeyPair pair, String host, Instant expires)
      throws Exception {
    String algorithm = pair.getPublic().getAlgorithm();
    X500Name name = new X500Name("CN=test");
    int kind = Character.isDigit(host.charAt(0)) ? GeneralName.iPAddress : GeneralName.dNSName;
    var certificate =
        new JcaX509v3CertificateBuilder(
                name,
                BigInteger.ONE,
                Date.from(expires.minus(Duration.ofDays(90))),
                Date.from(expires),
                name,
                pair.getPublic())
            .addExtension(
                Extension.subjectAlternativeName,
                false,
                new GeneralNames(new GeneralName(kind, host)))
            .build(
                new JcaContentSignerBuilder(
                        algorithm.equals("EC") ? "SHA256withECDSA" : "SHA256withRSA")
                    .build(pair.getPrivate()));
    Files.createDirectories(folder);
    return new TestCertificate(
        pem(folder.resolve("chain.pem"), certificate),
        pem(folder.resolve("key.pem"), new JcaPKCS8Generator(pair.getPrivate(), null)),
        Pin.of(pair.getPublic()));
  }

  private static Path pem(Path file, Object item) throws IOException {
    try (JcaPEMWriter out = new JcaPEMWriter(Files.newBufferedWriter(file))) {
      out.writeObject(item);
    }
    return file;
  }

  PublicCertificate load() {
    return new PublicCertificate(chain, key);
  }
}
