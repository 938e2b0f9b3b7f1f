package org.quorate.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.quorate.group.Schnorr;
import org.quorate.group.SigningKey;
import org.quorate.group.VerifyingKey;

/** A member's message: its bytes, then her signature on the election id and those bytes. */
final class Signed {
  /** A message that is yet to be signed. */
  record Draft(MemberKey key, byte[] bytes) {}

  private Signed() {}

  static List<byte[]> all(Manifest manifest, Label label, List<Draft> drafts) {
    byte[][] signatures =
        SigningKey.signAll(
            drafts.stream().map(draft -> draft.key.signing()).toList(),
            label.text(),
            drafts.stream().map(draft -> manifest.statement(draft.bytes)).toList());
    List<byte[]> messages = new ArrayList<>(signatures.length);
    for (int i = 0; i < signatures.length; i++) {
      byte[] bytes = drafts.get(i).bytes;
      byte[] message = Arrays.copyOf(bytes, bytes.length + Sizes.SIGNATURE);
      System.arraycopy(signatures[i], 0, message, bytes.length, Sizes.SIGNATURE);
      messages.add(message);
    }
    return messages;
  }

  /** That a message, which has been decoded, is signed by this key. */
  static Schnorr.Claim claim(Manifest manifest, Label label, VerifyingKey key, byte[] message) {
    int length = message.length - Sizes.SIGNATURE;
    return new Schnorr.Claim(
        key,
        label.text(),
        manifest.statement(message, length),
        Arrays.copyOfRange(message, length, message.length));
  }

  /** Hashes the claims and decodes their points, and refuses each one that is malformed. */
  static List<Result<Schnorr.Equation>> prepare(List<Schnorr.Claim> claims) {
    List<Result<Schnorr.Equation>> equations = new ArrayList<>(claims.size());
    for (Schnorr.Equation equation : Schnorr.prepareAll(claims)) {
      equations.add(
          equation == null
              ? Result.refused(Refusal.MALFORMED, "a signature is malformed")
              : Result.of(equation));
    }
    return equations;
  }
}
