package org.quorate.protocol;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.quorate.group.SigningKey;
import org.quorate.group.VerifyingKey;

/**
 * The entry that ends the ballots.
 *
 * @param order the officer's signature, or null where the replicas' clocks closed the election
 */
public record Close(byte @Nullable [] order) {
  public static Close scheduled() {
    return new Close(null);
  }

  /**
   * Signs the order to close now.
   *
   * @throws IllegalArgumentException unless the manifest names this key as the officer's
   */
  public static Close ordered(Manifest manifest, SigningKey officer) {
    byte[] order = officer.sign(Label.CLOSE.text(), manifest.idBytes());
    checkOrder(manifest, order);
    return new Close(order);
  }

  /** Reads a close entry of this election. An order in it has been checked on return. */
  public static Close decode(Manifest manifest, byte[] entry) {
    Close close =
        Reader.whole(
            Format.CLOSE,
            entry,
            in -> {
              if (!Arrays.equals(in.bytes32(), manifest.idBytes())) {
                throw in.malformed("it is for another election");
              }
              return new Close(in.flag() ? in.signature() : null);
            });
    if (close.order != null) {
      checkOrder(manifest, close.order);
    }
    return close;
  }

  public byte[] encode(Manifest manifest) {
    Writer out = Writer.of(Format.CLOSE).raw(manifest.idBytes());
    return (order == null ? out.u8(0) : out.u8(1).raw(order)).bytes();
  }

  public boolean byOfficer() {
    return order != null;
  }

  private static void checkOrder(Manifest manifest, byte[] order) {
    byte[] key = manifest.definition().officerKey();
    if (key == null) {
      throw new IllegalArgumentException(
          "this election names no officer: it closes at its closing time");
    }
    if (!VerifyingKey.decode(key).verifies(Label.CLOSE.text(), manifest.idBytes(), order)) {
      throw new IllegalArgumentException("the order to close is not signed by the officer's key");
    }
  }
}
