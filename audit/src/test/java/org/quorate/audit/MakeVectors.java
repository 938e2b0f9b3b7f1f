package org.quorate.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.quorate.base.Json;
import org.quorate.group.Entropy;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.lab.fixture.memory.RehearsalChannel;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.definition.AnswerText;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Languages;
import org.quorate.protocol.definition.Majority;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.QuestionRule;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.definition.Term;
import org.quorate.protocol.definition.Wording;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.entries.Close;
import org.quorate.protocol.entries.CloseHold;
import org.quorate.protocol.entries.CloseSignature;
import org.quorate.protocol.entries.Extension;
import org.quorate.protocol.entries.ExtensionSignature;
import org.quorate.protocol.entries.Notice;
import org.quorate.protocol.line.Greeting;
import org.quorate.protocol.line.Ticket;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.protocol.masking.CommitReply;
import org.quorate.protocol.masking.Delivery;
import org.quorate.protocol.masking.HiddenSeeds;
import org.quorate.protocol.masking.MaskJob;
import org.quorate.protocol.masking.MaskNote;
import org.quorate.protocol.masking.OpenReply;
import org.quorate.protocol.masking.RelayFrame;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.scheme.BallotScheme;
import org.quorate.protocol.scheme.TallyScheme;
import org.quorate.protocol.tally.PrivateSums;
import org.quorate.protocol.tally.PublicSums;
import org.quorate.tlog.ForkEvidence;
import org.quorate.tlog.MerkleTree;
import org.quorate.tlog.Receipt;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.TreeHead;

/** {@code main VERSION SCRATCH OUT} writes one version's vectors, with new keys. */
public final class MakeVectors {
  private static final int MEMBERS = 6;
  private static final Instant CLOSES = Instant.parse("2030-05-14T20:00:00Z");
  private static final Instant EXTENDED = Instant.parse("2030-05-14T22:00:00Z");

  /** North answers all four questions. South answers the first two, with a weight of 7. */
  private static final Sections SECTIONS =
      new Sections(
          2,
          List.of(2, 2),
          List.of(
              new Sections.Section("North", List.of(0, 1)),
              new Sections.Section("South", List.of(0))),
          List.of(new Sections.Band(0, 1, 3, 1, false), new Sections.Band(1, 7, 3, 1, false)),
          0);

  private final TestElection parties;
  private final Rehearsal election;
  private final Manifest manifest;
  private final Map<String, String> formats = new TreeMap<>();
  private final List<byte[]> log = new ArrayList<>();
  private final List<byte[]> ballots = new ArrayList<>();

  private MakeVectors(Path scratch) throws IOException {

    parties = new TestElection(plan().create(scratch));
    Definition plain = parties.manifest.definition();
    Definition definition =
        plain
            .with(Term.QUORUM, 3)
            .with(Term.REGISTRARS, 1)
            .with(Term.SPARES, 2)
            .with(Term.OWN_REPLICAS, List.of(1, 2, 0, 4, 0));
    List<AuthoritySecrets> secrets =
        IntStream.rangeClosed(1, 5).mapToObj(parties::secrets).toList();
    election = Rehearsal.of(definition, secrets);
    manifest = election.manifest();
  }

  public static void main(String[] args) throws IOException {
    if (args[0].equals("3-terms")) {
      new TermVectors(Path.of(args[1])).write(Path.of(args[2]));
      return;
    }
    if (!args[0].equals("3")) {
      throw new IllegalArgumentException("only the vectors 3 and 3-terms can be made again");
    }
    Path out = Path.of(args[2]);
    writeJson(out.resolve("sessions.json"), SessionVector.make());
    new MakeVectors(Path.of(args[1])).write(out);
  }

  private static LocalElection.Builder plan() {
    List<String> questions = List.of("Accounts?", "Merge?", "Chair", "Directors");
    LocalElection.Builder plan =
        LocalElection.offline(5, 4)
            .version(3)
            .title("Vectors")
            .questions(questions)
            .members(MEMBERS)
            .answersPerLane(3)
            .opens(Instant.parse("2030-05-01T09:00:00Z"))
            .closes(CLOSES)
            .spares(2)
            .sections(SECTIONS);
    List<String> three = List.of("A", "B", "C");
    List<String> four = List.of("A", "B", "C", "D");
    Wording french =
        new Wording(
            "fr",
            "Vecteurs",
            List.of("Comptes ?", "Fusion ?", "Présidence", "Conseil"),
            List.of(List.of(), List.of(), three, four));
    return plan.languages(new Languages("en", List.of(french)))
        .rules(
            List.of(
                QuestionRule.PLAIN,
                QuestionRule.yesOrNo(true, Majority.atLeast(2, 3)),
                QuestionRule.among(three, 1, Majority.MORE_THAN_HALF),
                QuestionRule.among(four, 3, Majority.PLURALITY)));
  }

  private void write(Path out) throws IOException {
    setUp();
    String code = election.credential(2).code(manifest);
    String answers = "yes,abstain,2,1+4";
    String keyRandom = HexFormat.of().formatHex(Entropy.bytes(128));
    String commitRandom = SessionVector.commitRandom(manifest.parameters().shape(2), true);
    cast(new VectorSession(manifest, code, 1, keyRandom, commitRandom), answers);
    vote(0, "no,yes,2,1+2+3");
    amendAndExtend();
    vote(MEMBERS, "yes,no,abstain,abstain");
    vote(3, "yes,yes", 1);
    vote(4, "no,yes");
    close();
    count();
    record(out.resolve("record"));

    // From the ballots above, and not from any tally.
    List<Long> yes = List.of(9L, 15L, 1L, 0L, 2L, 0L, 2L, 1L, 1L, 1L, 1L);
    String decisions = "carried;carried;lost,carried,lost;carried,tied,tied,tied";
    Vectors vectors =
        new Vectors(
            manifest.idHex(),
            code,
            answers,
            keyRandom,
            commitRandom,
            ballots.size(),
            yes,
            Arrays.stream(decisions.split(";")).map(each -> List.of(each.split(","))).toList(),
            formats);
    writeJson(out.resolve("vectors.json"), vectors);
  }

  static void writeJson(Path file, Object value) throws IOException {
    Files.createDirectories(file.getParent());
    Files.writeString(
        file, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n");
  }

  private void setUp() {
    log.add(put("manifest", manifest.encode()));
    put("definition", manifest.definition().encode());
    put("draft", manifest.draft().encode());
    put("roll_proof", election.rollProof(2).encode());
    for (int j = 1; j <= 5; j++) {
      put("secrets_" + j, election.secrets(j).encode());
    }
    String server = manifest.definition().authority(2).servers().getFirst();
    List<Notice.Change> changes =
        List.of(
            new Notice.Move(server, "moved.example:443"),
            new Notice.AddServer("added.example:443"));
    put("notice", Notice.sign(manifest, 2, changes, election.secrets(2)).encode());
    put("erased_secrets", election.secrets(1).erased().encode());
  }

  private void cast(VectorSession session, String answers) {
    RehearsalChannel channel = new RehearsalChannel(election, VectorSession.AWAY);
    Ticket ticket = Ticket.issue(manifest, 3, election.secrets(3), 2, 1_800_000_000_000L);
    put("greeting", new Greeting(ticket, List.of(4, 5), new byte[0]).encode());
    byte[] ballot =
        session.cast(
            answers,
            ticket,
            (request, reply, step, j, bytes) ->
                put(reply, channel.ask(step, j, put(request, bytes))));
    add(put("ballot", ballot));
    Parameters parameters = manifest.parameters();
    Delivery opened =
        Delivery.decode(
            parameters,
            CastingRequest.Step.OPEN,
            HexFormat.of().parseHex(formats.get("open_delivery")));
    byte[] id =
        OpenReply.decode(parameters.shape(2), put("open_reply", opened.openReply())).session();
    byte[] seed = HiddenSeeds.of(manifest, channel.sealerSecret()).get(3);
    MaskJob job = new MaskJob(2, 1, id, session.key.wrapKey(), seed);
    put("relay_frame", new RelayFrame(1, List.of(job)).encode());
    byte[] note = opened.notes().get(3);
    put("relay_reply", new RelayFrame.Reply(List.of(), List.of(note)).encode());
    byte[] unwrapped = session.key.wrapping(manifest, job, 3, note).unwrap(note);
    put("mask_reply", MaskNote.decode(parameters, unwrapped).mask());
    put("commit_mismatch", new CommitReply.Mismatch(channel.sealerSecret()).encode());
  }

  private void vote(int member, String answers, Integer... absent) {
    boolean[] marked = AnswerText.parse(manifest.parameters().shape(member).layout(), answers);
    add(election.ballots(member, List.of(marked), Set.of(absent)).getFirst());
  }

  private void add(byte[] ballot) {
    ballots.add(ballot);
    log.add(ballot);
  }

  private void amendAndExtend() {
    Amendment amendment = new Amendment(1, MEMBERS);
    MemberKey registrar = election.key(manifest.definition().registrarIndex(1));
    log.add(put("amendment", amendment.encode(List.of(amendment.sign(manifest, registrar)))));
    List<ExtensionSignature> signatures =
        IntStream.rangeClosed(1, 3)
            .mapToObj(j -> ExtensionSignature.sign(manifest, j, election.secrets(j), EXTENDED))
            .toList();
    put(
        "close_hold",
        CloseHold.sign(manifest, 1, election.secrets(1), manifest.definition().closes(), EXTENDED)
            .encode());
    put("extension_signature", signatures.getFirst().encode());
    log.add(put("extension", Extension.of(manifest, signatures).encode()));
  }

  private void close() {
    TreeHead head = TestElection.tree(log).head(log.size());
    byte[] ordered =
        put(
            "ordered_close",
            Close.ordered(manifest, parties.election.officerKeys().signing(), CLOSES, head)
                .encode(manifest));
    put("not_cast", NotCastVector.of(ordered));

    List<CloseSignature> signatures =
        IntStream.rangeClosed(2, 4)
            .mapToObj(j -> CloseSignature.sign(manifest, j, election.secrets(j), EXTENDED, head))
            .toList();
    put("close_signature", signatures.getFirst().encode());
    Close close = Close.scheduled(manifest, signatures);
    log.add(put("scheduled_close", close.encode(manifest)));
  }

  /** The result rests on the authorities whose slots were not fresh. */
  private void count() {
    List<VerifiedBallot> verified =
        BallotScheme.of(manifest).verifier(election).verify(ballots).stream()
            .map(Result::value)
            .toList();
    PublicSums sums = TallyScheme.of(manifest).publicSums();
    sums.add(verified);
    put("public_sums", sums.encode());
    for (int j : List.of(1, 4)) {
      PrivateSums own = TallyScheme.of(manifest).privateSums(j, election.secrets(j));
      own.add(verified);
      put("private_sums_" + j, own.encode());
    }
    byte[] root = TestElection.tree(log).root(log.size()).bytes();
    log.addAll(election.openings(ballots, log.size(), root).reversed());
    put("opening", log.getLast());
  }

  private void record(Path folder) throws IOException {
    parties.write(folder, manifest, log, 1, 2, 3);
    TestElection.put(folder.resolve("roll"), column("roll", election.roll()));
    MerkleTree tree = TestElection.tree(log);
    SignedHead head = parties.signHead(manifest, tree.head(3), 1, 2, 4);
    put("receipt", new Receipt(1, tree.inclusion(1, 3), head).encode());
    TreeHead other = TestElection.tree(List.of(log.get(0), log.get(2), log.get(1))).head(3);
    ForkEvidence fork = ForkEvidence.atOneSize(head, parties.signHead(manifest, other, 2, 3, 4));
    put("fork_evidence", fork.withContext(manifest.encode()).encode());
  }

  static byte[] column(String kind, byte[] entries) {
    byte[] file = Arrays.copyOf(("quorate-" + kind + "/1\n").getBytes(UTF_8), 32 + entries.length);
    System.arraycopy(entries, 0, file, 32, entries.length);
    return file;
  }

  private byte[] put(String name, byte[] bytes) {
    formats.put(name, HexFormat.of().formatHex(bytes));
    return bytes;
  }
}
