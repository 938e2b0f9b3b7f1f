package org.quorate.tlog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.SignatureException;
import java.security.spec.X509EncodedKeySpec;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.bouncycastle.util.Arrays;
import org.junit.jupiter.api.Test;
import org.quorate.group.Ed25519Verifier;

/**
 * Generates the receipts in {@code receipts.txt}, with the verdict on each. The page, the second
 * verifier and {@code src/test/go} must give the same verdicts. To write the file again, run with
 * {@code -Dquorate.vectors.write=true}.
 */
class AgreementTest {
  private static final Path FILE = Path.of("src/test/resources/receipts.txt");

  /**
   * A line of the file. The part that was changed is the "proof", the "head", or the head's "form",
   * on which the signed-note specification leaves readers free.
   */
  private record Case(boolean valid, String part, String name, byte[] receipt) {}

  private final TestLog log = new TestLog("quorate/" + "07".repeat(32), 4);
  private final MerkleTree tree = TestLog.tree(3);
  private final TreeHead head = tree.head(3);
  private final String body = Note.text(log.policy.origin(), head);
  private final byte[] entry = TestLog.entry("entry", 2);
  private final byte[] honest = receipt(log.signature(head, 3));
  private final Ed25519SecretKey third = TestLog.cosignerKey(3);
  private final List<Case> cases = new ArrayList<>();

  @Test
  void theVectorsAreWhatJavaSays() throws IOException {
    addSignatures();
    addSpellings();
    addMutations();
    List<String> lines = new ArrayList<>();
    lines.add("policy " + StrictText.base64(log.policy.encode()) + " " + StrictText.base64(entry));
    for (Case each : cases) {
      assertEquals(each.valid(), accepts(each.receipt()), each.name());
      lines.add(
          String.join(
              " ",
              each.valid() ? "accept" : "refuse",
              each.part(),
              each.name(),
              StrictText.base64(each.receipt())));
    }
    if (Boolean.getBoolean("quorate.vectors.write")) {
      Files.write(FILE, lines);
    }
    assertEquals(Files.readAllLines(FILE), lines);
  }

  @Test
  void aReplicaTakesNoCosignatureThatSomeReaderWouldRefuse() {
    for (long time : new long[] {0, 253_402_300_800L, 1L << 53, Long.MAX_VALUE, -1}) {
      assertFalse(admits(cosignedAt(time)), "time " + time);
    }
    for (int torsion = 1; torsion < 8; torsion++) {
      assertFalse(admits(cosigned(OddSigner.sign(third, message(), 5, torsion))));
    }
    HeadSigner signer = new HeadSigner(log.policy, 3, TestLog.logKey(3), third);
    for (long clock : new long[] {Long.MIN_VALUE, 0, TestLog.TIME, Long.MAX_VALUE}) {
      assertTrue(admits(signer.sign(head, clock)), "an honest replica's clock says " + clock);
    }
  }

  @Test
  void theJdkGivesTheSameVerdictOnGeneratedSignatures() throws GeneralSecurityException {
    Random random = new Random(8);
    int accepted = 0;
    List<Ed25519Verifier.SignedBytes> all = new ArrayList<>();
    boolean[] verdicts = new boolean[240];
    for (int i = 0; i < 240; i++) {
      Ed25519SecretKey key = TestLog.logKey(i / 4);
      byte[] message = new byte[random.nextInt(200)];
      random.nextBytes(message);
      byte[] signature =
          i % 4 < 2
              ? key.sign(message)
              : OddSigner.sign(key, message, random.nextInt(9), random.nextInt(2) * (i / 4 % 8));
      if (i % 4 == 1) {
        signature[random.nextInt(64)] ^= (byte) (1 << random.nextInt(8));
      }
      boolean expected = jdkAccepts(key, message, signature);
      assertEquals(expected, key.verifyingKey().accepts(message, signature), "case " + i);
      accepted += expected ? 1 : 0;
      all.add(key.verifyingKey().signed(message, signature));
      verdicts[i] = expected;
    }
    assertArrayEquals(verdicts, Ed25519Verifier.acceptAll(all));
    assertTrue(accepted > 60 && accepted < 180, accepted + " were valid");
  }

  private void addSignatures() {
    cases.add(new Case(true, "head", "honest", honest));
    for (long time : new long[] {1, (1L << 53) - 1, 1L << 53, (1L << 53) + 1, Long.MAX_VALUE}) {
      add(true, "time-" + time, cosignedAt(time));
    }
    add(false, "time-2^63", cosignedAt(Long.MIN_VALUE));
    for (int torsion = 0; torsion < 8; torsion++) {
      for (int nonce : new int[] {0, 5}) {
        add(
            torsion == 0,
            "nonce-" + nonce + "-torsion-" + torsion,
            cosigned(OddSigner.sign(third, message(), nonce, torsion)));
      }
    }
    add(false, "r-above-p", cosigned(OddSigner.signWithOddNeutral(third, message(), false)));
    add(false, "r-minus-zero", cosigned(OddSigner.signWithOddNeutral(third, message(), true)));
    byte[] good = third.sign(message());
    var large = OddSigner.number(Arrays.copyOfRange(good, 32, 64)).add(OddSigner.ORDER);
    add(
        false,
        "s-above-order",
        cosigned(Arrays.concatenate(Arrays.copyOf(good, 32), OddSigner.bytes(large))));
  }

  private void addSpellings() {
    String mark = new String(Note.SIGNATURE_MARK.getBytes(UTF_8), ISO_8859_1);
    String stranger = mark + "stranger AAAAAAAA\n";
    String fourth = lastLine(receipt(log.signature(head, 4)));
    String wrongFourth = lastLine(receipt(HeadSignature.of(4, new byte[64], 1, new byte[64])));
    edit(true, "head", "a-fourth-cosigner", text -> text + fourth);
    edit(false, "head", "a-wrong-fourth-cosigner", text -> text + wrongFourth);
    edit(false, "head", "too-few", text -> text.replace(lastLine(honest), ""));
    edit(false, "head", "no-log-signature", text -> text.replaceFirst(mark + "quorate.*\n", ""));
    edit(false, "form", "a-repeated-line", text -> text + lastLine(honest));
    edit(true, "head", "a-stranger", text -> text + stranger);
    edit(true, "form", "128-lines", text -> text + stranger.repeat(124));
    edit(false, "form", "129-lines", text -> text + stranger.repeat(125));
    edit(false, "head", "no-last-newline", text -> text.substring(0, text.length() - 1));
    edit(false, "head", "an-empty-last-line", text -> text + "\n");
    edit(false, "head", "a-third-field", text -> text + mark + "stranger AAAAAAAA x\n");
    edit(false, "form", "spare-base64-bits", text -> text + mark + "stranger AAAAAAB=\n");
    edit(false, "head", "an-empty-signature", text -> text + mark + "stranger AAAAAA==\n");
    for (String name :
        List.of("", "a+b", "a\tb", "a\u00c2\u00a0", "a\u00c2\u0085", "a\u00ff", "\u00c0\u0080")) {
      String hex = HexFormat.of().formatHex(name.getBytes(ISO_8859_1));
      edit(false, "head", "name-" + hex, text -> text + mark + name + " AAAAAAAA\n");
    }
    edit(true, "head", "name-with-feff", text -> text + mark + "a\u00ef\u00bb\u00bf AAAAAAAA\n");
    edit(true, "proof", "extra", text -> text.replace("\nindex", "\nextra AAAA\nindex"));
    edit(false, "proof", "extra-tab", text -> text.replace("\nindex", "\nextra \t\nindex"));
    for (int length : new int[] {4011, 4012, 4013, 4014}) {
      String extra = "\nextra " + "A".repeat(length) + "\nindex";
      edit(length < 4013, "proof", "extra-" + length, text -> text.replace("\nindex", extra));
    }
    edit(false, "proof", "index-02", text -> text.replace("index 2", "index 02"));
    edit(false, "proof", "index-1", text -> text.replace("index 2", "index 1"));
    edit(false, "proof", "a-byte-order-mark", text -> "\u00ef\u00bb\u00bf" + text);
  }

  /** No byte of a receipt is free, so every change of one is refused. */
  private void addMutations() {
    Random random = new Random(10);
    int headAt = honest.length - log.sign(head, 1, 2, 3).note().length;
    for (int i = 0; i < 60; i++) {
      byte[] changed = honest.clone();
      int at = random.nextInt(changed.length);
      changed[at] ^= (byte) (1 << random.nextInt(8));
      cases.add(new Case(false, at < headAt ? "proof" : "head", "flip-" + at, changed));
    }
  }

  private void add(boolean valid, String name, HeadSignature last) {
    cases.add(new Case(valid, "head", name, receipt(last)));
  }

  /** Edits the honest receipt as text with one character for each byte. */
  private void edit(boolean valid, String part, String name, UnaryOperator<String> change) {
    byte[] changed = change.apply(new String(honest, ISO_8859_1)).getBytes(ISO_8859_1);
    cases.add(new Case(valid, part, name, changed));
  }

  private static String lastLine(byte[] receipt) {
    String text = new String(receipt, ISO_8859_1);
    return text.substring(text.lastIndexOf('\n', text.length() - 2) + 1);
  }

  private byte[] message() {
    return NoteKey.cosigned(body, TestLog.TIME);
  }

  private HeadSignature cosigned(byte[] signature) {
    return HeadSignature.of(3, new byte[64], TestLog.TIME, signature);
  }

  private HeadSignature cosignedAt(long time) {
    String message = "cosignature/v1\ntime " + Long.toUnsignedString(time) + "\n" + body;
    return HeadSignature.of(3, new byte[64], time, third.sign(message.getBytes(UTF_8)));
  }

  private byte[] receipt(HeadSignature last) {
    List<HeadSignature> all = List.of(log.signature(head, 1), log.signature(head, 2), last);
    return new Receipt(2, tree.inclusion(2, 3), log.policy.assemble(head, all)).encode();
  }

  private boolean accepts(byte[] receipt) {
    return passes(() -> Receipt.verify(receipt, entry, log.policy));
  }

  private boolean admits(HeadSignature signature) {
    return passes(() -> log.policy.checkCosignature(head, signature));
  }

  private static boolean passes(Runnable check) {
    try {
      check.run();
      return true;
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  static boolean jdkAccepts(Ed25519SecretKey key, byte[] message, byte[] signature)
      throws GeneralSecurityException {
    byte[] spki = HexFormat.of().parseHex("302a300506032b6570032100" + key.verifyingKey());
    Signature jdk = Signature.getInstance("Ed25519");
    jdk.initVerify(KeyFactory.getInstance("Ed25519").generatePublic(new X509EncodedKeySpec(spki)));
    jdk.update(message);
    try {
      return jdk.verify(signature);
    } catch (SignatureException malformed) {
      return false;
    }
  }
}
