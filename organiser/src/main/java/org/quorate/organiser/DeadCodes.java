package org.quorate.organiser;

import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import org.quorate.protocol.Manifest;

/** Tells from the registrar's file, with no board, which codes she has revoked or replaced. */
public final class DeadCodes {
  private DeadCodes() {}

  /** By roll index. */
  public static BitSet in(Path secret, Manifest manifest) throws IOException {
    try (Register register = Register.open(secret, manifest, _ -> false)) {
      return register.revoked();
    }
  }
}
