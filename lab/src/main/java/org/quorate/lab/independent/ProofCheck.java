package org.quorate.lab.independent;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks signed heads and receipts against the final log. A refusal is an exception. */
final class ProofCheck {
  private static final byte[] X509_ED25519 = HexFormat.of().parseHex("302a300506032b6570032100");

  private final ManifestFacts facts;
  private final List<byte[]> log;
  private final HashTree tree;
  private final Map<String, Integer> sizes = new HashMap<>();

  ProofCheck(ManifestFacts facts, List<byte[]> log) {
    this.facts = facts;
    this.log = log;
    tree = new HashTree(log);
  }

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }

  static byte[] keyId(String name, int type, byte[] key) {
    return Arrays.copyOf(
        HashTree.sha256(name.getBytes(UTF_8), new byte[] {'\n', (byte) type}, key), 4);
  }

  /** Returns the size of a head that a quorum signed, and that is a prefix of the log. */
  int head(String note) {
    return sizes.computeIfAbsent(note, this::verifyHead);
  }

  /** Whether a quorum signed this head of another log. What a liar made up alone is no fork. */
  boolean isFork(byte[] note) {
    List<String> lines = new String(note, UTF_8).lines().toList();
    try {
      requireQuorum(lines);
    } catch (RuntimeException madeUp) {
      return false;
    }
    return !isPrefix(lines);
  }

  /** Returns the position at which a receipt proves this entry. */
  int receipt(byte[] entry, byte[] receipt) {
    String[] parts = new String(receipt, UTF_8).split("\n\n", 2);
    List<String> lines = parts[0].lines().toList();
    require(lines.getFirst().equals("c2sp.org/tlog-proof@v1"), "it is no receipt");
    int position = Integer.parseInt(lines.get(1).replace("index ", ""));
    int size = head(parts[1]);
    require(
        position < size && Arrays.equals(log.get(position), entry),
        "the log has another entry at " + position);
    List<String> path =
        tree.inclusion(position, size).stream().map(Base64.getEncoder()::encodeToString).toList();
    require(path.equals(lines.subList(2, lines.size())), "the path of " + position + " is wrong");
    return position;
  }

  /** Returns the position of an entry that comes with its receipt. */
  int proven(byte[] reply) {
    ByteBuffer in = ByteBuffer.wrap(reply);
    require(in.get() == 1, "it is no proven entry");
    byte[] entry = ManifestFacts.takeSized(in);
    return receipt(entry, ManifestFacts.take(in, in.remaining()));
  }

  void consistency(int older, int newer, byte[] proof) {
    require(newer <= log.size(), "a proof reaches past the final log");
    ByteArrayOutputStream right = new ByteArrayOutputStream();
    tree.consistency(older, newer).forEach(right::writeBytes);
    require(Arrays.equals(right.toByteArray(), proof), "the consistency proof is wrong");
  }

  private int verifyHead(String note) {
    List<String> lines = note.lines().toList();
    requireQuorum(lines);
    require(
        isPrefix(lines),
        "a quorum signed a head of size " + lines.get(1) + " that is no prefix of the final log");
    return Integer.parseInt(lines.get(1));
  }

  private void requireQuorum(List<String> lines) {
    require(lines.getFirst().equals(facts.origin()), "the head is of another election");
    String body = String.join("\n", lines.subList(0, 3)) + "\n";
    Set<Integer> cosigners = new HashSet<>();
    boolean logSigned = false;
    for (String line : lines.subList(4, lines.size())) {
      String[] words = line.split(" ", -1);
      String name = words[1];
      ByteBuffer in = ByteBuffer.wrap(Base64.getDecoder().decode(words[2]));
      byte[] id = ManifestFacts.take(in, 4);
      for (int r = 0; r < facts.logKeys().size(); r++) {
        byte[] logKey = facts.logKeys().get(r);
        byte[] cosigner = facts.cosignerKeys().get(r);
        if (name.equals(facts.origin()) && Arrays.equals(id, keyId(name, 1, logKey))) {
          verify(logKey, body, in);
          logSigned = true;
        } else if (name.equals("replica-" + (r + 1))
            && Arrays.equals(id, keyId(name, 4, cosigner))) {
          verify(cosigner, "cosignature/v1\ntime " + in.getLong() + "\n" + body, in);
          require(cosigners.add(r), "a replica cosigned twice");
        }
      }
    }
    require(logSigned && cosigners.size() >= facts.quorum(), "the head has no quorum");
  }

  private boolean isPrefix(List<String> lines) {
    int size = Integer.parseInt(lines.get(1));
    return size > 0
        && size <= log.size()
        && Base64.getEncoder().encodeToString(tree.root(size)).equals(lines.get(2));
  }

  private static void verify(byte[] key, String message, ByteBuffer signature) {
    try {
      byte[] encoded = ByteBuffer.allocate(44).put(X509_ED25519).put(key).array();
      Signature check = Signature.getInstance("Ed25519");
      check.initVerify(
          KeyFactory.getInstance("Ed25519").generatePublic(new X509EncodedKeySpec(encoded)));
      check.update(message.getBytes(UTF_8));
      require(
          check.verify(ManifestFacts.take(signature, signature.remaining())),
          "a signature of the head is wrong");
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("a signature of the head is malformed", e);
    }
  }
}
