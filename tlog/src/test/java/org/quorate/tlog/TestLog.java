package org.quorate.tlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Replicas with fixed keys, who sign whatever a test asks. */
final class TestLog {
  static final String ORIGIN = "example.org/log";
  static final long TIME = 1_800_000_000;

  final Policy policy;

  TestLog(int replicas) {
    this(ORIGIN, replicas);
  }

  TestLog(String origin, int replicas) {
    List<ReplicaKeys> keys =
        IntStream.rangeClosed(1, replicas)
            .mapToObj(r -> new ReplicaKeys(logKey(r).verifyingKey(), cosignerKey(r).verifyingKey()))
            .toList();
    policy = Policy.of(origin, keys);
  }

  static Ed25519SecretKey logKey(int replica) {
    return Ed25519SecretKey.fromSeed(Merkle.leaf(entry("log", replica)).bytes());
  }

  static Ed25519SecretKey cosignerKey(int replica) {
    return Ed25519SecretKey.fromSeed(Merkle.leaf(entry("cosigner", replica)).bytes());
  }

  static byte[] entry(String history, long index) {
    return (history + " " + index).getBytes(UTF_8);
  }

  /** A tree that shares its first {@code shared} leaves with every other branch. */
  static MerkleTree branch(String name, int shared, int size) {
    MerkleTree tree = MerkleTree.inMemory();
    for (int i = 0; i < size; i++) {
      tree.append(Merkle.leaf(entry(i < shared ? "entry" : name, i)));
    }
    return tree;
  }

  static MerkleTree tree(int size) {
    return branch("", size, size);
  }

  HeadSignature signature(TreeHead head, int replica) {
    return new HeadSigner(policy, replica, logKey(replica), cosignerKey(replica)).sign(head, TIME);
  }

  SignedHead sign(TreeHead head, int... replicas) {
    return policy.assemble(
        head, Arrays.stream(replicas).mapToObj(r -> signature(head, r)).toList());
  }
}
