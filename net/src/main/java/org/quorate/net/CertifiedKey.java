package org.quorate.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.util.NetUtil;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.util.io.pem.PemReader;

/** A private key, and a certificate chain that starts with its public key. */
record CertifiedKey(PrivateKey key, List<X509Certificate> chain) {
  static CertifiedKey read(Path chainFile, Path keyFile) {
    try {
      List<X509Certificate> chain = readChain(chainFile);
      if (chain.isEmpty()) {
        throw new CertificateException("the first file holds no PEM certificate");
      }
      PublicKey certified = chain.getFirst().getPublicKey();
      return new CertifiedKey(matching(certified, readKey(keyFile)), chain);
    } catch (IOException | GeneralSecurityException | IllegalStateException e) {
      throw new IllegalArgumentException(
          "cannot load the PEM certificate %s with the key %s: %s"
              .formatted(chainFile, keyFile, e instanceof FileSystemException ? e : e.getMessage()),
          e);
    }
  }

  /** The file may hold the key too. */
  private static List<X509Certificate> readChain(Path file)
      throws IOException, CertificateException {
    List<X509Certificate> chain = new ArrayList<>();
    try (PemReader pem = new PemReader(Files.newBufferedReader(file, ISO_8859_1))) {
      for (var item = pem.readPemObject(); item != null; item = pem.readPemObject()) {
        if (item.getType().endsWith("CERTIFICATE") || item.getType().equals("PKCS7")) {
          CertificateFactory.getInstance("X.509")
              .generateCertificates(new ByteArrayInputStream(item.getContent()))
              .forEach(one -> chain.add((X509Certificate) one));
        }
      }
    }
    return chain;
  }

  private static PrivateKeyInfo readKey(Path file) throws IOException {
    try (PEMParser pem = new PEMParser(Files.newBufferedReader(file, ISO_8859_1))) {
      for (Object item = pem.readObject(); item != null; item = pem.readObject()) {
        if (item instanceof PEMKeyPair pair) {
          return pair.getPrivateKeyInfo();
        }
        if (item instanceof PrivateKeyInfo key) {
          return key;
        }
      }
    }
    throw new IOException("the second file holds no unencrypted private key");
  }

  private static PrivateKey matching(PublicKey certified, PrivateKeyInfo encoded)
      throws GeneralSecurityException, IOException {
    Signature signature =
        Signature.getInstance(
            switch (certified.getAlgorithm()) {
              case "EC" -> "SHA256withECDSA";
              case "RSA" -> "SHA256withRSA";
              default -> throw new CertificateException("browsers take only RSA and ECDSA keys");
            });
    try {
      PrivateKey key =
          KeyFactory.getInstance(certified.getAlgorithm())
              .generatePrivate(new PKCS8EncodedKeySpec(encoded.getEncoded()));
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(certified);
      if (signature.verify(signed)) {
        return key;
      }
    } catch (InvalidKeySpecException | SignatureException e) {
      throw new KeyException("the key is of another kind than the chain's first certificate's", e);
    }
    throw new KeyException("the key does not belong to the chain's first certificate");
  }

  X509Certificate leaf() {
    return chain.getFirst();
  }

  /** The subject's alternative names, which are all that browsers look at. */
  List<String> names() {
    try {
      return Stream.ofNullable(leaf().getSubjectAlternativeNames())
          .flatMap(Collection::stream)
          .filter(name -> Set.of(GeneralName.dNSName, GeneralName.iPAddress).contains(name.get(0)))
          .map(name -> name.get(1).toString().toLowerCase(Locale.ROOT))
          .toList();
    } catch (CertificateParsingException e) {
      return List.of();
    }
  }

  boolean covers(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    String name = literal == null ? host.toLowerCase(Locale.ROOT) : literal.getHostAddress();
    return names().contains(name)
        || (literal == null && names().contains(name.replaceFirst("^[^.]+", "*")));
  }

  @Override
  public String toString() {
    return "CertifiedKey" + names();
  }
}
