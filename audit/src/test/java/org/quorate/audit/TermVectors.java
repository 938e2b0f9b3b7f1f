package org.quorate.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.group.Entropy;
import org.quorate.group.SigningKey;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.lab.fixture.memory.RehearsalChannel;
import org.quorate.protocol.definition.AnswerText;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.CountingMethod;
import org.quorate.protocol.definition.ListColumns;
import org.quorate.protocol.definition.Majority;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.PaperVoting;
import org.quorate.protocol.definition.QuestionRule;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.definition.Term;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.entries.Close;
import org.quorate.protocol.escrow.DeviceMark;
import org.quorate.protocol.escrow.EscrowBallot;
import org.quorate.protocol.escrow.MarkedSession;
import org.quorate.protocol.line.Ticket;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.protocol.paper.Envelopes;
import org.quorate.protocol.paper.PaperCounts;
import org.quorate.protocol.paper.PaperVotes;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.EnvelopeCode;
import org.quorate.tlog.Sha256;
import org.quorate.tlog.TreeHead;

/** Makes the vector that has the later terms and kinds of question, and paper ballots. */
final class TermVectors {
  private static final List<String> THREE = List.of("A", "B", "C");
  private static final List<QuestionRule> RULES =
      List.of(
          QuestionRule.PLAIN,
          QuestionRule.counted(CountingMethod.SCORE, THREE.subList(0, 2), 1, 3),
          QuestionRule.counted(CountingMethod.BORDA, THREE, 1, 0),
          QuestionRule.counted(CountingMethod.SCHULZE, THREE, 1, 0),
          QuestionRule.soleCandidate(Majority.MORE_THAN_HALF),
          QuestionRule.among(THREE, 1, Majority.PLURALITY));

  /** North has indexes 0 to 7 and the spare 17, the Isles 8 to 10, and South 11 to 16. */
  private static final Sections SECTIONS =
      new Sections(
          2,
          List.of(5, 1),
          List.of(
              new Sections.Section("North", List.of(0)),
              new Sections.Section("Isles", List.of(0, 1)),
              new Sections.Section("South", List.of(0))),
          List.of(
              new Sections.Band(0, 1, 8, 1, false),
              new Sections.Band(1, 1, 3, 0, false),
              new Sections.Band(2, 5, 6, 0, false)),
          0);

  private static final Map<Integer, String> ONLINE =
      Map.of(
          0,
          "yes,3+0,1+2+3,1+2+3,yes",
          1,
          "no,1+2,2+1+3,2+3+1,no",
          8,
          "yes,abstain,3+2+1,1+3+2,abstain,1",
          9,
          "yes,0+3,abstain,abstain,yes,2",
          11,
          "no,2+2,1+3+2,3+1+2,yes",
          12,
          "no,0+1,2+3+1,1+2+3,no");
  private static final Envelopes ON_PAPER = new Envelopes(List.of(3, 4, 10, 13, 14));

  /** Every paper says this, but for one of the North, which is spoilt on the first question. */
  private static final List<String> PAPER_ANSWERS =
      List.of("yes", "3+0", "1+2+3", "2+1+3", "no", "2");

  private static final String TESTED = "no,1+3,3+1+2,2+3+1,abstain";

  private final SigningKey paperKey = SigningKey.generate();
  private final Map<String, String> formats = new TreeMap<>();
  private final TestElection parties;
  private final Rehearsal election;
  private final Manifest manifest;

  TermVectors(Path scratch) throws IOException {
    parties =
        new TestElection(
            LocalElection.offline(3, 4)
                .title("Terms")
                .questions(
                    List.of(
                        "Accounts?",
                        "Scored",
                        "Borda",
                        "Schulze",
                        "Treasurer: D",
                        "The Isles' seat"))
                .rules(RULES)
                .members(17)
                .spares(1)
                .sections(SECTIONS)
                .opens(Instant.parse("2030-05-01T09:00:00Z"))
                .closes(Instant.parse("2030-05-14T20:00:00Z"))
                .term(Term.QUORUM, 10)
                .term(Term.LIST_COLUMNS, new ListColumns("Region", "Votes"))
                .term(Term.PAPER_VOTING, new PaperVoting(paperKey.verifyingKey(), 2, 1))
                .term(Term.DEVICE_CHECK, "https://check.example.org/")
                .term(Term.RANDOM_ORDER, List.of(3, 5))
                .create(scratch));
    election =
        Rehearsal.of(
            parties.manifest.definition(),
            IntStream.rangeClosed(1, 3).mapToObj(parties::secrets).toList());
    manifest = election.manifest();
  }

  void write(Path out) throws IOException {
    Path record = out.resolve("record");
    paper(record, log(record));
    try (PublicRecord copy = PublicRecord.folder(record)) {
      TestElection.put(
          record.resolve(MirroredResult.NAME), MirroredResult.bytesOf(new Audit(copy).run()));
    }
    test();
    put("definition", manifest.definition().encode());
    put("paper_key", paperKey.encode());
    List<Credential> all = IntStream.range(0, 18).mapToObj(election::credential).toList();
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("id", manifest.idHex());
    // From the answers above, and not from any tally.
    fields.put("votes", "15,11;53,20;39,27,12;1,2,0;7,19;1,1,0");
    fields.put(
        "decisions",
        "carried;carried,lost;carried,lost,lost;lost,carried,lost;lost;lost,carried,lost");
    fields.put("tested", TESTED);
    fields.put("codes", all.stream().map(each -> each.code(manifest)).toList());
    fields.put(
        "envelope_codes",
        all.stream()
            .map(each -> EnvelopeCode.of(manifest, each, EnvelopeCode.Rule.LAPSING).toString())
            .toList());
    fields.put("formats", formats);
    MakeVectors.writeJson(out.resolve("vectors.json"), fields);
  }

  /** Returns the head at the close. */
  private TreeHead log(Path record) throws IOException {
    List<byte[]> ballots = new ArrayList<>();
    new TreeMap<>(ONLINE)
        .forEach(
            (member, answers) -> {
              boolean[] marked =
                  AnswerText.parse(manifest.parameters().shape(member).layout(), answers);
              ballots.addAll(
                  election.ballots(member, List.of(marked), member == 0 ? Set.of(2) : Set.of()));
            });
    put(
        "ballot_mark",
        DeviceMark.of(
                manifest,
                EscrowBallot.decode(manifest.parameters(), put("ballot", ballots.getFirst())))
            .encode());
    List<byte[]> log = new ArrayList<>(ballots);
    log.addFirst(manifest.encode());
    Amendment amendment = new Amendment(2, 17);
    log.add(
        amendment.encode(
            List.of(
                amendment.sign(manifest, election.key(manifest.definition().registrarIndex(1))))));
    log.add(
        Close.ordered(
                manifest,
                parties.election.officerKeys().signing(),
                manifest.definition().closes(),
                TestElection.tree(log).head(log.size()))
            .encode(manifest));
    TreeHead close = TestElection.tree(log).head(log.size());
    log.addAll(election.openings(ballots, close.size(), close.root().bytes()));
    parties.write(record, manifest, log, 1, 2, 3);
    TestElection.put(record.resolve("roll"), MakeVectors.column("roll", election.roll()));
    return close;
  }

  private void paper(Path record, TreeHead close) throws IOException {
    PaperCounts counts =
        new PaperCounts(
            Instant.parse("2030-05-15T10:00:00Z"),
            close,
            Sha256.of(ON_PAPER.encode()),
            ON_PAPER.byBand(manifest.parameters()),
            List.of(
                group(List.of(0, 1), 2, 3, 3, 3, 3, 1), group(List.of(2), 10, 10, 10, 10, 10, 0)));
    TestElection.put(record.resolve(PaperFiles.ENVELOPES), put("envelopes", ON_PAPER.encode()));
    TestElection.put(
        record.resolve(PaperFiles.COUNTS), put("paper_counts", counts.sign(manifest, paperKey)));
  }

  private static PaperCounts.Counted group(List<Integer> sections, int... valid) {
    List<PaperVotes> votes = new ArrayList<>();
    for (int q = 0; q < valid.length; q++) {
      boolean[] marked =
          AnswerText.parse(new BallotLayout(RULES.subList(q, q + 1)), PAPER_ANSWERS.get(q));
      votes.add(PaperVotes.none(RULES.get(q)).plus(valid[q], PaperVotes.of(marked)));
    }
    return new PaperCounts.Counted(sections, votes);
  }

  /** Member 5 tests a session, in which authority 2 is absent. */
  private void test() {
    RehearsalChannel channel = new RehearsalChannel(election, Set.of(2));
    MarkedSession session =
        new VectorSession(
                manifest,
                election.credential(5).code(manifest),
                1,
                HexFormat.of().formatHex(Entropy.bytes(128)),
                SessionVector.commitRandom(manifest.parameters().shape(5), true))
            .marked(
                TESTED,
                Ticket.issue(manifest, 1, election.secrets(1), 5, 1),
                (_, _, step, j, bytes) -> channel.ask(step, j, bytes));
    put("mark", session.mark().encode());
    byte[] reply =
        channel.ask(CastingRequest.Step.TEST, 1, put("test_request", session.testRequest()));
    put("disclosure", session.disclosure(put("test_reply", reply)));
  }

  private byte[] put(String name, byte[] bytes) {
    formats.put(name, HexFormat.of().formatHex(bytes));
    return bytes;
  }
}
