package org.quorate.election;

import java.io.IOException;
import java.nio.file.Path;
import org.quorate.group.SigningKey;
import org.quorate.net.TlsIdentity;
import org.quorate.protocol.definition.Definition;
import org.quorate.tlog.Ed25519SecretKey;

/**
 * A replica's secret keys. All of its processes share them.
 *
 * @param signing signs consensus votes and batch headers
 * @param log signs tree heads as the log
 * @param cosigner signs tree heads as one of the quorum
 */
public record ReplicaKeyring(
    SigningKey signing, Ed25519SecretKey log, Ed25519SecretKey cosigner, TlsIdentity tls)
    implements Keyring {
  static final String KIND = "replica-keys";

  public static ReplicaKeyring generate() {
    return new ReplicaKeyring(
        SigningKey.generate(),
        Ed25519SecretKey.generate(),
        Ed25519SecretKey.generate(),
        TlsIdentity.generate());
  }

  public static ReplicaKeyring read(Path file) throws IOException {
    return KeyFile.read(file, ReplicaKeyring::of);
  }

  static ReplicaKeyring of(HexFields fields) {
    fields.expect(KIND);
    return new ReplicaKeyring(
        SigningKey.decode(fields.get("signing")),
        Ed25519SecretKey.fromSeed(fields.get("log")),
        Ed25519SecretKey.fromSeed(fields.get("cosigner")),
        TlsIdentity.decode(fields.get("tls")));
  }

  @Override
  public Card card() {
    return Card.replica(
        signing.verifyingKey().encode(),
        log.verifyingKey().bytes(),
        cosigner.verifyingKey().bytes(),
        tls.pin().bytes());
  }

  /** This replica's number, from 1. Throws unless the definition lists exactly these keys. */
  public int numberIn(Definition definition) {
    return card().numberAmong(definition.replicas().stream().map(Card::of).toList());
  }

  @Override
  public HexFields fields() {
    return new HexFields(KIND)
        .put("signing", signing.encode())
        .put("log", log.exportSeed())
        .put("cosigner", cosigner.exportSeed())
        .put("tls", tls.encode());
  }

  @Override
  public String toString() {
    return "ReplicaKeyring[secret]";
  }
}
