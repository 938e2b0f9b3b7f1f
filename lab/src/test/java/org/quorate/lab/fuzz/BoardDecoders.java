package org.quorate.lab.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.quorate.lab.fuzz.Decoders.text;
import static org.quorate.lab.fuzz.Decoders.utf8;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.quorate.base.Require;
import org.quorate.boardclient.closing.WillingSpans;
import org.quorate.boardclient.orders.AmendmentGroup;
import org.quorate.boardclient.posting.Duty;
import org.quorate.boardclient.posting.LookUps;
import org.quorate.boardclient.reading.LastEntries;
import org.quorate.boardclient.reading.NotCast;
import org.quorate.boardclient.reading.Proven;
import org.quorate.boardclient.reading.Tail;
import org.quorate.consensus.Block;
import org.quorate.consensus.BlockId;
import org.quorate.consensus.Fetch;
import org.quorate.consensus.History;
import org.quorate.consensus.Message;
import org.quorate.consensus.QuorumCertificate;
import org.quorate.consensus.ReplicaSignature;
import org.quorate.consensus.Status;
import org.quorate.consensus.Vote;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.ballot.BallotRoots;
import org.quorate.protocol.batch.Roots;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Term;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.entries.Close;
import org.quorate.protocol.journal.Contents;
import org.quorate.protocol.journal.JournalKeeper;
import org.quorate.protocol.journal.JournalKey;
import org.quorate.protocol.journal.JournalReply;
import org.quorate.protocol.journal.JournalRequest;
import org.quorate.protocol.journal.TermClaim;
import org.quorate.protocol.journal.Transaction;
import org.quorate.protocol.journal.TransactionHeader;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.roll.OfficeNote;
import org.quorate.replica.sequencer.Ack;
import org.quorate.replica.sequencer.BatchAck;
import org.quorate.replica.sequencer.BatchHeader;
import org.quorate.replica.sequencer.Certificate;
import org.quorate.replica.sequencer.Envelope;
import org.quorate.replica.sequencer.Feed;
import org.quorate.replica.sequencer.HeadVote;
import org.quorate.replica.sequencer.Item;
import org.quorate.replica.sequencer.Payload;
import org.quorate.replica.sequencer.SequencerStanding;
import org.quorate.replica.sequencer.StretchMessage;
import org.quorate.replica.sequencer.StretchSeal;
import org.quorate.replica.worker.Batch;
import org.quorate.replica.worker.PeerProtocol;
import org.quorate.tlog.Ed25519SecretKey;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.ForkEvidence;
import org.quorate.tlog.Frontier;
import org.quorate.tlog.Hash;
import org.quorate.tlog.HeadSignature;
import org.quorate.tlog.HeadSigner;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.MerkleTree;
import org.quorate.tlog.Policy;
import org.quorate.tlog.Receipt;
import org.quorate.tlog.ReplicaKeys;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.Tile;
import org.quorate.tlog.TreeHead;

/** The decoders of the log's formats and of the replicas' messages. */
final class BoardDecoders extends Samples {
  BoardDecoders() {
    log();
    board();
  }

  private void log() {
    List<Ed25519SecretKey> keys =
        Stream.generate(() -> Ed25519SecretKey.fromSeed(noise(32))).limit(2).toList();
    Policy policy =
        Policy.of(
            "example",
            List.of(new ReplicaKeys(keys.get(0).verifyingKey(), keys.get(1).verifyingKey())));
    HeadSigner signer = new HeadSigner(policy, 1, keys.get(0), keys.get(1));
    Function<TreeHead, SignedHead> sign =
        head -> policy.assemble(head, List.of(signer.sign(head, 1)));
    MerkleTree tree = MerkleTree.inMemory();
    Frontier frontier = new Frontier();
    for (int i = 0; i < 7; i++) {
      tree.append(Merkle.leaf(new byte[i]));
      frontier.append(tree.leaf(i));
    }
    SignedHead head = sign.apply(tree.head(7));
    byte[] receipt = new Receipt(2, tree.inclusion(2, 7), head).encode();
    byte[] evidence =
        ForkEvidence.between(sign.apply(new TreeHead(3, tree.leaf(0))), head, tree)
            .withContext(noise(9))
            .encode();
    add("policy", policy.encode(), Policy::parse);
    add("checkpoint", head.note(), policy::verify);
    add(
        "last-entries",
        new LastEntries(head, List.of(noise(40), noise(3))).encode(),
        input -> LastEntries.decode(policy, input));
    add("receipt", receipt, input -> Receipt.verify(input, tree.leaf(2), policy));
    add(
        "proven",
        new Proven(new byte[2], receipt).encode(),
        input -> Proven.decode(input).verify(policy));
    canonical(
        "not-cast",
        new NotCast(
            new TreeMap<>(Map.of(1, new byte[64], 3, new byte[64])),
            new Proven(new byte[2], receipt)),
        NotCast::encode,
        NotCast::decode);
    add("evidence", evidence, input -> ForkEvidence.verify(input, policy));
    add("evidence-context", evidence, ForkEvidence::context);
    canonical(
        "head-signature",
        signer.sign(tree.head(7), 1),
        HeadSignature::encode,
        HeadSignature::decode);
    canonical("frontier", frontier, Frontier::encode, Frontier::decode);
    canonical(
        "bundle",
        List.of(noise(3), noise(9)),
        EntryBundle::encode,
        input -> EntryBundle.decode(input, 2));
    add("tile", utf8("tile/0/x001/234.p/5"), input -> Tile.parse(text(input)).end());
  }

  private void board() {
    Batch batch =
        Batch.of(
            1,
            2,
            List.of(
                ballot,
                new Close.Version1(null).encode(manifest),
                new Amendment(1, 6).encode(List.of(noise(64)))));
    Certificate certificate =
        new Certificate(
            batch.header(), List.of(new Ack(1, true, noise(64)), new Ack(3, true, noise(64))));
    BlockId parent = new BlockId(2, batch.digest());
    Block block = new Block(3, parent, noise(20));
    QuorumCertificate finalization =
        new QuorumCertificate(
            Vote.Kind.FINALIZE, block.id(), List.of(new ReplicaSignature(1, noise(64))));
    List<Message> messages =
        List.of(
            block,
            finalization,
            new Vote(Vote.Kind.NOTARIZE, parent, noise(64)),
            new Status(1, 1, 2, 3, 2, 0, 1, true, 0, 0),
            new Fetch(1, parent, 4096),
            new History(List.of(block), finalization));
    Feed.Entry entry = new Feed.Entry(new Item(Item.Kind.EXTENSION, 1, 7, noise(32)), 0);
    canonical(
        "batch",
        batch,
        each -> Batch.of(each.header().origin(), each.header().lane(), each.entries()).encode(),
        Batch::decode);
    BallotRoots roots = new BallotRoots(new Roots(noise(64)), new Roots(noise(32)));
    canonical(
        "batch-with-roots",
        batch.withRoots(batch.entries().stream().map(_ -> roots).toList()),
        Batch::encodeForVerifier,
        Batch::decode);
    canonical(
        "digests",
        List.of(batch.digest(), batch.digest()),
        PeerProtocol::encodeDigests,
        PeerProtocol::decodeDigests);
    canonical("header", batch.header(), BatchHeader::encode, BatchHeader::decode);
    add("certificate", certificate.encode(), Certificate::decode);
    byte[] order =
        new Close.Ordered(Instant.EPOCH, new TreeHead(1, Merkle.leaf(ballot)), noise(64))
            .encode(manifest);
    add(
        "certificate of an order",
        new Certificate(Batch.of(1, 2, List.of(order)).header(), certificate.acks(), order)
            .encode(),
        Certificate::decode);
    add(
        "willing spans",
        "0 5/9\n2 6/8".getBytes(UTF_8),
        bytes ->
            Require.that(WillingSpans.parse(new String(bytes, UTF_8)).isPresent(), "no answer"));
    add("payload", Payload.encode(List.of(certificate)), Payload::decode);
    add(
        "envelope",
        new Envelope(
                List.of(certificate),
                messages,
                List.of(new HeadVote(4, noise(139), true)),
                List.of(new BatchAck(certificate.digest(), certificate.acks().getFirst())))
            .encode(),
        Envelope::decode);
    add("look-ups", LookUps.encode(List.of(7, 4_200_000)), LookUps::decode);
    canonical(
        "stretch-seal",
        new StretchSeal(3, List.of(new ReplicaSignature(2, noise(64)))),
        StretchSeal::encode,
        StretchSeal::decode);
    Rehearsal amendable =
        Rehearsal.of(
            manifest.definition().with(Term.REGISTRARS, 1),
            List.of(election.secrets(1), election.secrets(2), election.secrets(3)));
    MemberKey registrar = amendable.key(amendable.manifest().definition().registrarIndex(1));
    journal(amendable, registrar);
    Manifest office = amendable.manifest();
    add(
        "office-note",
        OfficeNote.sign(
            office,
            registrar,
            amendable.rollProof(registrar.member()),
            OfficeNote.Use.REPORT,
            noise(32)),
        input -> OfficeNote.verify(office, null, OfficeNote.Use.REPORT, input));
    canonical("tail", new Tail(7, List.of(noise(40), noise(3))), Tail::encode, Tail::decode);
    canonical(
        "standing",
        new SequencerStanding(
            new TreeHead(9, Hash.of(noise(32))), new TreeHead(11, Merkle.EMPTY), 5, 0, true),
        SequencerStanding::encode,
        SequencerStanding::decode);
    add(
        "stretch-message",
        new StretchMessage(StretchMessage.Kind.DIGESTS, 3, 0, List.of(noise(32))).encode(),
        StretchMessage::decode);
    add("duty", new Duty(4, 32, List.of(2, 7)).encode(), Duty::decode);
    add(
        "feed",
        new Feed(
                1,
                List.of(new Feed.Batch(batch.digest(), 1, 2, List.of(entry))),
                2,
                2,
                noise(9),
                true,
                0)
            .encode(),
        Feed::decode);
  }

  private void journal(Rehearsal amendable, MemberKey registrar) {
    JournalKey key = new JournalKey(amendable.manifest(), registrar, noise(32));
    byte[] entry = new Amendment(1, 6).encode(List.of(noise(64)));
    Contents contents = new Contents(List.of(entry), List.of(new Amendment(2, 7, true)), noise(9));
    Transaction first = Transaction.sign(key, 5, 1, TransactionHeader.START, Contents.NONE);
    Transaction second = Transaction.sign(key, 5, 2, first.header().hash(), contents);
    TermClaim claim = TermClaim.sign(key, 5);
    add("journal-transaction", second.encode(), input -> Transaction.claimed(input).open(key));
    add(
        "journal-append",
        new JournalRequest.Append(claim, List.of(first, second)).sign(key, 2),
        input -> JournalRequest.decode(key.author(), 2, false, input));
    add(
        "journal-read",
        JournalRequest.unsigned(1, new JournalRequest.Read(3)),
        input -> JournalRequest.decode(key.author(), 2, true, input));
    canonical(
        "journal-reply",
        new JournalReply(
            JournalReply.Result.GAP,
            true,
            Optional.of(claim),
            Optional.of(second.header()),
            List.of(first)),
        JournalReply::encode,
        input -> JournalReply.decode(key.author(), input));
    add("journal-record", first.encode(), input -> new JournalKeeper(1 << 20).replay(input, 0));
    canonical(
        "amendment-group",
        List.of(entry, entry),
        entries -> AmendmentGroup.request(entries).body(),
        AmendmentGroup::decode);
  }
}
