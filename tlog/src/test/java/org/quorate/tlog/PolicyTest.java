package org.quorate.tlog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PolicyTest {
  private final TestLog log = new TestLog(4);
  private final Policy policy = log.policy;
  private final MerkleTree tree = TestLog.tree(21);
  private final TreeHead head = tree.head(21);
  private final String note = new String(log.sign(head, 4, 1, 2).note(), UTF_8);

  @Test
  void aQuorumCertifiesAndFewerDoNot() {
    SignedHead certified = policy.verify(note.getBytes(UTF_8));
    assertEquals(head, certified.head());
    assertEquals(Set.of(1, 2, 4), certified.signers());
    byte[] two = log.sign(head, 1, 2).note();
    assertFalse(policy.open(two).certified());
    assertThrows(IllegalArgumentException.class, () -> policy.verify(two));
    assertEquals(
        List.of(5, 7), List.of(new TestLog(7).policy.quorum(), new TestLog(10).policy.quorum()));
  }

  @Test
  void aLogSignatureIsNeededButIsNoCosignature() {
    List<String> lines = note.lines().toList();
    refused(note.replace(lines.get(4) + "\n", ""));
    refused(note.replace(lines.get(7) + "\n", ""));
  }

  @Test
  void oneReplicaCannotCountTwice() {
    String two = new String(log.sign(head, 1, 2).note(), UTF_8);
    refused(two + two.lines().toList().getLast() + "\n");
  }

  @Test
  void strangersSignaturesAreIgnored() {
    String stranger = "\u2014 witness.example AAAAAAAA\n";
    assertEquals(Set.of(1, 2, 4), policy.verify((note + stranger).getBytes(UTF_8)).signers());
    int room = 128 - (int) note.lines().filter(line -> line.startsWith("\u2014 ")).count();
    assertEquals(
        Set.of(1, 2, 4), policy.verify((note + stranger.repeat(room)).getBytes(UTF_8)).signers());
    refused(note + stranger.repeat(room + 1));
  }

  @Test
  void theSameKeysCannotCarryAHeadToAnotherLog() {
    refused(new String(new TestLog("other.example", 4).sign(head, 1, 2, 3).note(), UTF_8));
  }

  @Test
  void aCachedSignatureDoesNotPassForAnotherHead() {
    assertTrue(policy.verify(note.getBytes(UTF_8)).certified());
    refused(note.replace("\n21\n", "\n22\n"));
    HeadSignature signature = HeadSignature.decode(log.signature(head, 1).encode());
    policy.check(head, signature);
    assertThrows(IllegalArgumentException.class, () -> policy.check(tree.head(20), signature));
    byte[] asReplicaTwo = signature.encode();
    asReplicaTwo[2] = 2;
    assertThrows(
        IllegalArgumentException.class,
        () -> policy.check(head, HeadSignature.decode(asReplicaTwo)));
  }

  @Test
  void theJdkAcceptsBothSignatures() throws Exception {
    List<String> lines = note.lines().toList();
    String text = "example.org/log\n21\n" + head.root().base64() + "\n";
    assertTrue(note.startsWith(text + "\n\u2014 example.org/log "));
    assertTrue(jdkAccepts(TestLog.logKey(4), text, lines.get(4)));
    assertTrue(
        jdkAccepts(
            TestLog.cosignerKey(1), "cosignature/v1\ntime 1800000000\n" + text, lines.get(5)));
  }

  private static boolean jdkAccepts(Ed25519SecretKey key, String message, String line)
      throws Exception {

    byte[] blob = Base64.getDecoder().decode(line.substring(line.lastIndexOf(' ') + 1));
    return AgreementTest.jdkAccepts(
        key, message.getBytes(UTF_8), Arrays.copyOfRange(blob, blob.length - 64, blob.length));
  }

  @Test
  void thePolicyFileGoesBothWaysAndAWeakerOneIsRefused() {
    byte[] file = policy.encode();
    assertArrayEquals(file, Policy.parse(file).encode());
    byte[] weaker = new String(file, UTF_8).replace("replicas 3", "replicas 2").getBytes(UTF_8);
    assertThrows(IllegalArgumentException.class, () -> Policy.parse(weaker));
  }

  @Test
  void sharedWeakOrForeignKeysAreRefused() {
    assertThrows(
        IllegalArgumentException.class,
        () -> Policy.of("o", List.of(policy.keys(1), policy.keys(1))));
    assertThrows(IllegalArgumentException.class, () -> Ed25519PublicKey.of(new byte[32]));
    assertThrows(
        IllegalArgumentException.class,
        () -> new HeadSigner(policy, 2, TestLog.logKey(1), TestLog.cosignerKey(1)));
  }

  @Test
  void aReceiptFailsWithAnyBitChangedOrAnyEndCutOff() {
    byte[] entry = TestLog.entry("entry", 13);
    Receipt receipt = new Receipt(13, tree.inclusion(13, 21), log.sign(head, 1, 2, 3));
    byte[] text = receipt.encode();
    assertEquals(receipt, Receipt.verify(text, entry, policy));
    assertThrows(IllegalArgumentException.class, () -> Receipt.verify(text, tree.leaf(12), policy));
    for (int at = 0; at < text.length; at++) {
      byte[] cut = Arrays.copyOf(text, at);
      assertThrows(IllegalArgumentException.class, () -> Receipt.verify(cut, entry, policy));
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        byte[] changed = text.clone();
        changed[at] ^= (byte) (1 << bit);
        assertThrows(IllegalArgumentException.class, () -> Receipt.verify(changed, entry, policy));
      }
    }
  }

  private void refused(String text) {
    assertThrows(IllegalArgumentException.class, () -> policy.verify(text.getBytes(UTF_8)));
  }
}
