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
import java.security.PublicKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.nist.NISTObjectIdentifiers;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.crypto.Signer;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.signers.DSADigestSigner;
import org.bouncycastle.crypto.signers.ECDSASigner;
import org.bouncycastle.crypto.signers.HMacDSAKCalculator;
import org.bouncycastle.crypto.util.PrivateKeyFactory;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.bc.BcContentSignerBuilder;
import org.quorate.base.Malformed;

/** A P-256 TLS key with a self-signed certificate. Only the key is ever trusted, by its pin. */
public final class TlsIdentity {
  private static final byte VERSION = 1;

  /** Every certificate in an earlier release's key files has this name, and the serial 1. */
  private static final X500Principal SHARED_NAME = new X500Principal("CN=Quorate node");

  private final PrivateKey key;
  private final byte[] certificateBytes;
  private final X509Certificate certificate;

  private TlsIdentity(PrivateKey key, byte[] certificateBytes) throws GeneralSecurityException {
    this.key = key;
    this.certificateBytes = certificateBytes;
    X509Certificate stored = parse(certificateBytes);
    this.certificate =
        stored.getIssuerX500Principal().equals(SHARED_NAME)
            ? parse(selfSigned(key, stored.getPublicKey()))
            : stored;
  }

  private static X509Certificate parse(byte[] der) throws GeneralSecurityException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(der));
  }

  /**
   * Firefox refuses a second certificate with one issuer and serial. So each key has a name of its
   * own, and always gives the same bytes.
   */
  private static byte[] selfSigned(PrivateKey key, PublicKey publicKey)
      throws GeneralSecurityException {
    X500Name name = new X500Name("CN=Quorate node " + Pin.of(publicKey).hex().substring(0, 32));
    var unsigned =
        new JcaX509v3CertificateBuilder(
            name,
            BigInteger.ONE,
            Date.from(Instant.parse("2020-01-01T00:00:00Z")),
            Date.from(Instant.parse("9999-12-31T23:59:59Z")),
            name,
            publicKey);
    try {
      var signer = new RepeatableSigning().build(PrivateKeyFactory.createKey(key.getEncoded()));
      return unsigned.build(signer).getEncoded();
    } catch (OperatorCreationException | IOException | IllegalArgumentException e) {
      throw new GeneralSecurityException(e);
    }
  }

  /** ECDSA with SHA-256 and the nonce of RFC 6979. */
  private static final class RepeatableSigning extends BcContentSignerBuilder {
    RepeatableSigning() {
      super(
          new AlgorithmIdentifier(X9ObjectIdentifiers.ecdsa_with_SHA256),
          new AlgorithmIdentifier(NISTObjectIdentifiers.id_sha256));
    }

    @Override
    protected Signer createSigner(AlgorithmIdentifier signature, AlgorithmIdentifier digest) {
      return new DSADigestSigner(
          new ECDSASigner(new HMacDSAKCalculator(new SHA256Digest())), new SHA256Digest());
    }
  }

  public static TlsIdentity generate() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair pair = generator.generateKeyPair();
      return new TlsIdentity(pair.getPrivate(), selfSigned(pair.getPrivate(), pair.getPublic()));
    } catch (GeneralSecurityException e) {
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
    return new CertifiedKey(key, List.of(certificate));
  }

  @Override
  public String toString() {
    return "TlsIdentity[" + pin().hex() + "]";
  }
}
