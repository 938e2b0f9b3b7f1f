package org.quorate.protocol.roll;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.group.Schnorr;
import org.quorate.group.SigningKey;
import org.quorate.group.VerifyingKey;
import org.quorate.protocol.batch.Refusal;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.batch.StagedBatch;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;

/** A member's message: its bytes, then her signature on the election id and those bytes. */
public final class MemberMessage {
  /** A message that is yet to be signed. */
  public record Draft(MemberKey key, byte[] bytes) {}

  /** A message from a member of the roll, and what it decoded to. */
  public record Message<T>(int member, byte[] bytes, T content) {
    /** That the holder of this key signed it. */
    public Schnorr.Claim claim(Manifest manifest, Label label, VerifyingKey key) {
      int length = bytes.length - Sizes.SIGNATURE;
      return new Schnorr.Claim(
          key,
          label.text(),
          manifest.statement(bytes, length),
          Arrays.copyOfRange(bytes, length, bytes.length));
    }
  }

  /** Something of a member's, with her key. */
  public record Checked<T>(T item, VerifyingKey key) {}

  private MemberMessage() {}

  public static List<byte[]> all(Manifest manifest, Label label, List<Draft> drafts) {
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

  /** Whether this message is whole, and hers. */
  public static boolean isSigned(Manifest manifest, Label label, MemberKey key, byte[] message) {
    int length = message.length - Sizes.SIGNATURE;
    return length >= 0
        && VerifyingKey.decode(key.publicKey())
            .verifies(
                label.text(),
                manifest.statement(message, length),
                Arrays.copyOfRange(message, length, message.length));
  }

  /**
   * Keeps the items whose messages are signed by their members, and hands each its member's key. It
   * costs two points an item, so it goes before any dearer check.
   */
  public static <T> StagedBatch<Checked<T>> check(
      Manifest manifest,
      PublicFiles files,
      Label label,
      StagedBatch<Message<T>> messages,
      Supplier<Refusal.Refused> refusal) {
    return messages
        .decode(
            message -> List.of(files.rollKey(message.member)),
            (message, key) -> new Checked<>(message, VerifyingKey.of(key.getFirst())))
        .verify(checked -> checked.item.claim(manifest, label, checked.key), refusal)
        .each(checked -> new Checked<>(checked.item.content, checked.key));
  }

  /** Hashes the claims and decodes their points, and refuses each one that is malformed. */
  public static List<Result<Schnorr.Equation>> prepare(List<Schnorr.Claim> claims) {
    return prepare(claims, null);
  }

  /** The same, with roots as in {@link Schnorr#prepareAll(List, byte[])}. */
  public static List<Result<Schnorr.Equation>> prepare(
      List<Schnorr.Claim> claims, byte @Nullable [] roots) {
    List<Result<Schnorr.Equation>> equations = new ArrayList<>(claims.size());
    for (Schnorr.Equation equation : Schnorr.prepareAll(claims, roots)) {
      equations.add(
          equation == null
              ? Result.refused(Refusal.MALFORMED, "a signature is malformed")
              : Result.of(equation));
    }
    return equations;
  }
}
