package org.quorate.net;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.quorate.base.Malformed;

/** A P-256 TLS key with a self-signed certificate. Only the key is ever trusted, by its pin. */
public final class TlsIdentity {
  private static final byte VERSION = 1;

  private final PrivateKey key;
  private final byte[] certificateBytes;
  private final Certificate certificate;

  private TlsIdentity(PrivateKey key, byte[] certificateBytes) throws GeneralSecurityException {
    this.key = key;
    this.certificateBytes = certificateBytes;
    this.certificate =
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(certificateBytes));
  }

  public static TlsIdentity generate() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair pair = generator.generateKeyPair();
      X500Name name = new X500Name("CN=Quorate node");
      var unsigned =
          new JcaX509v3CertificateBuilder(
              name,
              BigInteger.ONE,
              Date.from(Instant.parse("2020-01-01T00:00:00Z")),
              Date.from(Instant.parse("9999-12-31T23:59:59Z")),
              name,
              pair.getPublic());
      var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(pair.getPrivate());
      return new TlsIdentity(pair.getPrivate(), unsigned.build(signer).getEncoded());
    } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
      throw new IllegalStateException("this JDK cannot make a P-256 key", e);
    }
  }

  /** Secret. A version byte, the PKCS#8 key after its 16-bit length, then the DER certificate. */
  public byte[] encode() {
    byte[] secret = key.getEncoded();
    return ByteBuffer.allocate(3 + secret.length + certificateBytes.length)
        .put(VERSION)
        .putChar((char) secret.length)
        .put(secret)
        .put(certificateBytes)
        .array();
  }

  public static TlsIdentity decode(byte[] encoded) {
    try {
      ByteBuffer in = ByteBuffer.wrap(encoded);
      if (in.get() != VERSION) {
        throw new Malformed("the TLS key has an unknown format version");
      }
      byte[] secret = new byte[in.getChar()];
      byte[] certificate = new byte[in.get(secret).remaining()];
      in.get(certificate);
      return new TlsIdentity(
          KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(secret)),
          certificate);
    } catch (GeneralSecurityException | BufferUnderflowException e) {
      throw new Malformed("the TLS key is damaged", e);
    }
  }

  public Pin pin() {
    return Pin.of(certificate.getPublicKey());
  }

  CertifiedKey certified() {
    return new CertifiedKey(key, List.of((X509Certificate) certificate));
  }

  @Override
  public String toString() {
    return "TlsIdentity[" + pin().hex() + "]";
  }
}
