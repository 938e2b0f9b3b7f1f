package org.quorate.audit;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.quorate.group.Entropy;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.lab.fixture.memory.RehearsalChannel;
import org.quorate.lab.fixture.memory.Tape;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.line.Greeting;
import org.quorate.protocol.line.Ticket;
import org.quorate.protocol.masking.CommitReply;

/**
 * One whole casting session of version 3, which testdata/vectors/README.md describes.
 *
 * @param formats the manifest and each message, in hexadecimal
 */
record SessionVector(
    String name,
    String code,
    String answers,
    int sealer,
    List<Integer> escrow,
    String keyRandom,
    String commitRandom,
    Map<String, String> formats) {
  private static final BallotLayout QUESTIONS = Rehearsal.EVERY_KIND;

  /** Sessions with no escrow slot, one and three, and two in an election with sections. */
  static List<SessionVector> make() {
    Rehearsal plain = Rehearsal.create(new Parameters(7, 4, QUESTIONS, 3, 6, 3), Entropy.secure());
    Sections sections =
        new Sections(
            2,
            List.of(1, 2, 1),
            List.of(
                new Sections.Section("North", List.of(0, 1)),
                new Sections.Section("South", List.of(0, 2))),
            List.of(
                new Sections.Band(0, 1, 2, 0, false),
                new Sections.Band(1, 1, 2, 0, false),
                new Sections.Band(1, 500, 2, 1, false)),
            0);
    Rehearsal weighted =
        Rehearsal.create(Rehearsal.standard(QUESTIONS, sections), Entropy.secure());
    return List.of(
        make("no escrow", plain, 2, "yes,abstain,2,1+4", 5, List.of()),
        make("one escrow slot", plain, 0, "no,yes,3,2+3+5", 1, List.of(2)),
        make("three escrow slots", plain, 5, "yes,no,abstain,abstain", 6, List.of(1, 4, 7)),
        make("first section", weighted, 1, "yes,no,1", 3, List.of()),
        make("second section, a spare", weighted, 6, "no,2+5", 2, List.of(3, 6)));
  }

  private static SessionVector make(
      String name, Rehearsal election, int member, String answers, int sealer, List<Integer> away) {
    Manifest manifest = election.manifest();
    BallotShape shape = manifest.parameters().shape(member);
    SessionVector vector =
        new SessionVector(
            name,
            election.credential(member).code(manifest),
            answers,
            sealer,
            away,
            HexFormat.of().formatHex(Entropy.bytes(128)),
            commitRandom(shape, !away.isEmpty()),
            new TreeMap<>());
    vector.put("manifest", manifest.encode());
    vector.put("roll_proof", election.rollProof(member).encode());
    Ticket ticket = Ticket.issue(manifest, 3, election.secrets(3), member, 1_800_000_000_000L);
    vector.put("greeting", new Greeting(ticket, away, new byte[0]).encode());
    RehearsalChannel channel = new RehearsalChannel(election, Set.copyOf(away));
    vector.put(
        "ballot",
        vector.cast(
            (request, reply, step, j, bytes) ->
                vector.put(reply, channel.ask(step, j, vector.put(request, bytes)))));
    vector.put("commit_mismatch", new CommitReply.Mismatch(channel.sealerSecret()).encode());
    return vector;
  }

  /** As many random bytes as her commit and her response draw. */
  static String commitRandom(BallotShape shape, boolean escrow) {
    int bytes = Tape.commitBytes(shape, escrow) + (escrow ? Tape.SCALAR_BYTES : 0);
    return HexFormat.of().formatHex(Entropy.bytes(bytes));
  }

  Manifest manifest() {
    return Manifest.decode(bytes("manifest"));
  }

  /** Runs her side, and returns her ballot. */
  byte[] cast(VectorSession.Authorities authorities) {
    Manifest manifest = manifest();
    Ticket ticket = Greeting.decode(manifest.parameters(), bytes("greeting")).ticket();
    return new VectorSession(manifest, code, sealer, keyRandom, commitRandom)
        .cast(answers, ticket, authorities);
  }

  byte[] bytes(String format) {
    return HexFormat.of().parseHex(formats.get(format));
  }

  private byte[] put(String format, byte[] bytes) {
    formats.put(format, HexFormat.of().formatHex(bytes));
    return bytes;
  }
}
