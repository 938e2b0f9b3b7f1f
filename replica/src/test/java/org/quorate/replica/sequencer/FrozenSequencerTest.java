package org.quorate.replica.sequencer;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.ByteWriter;
import org.quorate.base.Disk;
import org.quorate.base.FolderDisk;
import org.quorate.base.FolderStamp;
import org.quorate.consensus.Block;
import org.quorate.consensus.BlockId;
import org.quorate.consensus.Digest;
import org.quorate.consensus.Fetch;
import org.quorate.consensus.History;
import org.quorate.consensus.Message;
import org.quorate.consensus.QuorumCertificate;
import org.quorate.consensus.ReplicaSignature;
import org.quorate.consensus.Status;
import org.quorate.consensus.Vote;
import org.quorate.group.SigningKey;
import org.quorate.group.VerifyingKey;
import org.quorate.replica.Frozen;

/** A sequencer writes the frozen bytes of each message and file, and reads them back. */
class FrozenSequencerTest {
  private static final String OWNER = SequencerCore.owner(LocalBoard.MANIFEST, 2);

  private static final BatchHeader BALLOTS = new BatchHeader(2, 300, LocalBoard.ballots(0, 2));
  private static final BatchHeader EVERY_KIND =
      new BatchHeader(
          3,
          7,
          List.of(
              new Item(Item.Kind.BALLOT, 4_199_999, filled(32, 1)),
              new Item(Item.Kind.AMENDMENT, 5, 12, filled(32, 2)),
              new Item(Item.Kind.EXTENSION, 0, 1_900_000_000_000L, filled(32, 3)),
              new Item(Item.Kind.CLOSE, 2, 9, filled(32, 4)),
              new Item(Item.Kind.OPENING, 6, filled(32, 5))));
  private static final Certificate CERTIFICATE =
      new Certificate(
          EVERY_KIND, List.of(new Ack(1, true, filled(64, 6)), new Ack(4, false, filled(64, 7))));
  private static final Block BLOCK = block(3, BlockId.GENESIS, BALLOTS);
  private static final QuorumCertificate FINALIZATION = finalization(BLOCK);
  private static final List<Message> MESSAGES =
      List.of(
          BLOCK,
          new Vote(Vote.Kind.NOTARIZE, BLOCK.id(), filled(64, 8)),
          new Vote(Vote.Kind.NULLIFY, BlockId.dummy(4), filled(64, 9)),
          FINALIZATION,
          new Status(1, 7, 2, 3, 4, 5, 6, true, 0, 0),
          new Fetch(1, BLOCK.id(), 4096),
          new History(List.of(BLOCK), FINALIZATION));

  private final Path folder;
  private final Disk disk;

  FrozenSequencerTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    disk = new FolderDisk(folder);
  }

  private static byte[] filled(int length, int value) {
    byte[] bytes = new byte[length];
    Arrays.fill(bytes, (byte) value);
    return bytes;
  }

  private static Block block(long round, BlockId parent, BatchHeader batch) {
    Certificate certificate = new Certificate(batch, List.of(new Ack(1, true, filled(64, 10))));
    return new Block(round, parent, LocalBoard.firstVersion(Payload.encode(List.of(certificate))));
  }

  private static QuorumCertificate finalization(Block block) {
    return new QuorumCertificate(
        Vote.Kind.FINALIZE, block.id(), List.of(new ReplicaSignature(2, filled(64, 11))));
  }

  private void assertFrozen(String file) throws IOException {
    Frozen.same("file-" + file, Files.readAllBytes(folder.resolve(file)));
  }

  private ChainStore openChain() {
    return new ChainStore(
        disk,
        OWNER,
        Long.MAX_VALUE,
        Stretch.Length.USUAL,
        new Ledger(LocalBoard.MANIFEST, LocalBoard.LIMITS));
  }

  @Test
  void envelopesCertificatesAndFeeds() {
    Envelope envelope =
        new Envelope(
            List.of(CERTIFICATE),
            MESSAGES,
            List.of(new HeadVote(7, filled(9, 12), true)),
            List.of(new BatchAck(Digest.of(filled(32, 14)), new Ack(2, false, filled(64, 15)))));
    Frozen.same("envelope", Envelope.decode(Frozen.same("envelope", envelope.encode())).encode());
    assertEquals(CERTIFICATE, Certificate.decode(Frozen.same("certificate", CERTIFICATE.encode())));
    byte[] payload = Frozen.same("payload-3", Payload.encode(List.of(CERTIFICATE)));
    assertEquals(List.of(CERTIFICATE), Payload.decode(Frozen.read("payload")));
    assertEquals(List.of(CERTIFICATE), Payload.decode(payload));
    List<Feed.Entry> entries = List.of(new Feed.Entry(EVERY_KIND.items().get(1), 511));
    Feed.Batch batch = new Feed.Batch(EVERY_KIND.digest(), 2, 300, entries);
    Feed feed = new Feed(5, List.of(batch), 9, 8, filled(3, 13), true, 500);
    Frozen.same("feed", Feed.decode(Frozen.same("feed", feed.encode())).encode());
  }

  @Test
  void everyKindOfStretchMessage() {
    for (StretchMessage.Kind kind : StretchMessage.Kind.values()) {
      List<byte[]> parts =
          switch (kind) {
            case DIGESTS -> List.of(filled(32, 14));
            case SIGNATURE -> List.of(filled(64, 14));
            case SEAL ->
                List.of(
                    new StretchSeal(1, List.of(new ReplicaSignature(2, filled(64, 14)))).encode(),
                    filled(32, 14));
            default -> List.of(filled(8, 14));
          };
      StretchMessage message = new StretchMessage(kind, 70_000, 3, parts);
      String name = "stretch-message-" + kind.name().toLowerCase(Locale.ROOT).replace('_', '-');
      assertEquals(kind, StretchMessage.decode(Frozen.same(name, message.encode())).kind());
    }
  }

  /**
   * Signatures are random, so the frozen ones must still verify. That pins labels and statements.
   */
  @Test
  void acksAndVotesStillVerify() {
    Committee committee =
        new Committee(filled(32, 15), List.of(VerifyingKey.decode(Frozen.read("signing-key"))));
    List<Ack> acks =
        List.of(
            new Ack(1, true, Frozen.read("ack-verified")),
            new Ack(1, false, Frozen.read("ack-stored")));
    assertArrayEquals(new boolean[] {true, true}, committee.checkAcks(BALLOTS.digest(), acks));
    byte[] statement = Vote.statement(Vote.Kind.FINALIZE, BLOCK.id());
    List<ReplicaSignature> vote = List.of(new ReplicaSignature(1, Frozen.read("vote")));
    assertTrue(committee.votes(SigningKey.generate()).verify(statement, vote)[0]);
  }

  @Test
  void theJournalTheMarkAndTheJoiningFile() throws IOException {
    List<Message> journalled = MESSAGES.subList(0, 4);
    try (Journal journal = new Journal(disk, OWNER, Long.MAX_VALUE, _ -> {})) {
      journal.append(journalled);
    }
    assertFrozen("journal");
    List<Message> read = new ArrayList<>();
    new Journal(disk, OWNER, Long.MAX_VALUE, read::add).close();
    assertArrayEquals(encode(journalled), encode(read));

    new HighWaterMark(disk, OWNER).raise(FINALIZATION);
    assertFrozen("reached");
    assertEquals(BLOCK.id(), new HighWaterMark(disk, OWNER).mark().subject());

    new Joining(disk, new StartPermit(Instant.EPOCH, InstantSource.system()))
        .update(false, true, false);
    assertFrozen("joining");
  }

  private static byte[] encode(List<Message> messages) {
    return new ByteWriter().countedList(messages, Message::writeTagged).bytes();
  }

  @Test
  void theChainAndWhatIsCutFromIt() throws IOException {
    try (ChainStore chain = openChain()) {
      chain.append(new History(List.of(BLOCK), FINALIZATION));
    }
    assertFrozen("chain");
    try (Disk.File chain = disk.open("chain")) {
      chain.append(filled(20, 16));
    }
    try (ChainStore chain = openChain()) {
      assertEquals(BLOCK.id(), chain.committed());
    }
    assertFrozen("chain-tails");
  }

  /** Replicas agree on stretches by digest, so where each one ends is part of the format. */
  @Test
  void stretchesEndAfterTheSameBlocksAndEntries() throws IOException {
    try (ChainStore chain = openChain()) {
      chain.append(new History(List.of(BLOCK), FINALIZATION));
      while (chain.stretches().digest(0) == null) {
        BlockId parent = chain.committed();
        chain.append(
            new History(List.of(new Block(parent.round() + 1, parent, new byte[0])), null));
        chain.sync();
      }
      assertFrozen("stretches");
      for (int member = 2; chain.stretches().digest(1) == null; member++) {
        BatchHeader one = new BatchHeader(1, 0, LocalBoard.ballots(2 * member, 2 * member + 2));
        BlockId parent = chain.committed();
        chain.append(new History(List.of(block(parent.round() + 1, parent, one)), null));
      }
      Frozen.same("digest-of-full-stretch", chain.stretches().digest(1).bytes());
    }
    Files.delete(folder.resolve("chain"));
    try (ChainStore chain = openChain()) {
      assertEquals(BALLOTS.digest(), chain.batches(1, 3).getFirst().digest());
    }
  }

  /** The time differs for each stamp, so the sample is that of a folder which was copied. */
  @Test
  void theStamp() throws IOException {
    FolderStamp stamp = new FolderStamp(folder);
    Files.writeString(folder.resolve("stamp"), "quorate/stamp/1 7 7\n");
    assertTrue(stamp.showsCopy());
    stamp.renew(1);
    String written = Files.readString(folder.resolve("stamp"));
    assertEquals("quorate/stamp/1 7 7\n", written.replaceAll("\\d{13}", "7"));
  }

  @Test
  void aRestoredLog() throws IOException {
    try (RestoredLog log = new RestoredLog(folder, LocalBoard.MANIFEST, LocalBoard.LIMITS, 2, 0)) {
      log.add(BALLOTS);
      log.finish();
    }
    Frozen.same("file-stretches-restored", Files.readAllBytes(folder.resolve("stretches")));
  }
}
