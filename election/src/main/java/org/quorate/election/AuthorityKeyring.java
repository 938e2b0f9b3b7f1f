package org.quorate.election;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.quorate.net.TlsIdentity;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.masking.AuthoritySecrets;

/** An authority's secret keys. All of its processes share them. */
public record AuthorityKeyring(AuthoritySecrets secrets, TlsIdentity tls) implements Keyring {
  static final String KIND = "authority-keys";

  public static AuthorityKeyring generate() {
    return new AuthorityKeyring(AuthoritySecrets.generate(), TlsIdentity.generate());
  }

  public static AuthorityKeyring read(Path file) throws IOException {
    return KeyFile.read(file, AuthorityKeyring::of);
  }

  static AuthorityKeyring of(HexFields fields) {
    fields.expect(KIND);
    return new AuthorityKeyring(
        AuthoritySecrets.decode(fields.get("secrets")), TlsIdentity.decode(fields.get("tls")));
  }

  /**
   * Removes the mask seed and the Diffie-Hellman keys from a key file, for good. After a crash the
   * file holds either the old keys or the erased ones.
   */
  public static void erase(Path file) throws IOException {
    AuthorityKeyring keys = read(file);
    KeyFile.replace(file, new AuthorityKeyring(keys.secrets.erased(), keys.tls));
  }

  @Override
  public Card card() {
    return Card.authority(secrets.publicKeys(), tls.pin().bytes());
  }

  /** This authority's number, from 1. Throws unless the definition lists exactly these keys. */
  public int numberIn(Definition definition) {
    return card().numberAmong(definition.authorities().stream().map(Card::of).toList());
  }

  /** As {@link #numberIn}, but erased keys are known too, by their TLS key. */
  public int numberEvenIfErasedIn(Definition definition) {
    for (int j = 1; secrets.isErased() && j <= definition.authorities().size(); j++) {
      if (Arrays.equals(definition.authority(j).pin(), tls.pin().bytes())) {
        return j;
      }
    }
    return numberIn(definition);
  }

  @Override
  public HexFields fields() {
    return new HexFields(KIND).put("secrets", secrets.encode()).put("tls", tls.encode());
  }

  @Override
  public String toString() {
    return "AuthorityKeyring[secret]";
  }
}
