import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.quorate.base.Json;
import org.quorate.election.OfficerKeyring;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.memory.LocalCaster;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.definition.*;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.roll.EnvelopeCode;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.scheme.BallotScheme;
import org.quorate.protocol.scheme.TallyScheme;
import org.quorate.tlog.*;

/**
 * Holds the election in each given folder's plan.json with no nodes. It writes there the record, as
 * `log`, and with paper the paper officer's key and each member's envelope code.
 */
public final class HoldOffline {
  public record Question(
      String method, List<String> options, int choose, int top, boolean abstain, Majority majority) {
    QuestionRule rule() {
      if (!method.equals("VOTES")) {
        return QuestionRule.counted(CountingMethod.valueOf(method), options, choose, top);
      }
      return options.isEmpty()
          ? QuestionRule.yesOrNo(abstain, majority)
          : QuestionRule.among(options, choose, majority);
    }
  }

  /** {@code online} has the answers of each roll index that votes, as `quorate vote` takes them. */
  public record Plan(
      List<Question> questions, Sections sections, int quorum, boolean paper, Map<Integer, String> online, List<Amendment> amendments) {}

  public static void main(String[] folders) throws Exception {
    for (String name : folders) {
      Path folder = Path.of(name);
      Plan plan = Json.read(Files.readAllBytes(folder.resolve("plan.json")), Plan.class);
      LocalElection election = setUp(plan, folder);
      write(election, log(plan, election), folder.resolve("log"));
    }
  }

  private static LocalElection setUp(Plan plan, Path folder) throws Exception {
    int members = plan.sections.bands().stream().mapToInt(Sections.Band::members).sum();
    int spares = plan.sections.bands().stream().mapToInt(Sections.Band::spares).sum();
    LocalElection.Builder builder =
        LocalElection.offline(3, 4)
            .questions(IntStream.rangeClosed(1, plan.questions.size()).mapToObj(q -> "Q" + q).toList())
            .rules(plan.questions.stream().map(Question::rule).toList())
            .members(members)
            .spares(spares)
            .sections(plan.sections)
            .term(Term.QUORUM, plan.quorum);
    if (!plan.paper) {
      return builder.create(folder.resolve("parties"));
    }
    OfficerKeyring officer = OfficerKeyring.generate();
    officer.fields().writeSecret(folder.resolve("paper.key"));
    builder.term(Term.PAPER_VOTING, new PaperVoting(officer.signing().verifyingKey(), plan.sections.minimum(), PaperVoting.VERSION));
    LocalElection election = builder.create(folder.resolve("parties"));
    Files.write(
        folder.resolve("codes.txt"),
        IntStream.range(0, members + spares)
            .mapToObj(election.credentials()::credential)
            .map(hers -> EnvelopeCode.of(election.folder().manifest(), hers, EnvelopeCode.Rule.LASTING).toString())
            .toList());
    return election;
  }

  private static List<byte[]> log(Plan plan, LocalElection election) {
    Manifest manifest = election.folder().manifest();
    var secrets = IntStream.rangeClosed(1, 3).mapToObj(j -> election.authorityKeys(j).secrets()).toList();
    LocalCaster caster = new LocalCaster(manifest, election.folder(), secrets);
    List<byte[]> log = new ArrayList<>();
    plan.online.forEach(
        (member, answers) ->
            log.addAll(
                caster.cast(
                    MemberKey.derive(manifest, List.of(election.credentials().credential(member))),
                    List.of(AnswerText.parse(manifest.parameters().shape(member).layout(), answers)))));
    var ballots =
        BallotScheme.of(manifest).verifier(election.folder()).verify(log).stream().map(Result::value).toList();
    log.addFirst(manifest.encode());
    for (Amendment amendment : plan.amendments) {
      var registrar = election.credentials().credential(manifest.definition().registrarIndex(1));
      MemberKey key = MemberKey.derive(manifest, List.of(registrar)).getFirst();
      log.add(amendment.encode(List.of(amendment.sign(manifest, key))));
    }
    log.add(election.scheduledClose());
    TreeHead close = treeOf(log).head(log.size());
    var sums = TallyScheme.of(manifest).publicSums();
    sums.add(ballots);
    for (int j : List.of(3, 1, 2)) {
      var own = TallyScheme.of(manifest).privateSums(j, secrets.get(j - 1));
      own.add(ballots);
      own.open(sums, close.size(), close.root().bytes())
          .forEach(part -> log.add(part.sign(manifest, secrets.get(j - 1))));
    }
    return log;
  }

  private static MerkleTree treeOf(List<byte[]> log) {
    MerkleTree tree = MerkleTree.inMemory();
    log.stream().map(Merkle::leaf).forEach(tree::append);
    return tree;
  }

  /** The log fits in one tile. */
  private static void write(LocalElection election, List<byte[]> log, Path record) throws Exception {
    Policy policy = election.folder().manifest().policy();
    TreeHead head = treeOf(log).head(log.size());
    var signatures =
        IntStream.rangeClosed(1, 3)
            .mapToObj(r -> new HeadSigner(policy, r, election.replicaKeys(r).log(), election.replicaKeys(r).cosigner()))
            .map(signer -> signer.sign(head, 1_800_000_000))
            .toList();
    for (String name : election.folder().fileNames()) {
      save(record.resolve(name), Files.readAllBytes(election.folder().file(name)));
    }
    Tile hashes = Tile.at(0, 0, log.size());
    save(record.resolve(hashes.path()), treeOf(log).tile(hashes));
    save(record.resolve(Tile.at(Tile.ENTRIES, 0, log.size()).path()), EntryBundle.encode(log));
    save(record.resolve("checkpoint"), policy.assemble(head, signatures).note());
  }

  private static void save(Path file, byte[] bytes) throws Exception {
    Files.write(Files.createDirectories(file.getParent()).resolve(file.getFileName()), bytes);
  }
}
