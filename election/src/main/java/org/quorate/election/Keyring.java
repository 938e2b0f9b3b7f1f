package org.quorate.election;

import java.io.IOException;
import java.nio.file.Path;

/** All the secret keys of one party. A copy of its file is enough to recover from any loss. */
public sealed interface Keyring permits AuthorityKeyring, ReplicaKeyring, OfficerKeyring {
  /** The public keys, computed from the secret ones. */
  Card card();

  /** Writes a file that only its owner can read. It never replaces one. */
  default void write(Path file) throws IOException {
    KeyFile.create(file, this, null);
  }

  /** Secret: what the key file holds. */
  HexFields fields();

  /** New keys for an "authority", a "replica" or an "officer". */
  static Keyring generate(String role) {
    return switch (role) {
      case "authority" -> AuthorityKeyring.generate();
      case "replica" -> ReplicaKeyring.generate();
      case "officer" -> OfficerKeyring.generate();
      default -> throw new IllegalArgumentException("no party has the role " + role);
    };
  }

  /** Reads the keys of any kind of party. */
  static Keyring read(Path file) throws IOException {
    return KeyFile.read(
        file,
        fields ->
            switch (fields.kind()) {
              case AuthorityKeyring.KIND -> AuthorityKeyring.of(fields);
              case ReplicaKeyring.KIND -> ReplicaKeyring.of(fields);
              case OfficerKeyring.KIND -> OfficerKeyring.of(fields);
              default ->
                  throw new IllegalArgumentException(
                      "its kind is " + fields.kind() + ", but this needs a private key file");
            });
  }
}
