package org.quorate.boardclient.reading;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.quorate.base.Futures;
import org.quorate.tlog.Ed25519SecretKey;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.HeadSigner;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.MerkleTree;
import org.quorate.tlog.Policy;
import org.quorate.tlog.ReplicaKeys;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.Tile;
import org.quorate.tlog.TreeHead;

/** Serves one history from memory, under whatever head and with whatever fault a test gives it. */
final class FakeReplica implements RecordSource {
  static final Policy POLICY =
      Policy.of(
          "example.org/log",
          IntStream.rangeClosed(1, 4)
              .mapToObj(r -> new ReplicaKeys(key(r).verifyingKey(), key(-r).verifyingKey()))
              .toList());
  static final BundleRoom ROOM = new BundleRoom(Integer.MAX_VALUE);

  /** Stands between a file and its reader. */
  interface Fault {
    byte[] serve(String path, byte[] right) throws IOException, InterruptedException;
  }

  final Queue<String> asked = new ConcurrentLinkedQueue<>();
  volatile Fault fault = (_, right) -> right;
  volatile SignedHead head;

  private final long forkAt;
  private final MerkleTree tree = MerkleTree.inMemory();

  private FakeReplica(long forkAt) {
    this.forkAt = forkAt;
  }

  static FakeReplica honest(long size) {
    return new FakeReplica(Long.MAX_VALUE).show(size, 1, 2, 3);
  }

  /** A replica whose entries differ from the honest ones from {@code forkAt} on. */
  static FakeReplica forked(long forkAt, long size, int... signers) {
    return new FakeReplica(forkAt).show(size, signers);
  }

  private static Ed25519SecretKey key(int number) {
    return Ed25519SecretKey.fromSeed(Merkle.leaf(new byte[] {(byte) number}).bytes());
  }

  FakeReplica show(long size, int... signers) {
    LongStream.range(tree.size(), size).forEach(i -> tree.append(Merkle.leaf(entry(i))));
    TreeHead unsigned = tree.head(size);
    head =
        POLICY.assemble(
            unsigned,
            Arrays.stream(signers)
                .mapToObj(r -> new HeadSigner(POLICY, r, key(r), key(-r)).sign(unsigned, 0))
                .toList());
    return this;
  }

  FakeReplica with(Fault other) {
    fault = other;
    return this;
  }

  byte[] entry(long position) {
    return ((position < forkAt ? "entry " : "other ") + position).getBytes(UTF_8);
  }

  @Override
  public InputStream open(String path, long offset) throws IOException {
    asked.add(path);
    try {
      InputStream in = new ByteArrayInputStream(fault.serve(path, file(path)));
      in.skipNBytes(offset);
      return in;
    } catch (InterruptedException e) {
      throw Futures.interrupted();
    }
  }

  private byte[] file(String path) throws IOException {
    if (path.equals("checkpoint")) {
      return head.note();
    }
    Tile tile = Tile.parse(path);
    if (tile.end() > head.size()) {
      throw new NoSuchFileException(path);
    }
    if (!tile.isEntries()) {
      return tree.tile(tile);
    }
    List<byte[]> entries =
        LongStream.range(tile.start(), tile.end()).mapToObj(this::entry).toList();
    return EntryBundle.encode(entries);
  }
}
