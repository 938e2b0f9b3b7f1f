package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.ByteWriter;
import org.quorate.base.DataFolder;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.health.ReplicaStatus;
import org.quorate.boardclient.posting.LookUps;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.boardclient.reading.HeadFile;
import org.quorate.boardclient.reading.Proven;
import org.quorate.election.ElectionFolder;
import org.quorate.net.Health;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.replica.Frozen;
import org.quorate.replica.sequencer.Sequencer;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.Policy;
import org.quorate.tlog.SignedHead;

/** A worker writes the frozen bytes of each message and file, and reads them back. */
class FrozenWorkerTest {
  private static final Path RECORD = Path.of("../testdata/vectors/version-2/record");
  private static final Batch BATCH = Batch.of(3, 300, List.of(ballot(7), ballot(4_199_999)));

  @TempDir Path folder;

  /** It only looks like one. */
  private static byte[] ballot(int member) {
    return ByteBuffer.allocate(100).putShort((short) 0x0101).putInt(member).array();
  }

  @Test
  void messages() {
    Batch read = Batch.decode(Frozen.same("batch", BATCH.encode()));
    Frozen.same("digest-of-batch", read.digest().bytes());
    Frozen.same("fetch", PeerProtocol.join(List.of(read.digest().bytes())));
    assertEquals(258, PeerProtocol.decodeSize(Frozen.same("size", PeerProtocol.encodeSize(258))));
    byte[] proven = Frozen.same("proven", new Proven(ballot(7), new byte[] {1, 2}).encode());
    assertArrayEquals(ballot(7), Proven.decode(proven).entry());
    List<Integer> members = List.of(7, 4_199_999);
    assertEquals(members, LookUps.decode(Frozen.same("hints", LookUps.encode(members))));
  }

  @Test
  void credentialsAndStatus() throws IOException {
    Manifest manifest = ElectionFolder.readManifest(RECORD);
    var states = new CredentialStates(true, bits(0b101), bits(0b10), bits(1 << 8));
    Frozen.same("credentials", states.encode(manifest.definition()));
    var own = new Sequencer.Status(9, 2, 30, true, false);
    Frozen.same("status-of-sequencer", Response.json(own).body());
    var status =
        new ReplicaStatus(
            "ab",
            3,
            1,
            Health.cutOff("why"),
            true,
            30,
            28,
            true,
            9,
            2,
            List.of(4),
            5,
            Instant.ofEpochMilli(6),
            40);
    Frozen.same("status-of-worker", Response.json(status).body());
  }

  private static BitSet bits(long word) {
    return BitSet.valueOf(new long[] {word});
  }

  @Test
  void theNotices() throws IOException {
    Manifest manifest = ElectionFolder.readManifest(RECORD);
    byte[] file = Frozen.read("file-notices");
    AddressBook book = new AddressBook(manifest.definition()).withAll(manifest, file);
    assertTrue(book.hasNotices());
    Frozen.same("file-notices", book.encode());
  }

  @Test
  void whatIsLeftOfABatch() {
    byte[] damaged = Frozen.read("file-segment");
    Frozen.same(
        "remains", PeerProtocol.join(BatchRemains.find(List.of(BATCH.digest()), List.of(damaged))));
  }

  @Test
  void aSegment() throws IOException {
    try (BatchStore store = new BatchStore(folder)) {
      store.put(List.of(BATCH));
    }
    Frozen.same("file-segment", Files.readAllBytes(folder.resolve("segment-000001")));
    try (BatchStore store = new BatchStore(folder)) {
      store.indexEarlierRuns();
      assertArrayEquals(BATCH.encode(), store.get(BATCH.digest()));
    }
  }

  @Test
  void theSavedHead() throws IOException {

    Policy policy = Policy.parse(Files.readAllBytes(RECORD.resolve("policy")));
    SignedHead head = policy.verify(Files.readAllBytes(RECORD.resolve("checkpoint")));
    new HeadFile(folder, "head", policy).raise(head);
    byte[] slot = Frozen.same("file-head", Files.readAllBytes(folder.resolve("head")));
    Files.write(folder.resolve("head"), new ByteWriter().raw(new byte[69_632]).raw(slot).bytes());
    assertEquals(Optional.of(head), new HeadFile(folder, "head", policy).highest());
  }

  @Test
  void aBundleAndTheOwnersMark() throws IOException {
    new BundleFiles(folder).write(1234, EntryBundle.encode(BATCH.entries()));
    Frozen.same("file-bundle", Files.readAllBytes(folder.resolve("record/tile/entries/x001/234")));
    try (DataFolder data = DataFolder.open(folder)) {
      data.claim("replica", "ab".repeat(32), 3);
    }
    Frozen.same("file-owner", Files.readAllBytes(folder.resolve("owner")));
  }
}
