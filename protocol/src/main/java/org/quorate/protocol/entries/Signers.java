package org.quorate.protocol.entries;

import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.quorate.base.ByteReader;
import org.quorate.base.Malformed;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Label;

/** The list of t authorities' signatures that ends an extension or a scheduled close. */
final class Signers {
  private Signers() {}

  /** The t with the lowest numbers, in the order that an entry lists them. */
  static <T extends AuthoritySignature> List<T> threshold(Manifest manifest, List<T> signatures) {
    return signatures.stream()
        .sorted(Comparator.comparingInt(AuthoritySignature::authority))
        .limit(manifest.definition().threshold())
        .toList();
  }

  static <T extends AuthoritySignature> List<T> readThreshold(
      Manifest manifest, ByteReader in, Function<ByteReader, T> read) {
    List<T> signatures = in.list(manifest.definition().threshold(), read);
    for (int i = 1; i < signatures.size(); i++) {
      if (signatures.get(i - 1).authority() >= signatures.get(i).authority()) {
        throw in.malformed("its authorities are not in ascending order");
      }
    }
    return signatures;
  }

  /** Throws IllegalArgumentException unless that authority made the signature. */
  static void verify(
      Manifest manifest, int authority, Label label, byte[] statement, byte[] signature) {
    if (manifest.definition().version() == 1) {
      throw new Malformed("a version 1 election has one deadline, and no signers");
    }
    manifest.parameters().checkAuthority(authority);
    if (!manifest.signingKey(authority).verifies(label.text(), statement, signature)) {
      throw new Malformed("the signature of authority " + authority + " is wrong");
    }
  }
}
