package org.quorate.lab.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.client.addresses.AddressBook;
import org.quorate.client.posting.LookUps;
import org.quorate.client.reading.CredentialStates;
import org.quorate.client.reading.Proven;
import org.quorate.client.site.Translation;
import org.quorate.consensus.Block;
import org.quorate.consensus.BlockId;
import org.quorate.consensus.Fetch;
import org.quorate.consensus.History;
import org.quorate.consensus.Message;
import org.quorate.consensus.QuorumCertificate;
import org.quorate.consensus.ReplicaSignature;
import org.quorate.consensus.Status;
import org.quorate.consensus.Vote;
import org.quorate.election.Card;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.lab.fixture.memory.CoercionTrial;
import org.quorate.lab.fixture.memory.LocalAuthority;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.net.HeldAnswer;
import org.quorate.net.Hold;
import org.quorate.net.Response;
import org.quorate.organiser.electionfile.ElectionFile;
import org.quorate.protocol.Amendment;
import org.quorate.protocol.AnswerText;
import org.quorate.protocol.Authenticator;
import org.quorate.protocol.AuthoritySecrets;
import org.quorate.protocol.BallotLayout;
import org.quorate.protocol.BallotVerifier;
import org.quorate.protocol.Beat;
import org.quorate.protocol.CastingRequest;
import org.quorate.protocol.Close;
import org.quorate.protocol.CloseHold;
import org.quorate.protocol.CloseSignature;
import org.quorate.protocol.CommitReply;
import org.quorate.protocol.Credential;
import org.quorate.protocol.Definition;
import org.quorate.protocol.Delivery;
import org.quorate.protocol.Extension;
import org.quorate.protocol.ExtensionSignature;
import org.quorate.protocol.Greeting;
import org.quorate.protocol.Languages;
import org.quorate.protocol.Manifest;
import org.quorate.protocol.MaskJob;
import org.quorate.protocol.MaskNote;
import org.quorate.protocol.MaskOrder;
import org.quorate.protocol.MaskReply;
import org.quorate.protocol.MaskRequest;
import org.quorate.protocol.Notice;
import org.quorate.protocol.OpenReply;
import org.quorate.protocol.OpenRequest;
import org.quorate.protocol.Opening;
import org.quorate.protocol.Parameters;
import org.quorate.protocol.PrivateSums;
import org.quorate.protocol.PublicSums;
import org.quorate.protocol.RelayFrame;
import org.quorate.protocol.RollProof;
import org.quorate.protocol.SealReply;
import org.quorate.protocol.Sealer;
import org.quorate.protocol.StandbyProofs;
import org.quorate.protocol.Step;
import org.quorate.protocol.SumsCipher;
import org.quorate.protocol.Term;
import org.quorate.protocol.Ticket;
import org.quorate.protocol.UnwrapKey;
import org.quorate.protocol.Voter;
import org.quorate.protocol.VoterSession;
import org.quorate.protocol.Wording;
import org.quorate.protocol.WrapKey;
import org.quorate.replica.sequencer.Ack;
import org.quorate.replica.sequencer.BatchHeader;
import org.quorate.replica.sequencer.Certificate;
import org.quorate.replica.sequencer.Envelope;
import org.quorate.replica.sequencer.Feed;
import org.quorate.replica.sequencer.HeadVote;
import org.quorate.replica.sequencer.Item;
import org.quorate.replica.sequencer.Payload;
import org.quorate.replica.sequencer.StretchMessage;
import org.quorate.replica.worker.Batch;
import org.quorate.tlog.Ed25519SecretKey;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.ForkEvidence;
import org.quorate.tlog.Frontier;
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

/** Every decoder of outside bytes, with a sample to start from. */
final class Decoders {
  /** May refuse with IllegalArgumentException or IOException; anything else is a finding. */
  interface Decode {
    void accept(byte[] input) throws IOException;
  }

  record Target(String name, byte[] sample, Decode decode) {
    /** Whether the input was accepted. */
    boolean run(byte[] input) {
      try {
        decode.accept(input);
        return true;
      } catch (IllegalArgumentException | IOException refused) {
        return false;
      }
    }

    @Override
    public String toString() {
      return name;
    }
  }

  static final List<Target> ALL = new Decoders().targets;

  private final List<Target> targets = new ArrayList<>();
  private final Random random = new Random(1);
  private final Rehearsal election = Rehearsal.create(new Parameters(3, 2, 3, 2, 5), random);
  private final Manifest manifest = election.manifest();
  private final Parameters parameters = manifest.parameters();
  private final byte[] ballot = election.ballot(1, new boolean[] {true, false, true});

  private Decoders() {
    entries();
    casting();
    log();
    board();
    targets.addAll(FileDecoders.targets(manifest, noise(32)));
    questions();
    transport();
  }

  static Target named(String name) {
    return ALL.stream().filter(target -> target.name().equals(name)).findFirst().orElseThrow();
  }

  private void add(String name, byte[] sample, Decode decode) {
    targets.add(new Target(name, sample, decode));
  }

  /** A format with one encoding for each value: what is accepted must encode to the same bytes. */
  private <T> void canonical(
      String name, T sample, Function<T, byte[]> encode, Function<byte[], T> decode) {
    add(
        name,
        encode.apply(sample),
        input -> {
          if (!Arrays.equals(input, encode.apply(decode.apply(input)))) {
            throw new AssertionError(name + " accepted a second encoding");
          }
        });
  }

  private void entries() {
    Definition definition = manifest.definition();
    canonical("point", Point.BASE, point -> point.add(Point.IDENTITY).encode(), Point::decode);
    canonical("scalar", Scalar.of(-1), Scalar::encode, Scalar::decode);
    canonical("definition", definition, Definition::encode, Definition::decode);
    canonical("manifest", manifest, Manifest::encode, Manifest::decode);
    Instant time = manifest.definition().closes();
    TreeHead first = new TreeHead(1, Merkle.leaf(manifest.encode()));
    var later =
        Stream.of(1, 3)
            .map(j -> ExtensionSignature.sign(manifest, j, election.secrets(j), time))
            .toList();
    var due =
        Stream.of(1, 3)
            .map(j -> CloseSignature.sign(manifest, j, election.secrets(j), time, first))
            .toList();
    canonical(
        "extension",
        Extension.of(manifest, later),
        Extension::encode,
        input -> Extension.decode(manifest, input));
    canonical(
        "close-hold",
        CloseHold.sign(manifest, 1, election.secrets(1), time, time),
        CloseHold::encode,
        input -> CloseHold.decode(manifest, input));
    SumsCipher cipher = new SumsCipher(manifest, election.secrets(1));
    add("encrypted-sums", cipher.encrypt(new byte[40]), cipher::decrypt);
    canonical(
        "extension-signature",
        later.getFirst(),
        ExtensionSignature::encode,
        input -> ExtensionSignature.decode(manifest, input));
    canonical(
        "close-signature",
        due.getFirst(),
        CloseSignature::encode,
        input -> CloseSignature.decode(manifest, input));
    canonical(
        "credential-states",
        new CredentialStates(true, BitSet.valueOf(new byte[] {5}), new BitSet(), new BitSet()),
        states -> states.encode(manifest.definition()),
        input -> CredentialStates.decode(manifest.definition(), input));
    canonical(
        "close",
        Close.scheduled(manifest, due),
        close -> close.encode(manifest),
        input -> Close.decode(manifest, input));
    canonical("secrets", election.secrets(1), AuthoritySecrets::encode, AuthoritySecrets::decode);
    canonical(
        "sums",
        new PublicSums(parameters),
        PublicSums::encode,
        input -> PublicSums.decode(parameters, input));
    canonical(
        "private-sums",
        new PrivateSums(manifest, 1, election.secrets(1)),
        PrivateSums::encode,
        input -> PrivateSums.decode(manifest, 1, election.secrets(1), input));
    BallotVerifier verifier = new BallotVerifier(manifest, election);
    add("ballot", ballot, input -> verifier.verify(List.of(input)).getFirst().value());
    add(
        "opening",
        election.openings(List.of(ballot), 3, new byte[32]).getFirst(),
        input -> Opening.decode(manifest, input));
    add(
        "code",
        utf8(election.credential(1).code(election.manifest())),
        input -> Credential.parse(election.manifest(), text(input)));
    List<Notice.Change> changes =
        List.of(
            new Notice.AddServer("a.example:443"),
            new Notice.Move("a.example:443", "b.example:443"));
    Notice notice = Notice.sign(manifest, 1, changes, election.secrets(1));
    AddressBook listed = new AddressBook(manifest.definition());
    add("notice", notice.encode(), input -> Notice.decode(manifest, input));
    add("notices", listed.with(notice).encode(), input -> listed.withAll(manifest, input));
    add(
        "roll-proof",
        election.rollProof(1).encode(),
        input -> RollProof.decode(input).verify(manifest, 1));
    add(
        "standby-proofs",
        election.standbyProofs(1, List.of(1, 3)).encode(),
        input -> StandbyProofs.decode(input).verify(manifest, 1));
  }

  private void casting() {
    Voter voter = new Voter(manifest);
    VoterSession session = voter.begin(election.key(2), 1);
    List<LocalAuthority> authorities =
        IntStream.rangeClosed(1, 3)
            .mapToObj(j -> new LocalAuthority(manifest, j, election, election.secrets(j), random))
            .toList();
    LocalAuthority sealer = authorities.getFirst();
    WrapKey key = UnwrapKey.draw(1, random).getFirst().wrapKey();
    MaskOrder all = new MaskOrder(List.of(1, 2, 3), key);
    byte[] open =
        step(voter::open, session, new OpenRequest(7, all, new Ticket(1, 9, new byte[64])));
    Sealer.Opened opened = sealer.open(List.of(open)).getFirst();
    byte[] id = step(voter::takeOpen, session, opened.reply().encode());
    List<byte[]> asks =
        List.copyOf(step(voter::requestMasks, session, MaskOrder.plain(all.wanted())).values());
    byte[] mask = new byte[0];
    for (int j = 1; j <= 3; j++) {
      mask = authorities.get(j - 1).masks(List.of(asks.get(j - 1))).getFirst();
      var _ = step(voter::takeMasks, session, Map.of(j, mask));
    }
    byte[] commit = step(voter::commit, session, new boolean[3]);
    byte[] committed = sealer.commit(List.of(opened.session()), List.of(commit)).getFirst();
    byte[] respond = step(voter::respond, session, committed);
    byte[] sealed = sealer.respond(List.of(opened.session()), List.of(respond)).getFirst();

    Authenticator authenticator = new Authenticator(manifest, 1, election);
    Decode request =
        input ->
            authenticator
                .authenticate(List.of(CastingRequest.decode(parameters, input)))
                .getFirst()
                .value();
    add("open", open, request);
    add("mask", asks.getFirst(), request);
    add("commit", commit, request);
    add("respond", respond, request);
    add(
        "open-order",
        open,
        input -> OpenRequest.of(parameters, CastingRequest.decode(parameters, input)));
    add(
        "mask-order",
        asks.getFirst(),
        input -> MaskRequest.of(parameters, CastingRequest.decode(parameters, input)));
    RelayFrame frame = new RelayFrame(2, List.of(new MaskJob(2, 2, id, key)));
    List<byte[]> wrapped = sealer.notes(frame.jobs());
    canonical(
        "relay-frame", frame, RelayFrame::encode, input -> RelayFrame.decode(parameters, input));
    canonical(
        "relay-reply",
        new RelayFrame.Reply(List.of(1, 3), wrapped),
        RelayFrame.Reply::encode,
        input -> frame.decodeReply(parameters, input));
    canonical(
        "greeting",
        new Greeting(new Ticket(1, 9, new byte[64]), List.of(2), new byte[5]),
        Greeting::encode,
        input -> Greeting.decode(parameters, input));
    canonical("beat", new Beat(Beat.Cause.CROWD, 900, 5000), Beat::encode, Beat::decode);
    canonical(
        "mask-note",
        new MaskNote(List.of(1, 3), mask),
        MaskNote::encode,
        input -> MaskNote.decode(parameters, input));
    canonical(
        "delivery",
        new Delivery(opened.reply().encode(), new TreeMap<>(Map.of(1, mask, 3, mask)), new byte[3]),
        Delivery::encode,
        input -> Delivery.decode(parameters, CastingRequest.Step.OPEN, input));
    canonical(
        "open-reply",
        opened.reply(),
        OpenReply::encode,
        input -> OpenReply.decode(parameters, input));
    canonical(
        "mask-reply",
        MaskReply.decode(parameters, mask),
        MaskReply::encode,
        input -> MaskReply.decode(parameters, input));
    canonical(
        "commit-reply",
        CommitReply.decode(parameters, committed),
        CommitReply::encode,
        input -> CommitReply.decode(parameters, input));
    canonical(
        "seal-reply",
        SealReply.decode(parameters, sealed),
        SealReply::encode,
        input -> SealReply.decode(parameters, input));
  }

  private static <I, O> O step(
      Function<List<Voter.In<I>>, List<Step<O>>> step, VoterSession session, I value) {
    return step.apply(List.of(new Voter.In<>(session, value))).getFirst().value();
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
    add("receipt", receipt, input -> Receipt.verify(input, tree.leaf(2), policy));
    add(
        "proven",
        new Proven(new byte[2], receipt).encode(),
        input -> Proven.decode(input).verify(policy));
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
        new Certificate(batch.header(), List.of(new Ack(1, noise(64)), new Ack(3, noise(64))));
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
            new Status(1, 2, 3, 2, 0, 1, true),
            new Fetch(1, parent),
            new History(List.of(block), finalization));
    Feed.Entry entry = new Feed.Entry(new Item(Item.Kind.EXTENSION, 1, 7, noise(32)), 0);
    canonical(
        "batch",
        batch,
        each -> Batch.of(each.header().origin(), each.header().lane(), each.entries()).encode(),
        Batch::decode);
    canonical("header", batch.header(), BatchHeader::encode, BatchHeader::decode);
    add("certificate", certificate.encode(), Certificate::decode);
    add("payload", Payload.encode(List.of(certificate)), Payload::decode);
    add(
        "envelope",
        new Envelope(List.of(certificate), messages, List.of(new HeadVote(4, noise(139), true)))
            .encode(),
        Envelope::decode);
    add("look-ups", LookUps.encode(List.of(7, 4_200_000)), LookUps::decode);
    add(
        "stretch-message",
        new StretchMessage(StretchMessage.Kind.DIGESTS, 3, 0, List.of(noise(32))).encode(),
        StretchMessage::decode);
    add(
        "feed",
        new Feed(
                1,
                List.of(new Feed.Batch(batch.digest(), 1, 2, List.of(entry))),
                2,
                2,
                noise(9),
                true)
            .encode(),
        Feed::decode);
  }

  private void questions() {
    BallotLayout layout = CoercionTrial.EVERY_KIND;
    Rehearsal mixed = Rehearsal.create(new Parameters(3, 2, layout, 5, 5, 2), random);
    Definition plain = mixed.manifest().definition();
    Wording own = plain.wordings().getFirst();
    Languages languages =
        new Languages("en", List.of(new Wording("pt-BR", "T", own.questions(), own.options())));
    canonical(
        "definition-terms",
        plain.with(Term.QUORUM, 2).with(Term.LANGUAGES, languages),
        Definition::encode,
        Definition::decode);
    String answers = "yes,abstain,2,1+3";
    add("answers", utf8(answers), input -> AnswerText.parse(layout, text(input)));
    BallotVerifier verifier = new BallotVerifier(mixed.manifest(), mixed);
    add(
        "ballot-with-pads",
        mixed.ballots(0, List.of(AnswerText.parse(layout, answers)), Set.of(2)).getFirst(),
        input -> verifier.verify(List.of(input)).getFirst().value());
    Path file = FileDecoders.scratchFile();
    List<Card> cards =
        List.of(
            Card.of(plain.authority(1)), Card.of(plain.authority(2)), Card.of(plain.replica(1)));
    add(
        "translation",
        utf8("{\"version\": \"1\", \"lang\": \"de\", \"early.text\": \"Beginn: {opens}\"}"),
        input -> Translation.read(Files.write(file, input)));
    add(
        "question-tables",
        utf8(
            """
            version = 1
            languages = ["en", "fr"]
            title = "t"
            members = 5
            quorum = "40%"
            time_zone = "UTC"
            opens = "2030-01-01 09:00"
            closes = "2030-01-02 09:00"
            allow_fewer_replicas = true
            authority = [{ name = "a", address = "a:443" }, { name = "b", address = "b:443" }]
            replica = [{ name = "r", address = "r:443", peer_address = "r:7000" }]
            [[question]]
            text = { en = "q", fr = "q" }
            majority = "more than 2/3"
            description = { en = "d", fr = "e" }
            options = ["a", { en = "b", fr = "c" }, { text = "f", link = "https://g.example/h" }]
            choose = 2
            """),
        input ->
            ElectionFile.read(
                file,
                text(input),
                (role, n) -> cards.get(role.equals("replica") ? 2 : n % 2),
                new byte[32]));
  }

  private void transport() {
    byte[] head = HeldAnswer.head(Response.text(409, "").withHeader("notices", "ab"));
    add(
        "held-answer",
        ByteBuffer.allocate(6 + head.length).put(HeldAnswer.beat(noise(5))).put(head).array(),
        input -> {
          HeldAnswer.Head whole = new HeldAnswer(_ -> {}).read(ByteBuffer.wrap(input));
          HeldAnswer reader = new HeldAnswer(new Hold()::beat);
          HeldAnswer.Head pieced = null;
          for (int at = 0; at < input.length && pieced == null; at++) {
            pieced = reader.read(ByteBuffer.wrap(input, at, 1));
          }
          if (!Objects.equals(whole, pieced)) {
            throw new AssertionError("a held answer reads differently in pieces");
          }
        });
  }

  private byte[] noise(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  static byte[] utf8(String text) {
    return text.getBytes(UTF_8);
  }

  static String text(byte[] input) {
    return new String(input, UTF_8);
  }
}
