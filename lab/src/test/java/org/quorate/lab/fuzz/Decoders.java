package org.quorate.lab.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.quorate.base.Malformed;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.closing.SignatureList;
import org.quorate.boardclient.health.BoardProbe;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.election.Card;
import org.quorate.election.OperatorHold;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.net.Heartbeats;
import org.quorate.net.HeldAnswer;
import org.quorate.net.Response;
import org.quorate.protocol.ballot.BallotVerifier;
import org.quorate.protocol.definition.AnswerText;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Languages;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.Term;
import org.quorate.protocol.definition.Wording;
import org.quorate.protocol.entries.Close;
import org.quorate.protocol.entries.CloseHold;
import org.quorate.protocol.entries.CloseSignature;
import org.quorate.protocol.entries.Extension;
import org.quorate.protocol.entries.ExtensionSignature;
import org.quorate.protocol.entries.Notice;
import org.quorate.protocol.entries.Stance;
import org.quorate.protocol.entries.Stances;
import org.quorate.protocol.lights.Light;
import org.quorate.protocol.lights.LightFile;
import org.quorate.protocol.lights.LightView;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.masking.SumsCipher;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.RollProof;
import org.quorate.protocol.scheme.BallotScheme;
import org.quorate.protocol.standby.sums.StandbyOpening;
import org.quorate.protocol.standby.sums.StandbyPrivateSums;
import org.quorate.protocol.standby.sums.StandbyPublicSums;
import org.quorate.replica.closing.HeldSignatures;
import org.quorate.setup.electionfile.ElectionFile;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.TreeHead;
import org.quorate.voter.site.Translation;

/** Every decoder of outside bytes, with a sample to start from. */
final class Decoders extends Samples {
  /** May refuse with Malformed or IOException; anything else is a finding. */
  interface Decode {
    void accept(byte[] input) throws IOException;
  }

  record Target(String name, byte[] sample, Decode decode) {
    /** Whether the input was accepted. */
    boolean run(byte[] input) {
      try {
        decode.accept(input);
        return true;
      } catch (Malformed | IOException refused) {
        return false;
      }
    }

    @Override
    public String toString() {
      return name;
    }
  }

  static final List<Target> ALL = new Decoders().targets;

  private Decoders() {
    entries();
    targets.addAll(new CastingDecoders().targets);
    targets.addAll(new EscrowDecoders().targets);
    targets.addAll(new TallyDecoders().targets);
    targets.addAll(new BoardDecoders().targets);
    FileDecoders.targets(manifest, noise(32)).forEach(file -> targets.add(ofOwnFile(file)));
    questions();
    transport();
    lights();
  }

  /** A refusal of a user's own file blames nobody, so any IllegalArgumentException will do. */
  private static Target ofOwnFile(Target file) {
    return new Target(
        file.name(),
        file.sample(),
        input -> {
          try {
            file.decode().accept(input);
          } catch (IllegalArgumentException refused) {
            throw new Malformed(file.name(), refused);
          }
        });
  }

  static Target named(String name) {
    return ALL.stream().filter(target -> target.name().equals(name)).findFirst().orElseThrow();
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
    add(
        "close-signature-list",
        SignatureList.encodeCloses(due).body(),
        input -> SignatureList.decodeCloses(manifest, input));
    canonical(
        "extension",
        Extension.of(manifest, later),
        Extension::encode,
        input -> Extension.decode(manifest, input));
    Stance stance = Stance.sign(manifest, 1, election.secrets(1), time, time, true);
    canonical("stance", stance, Stance::encode, input -> Stance.decode(manifest, input));
    Stance stored = new Stances().follow(manifest, 1, election.secrets(1), time, false, time);
    canonical(
        "stances", List.of(stored), Stances::encode, input -> Stances.decode(manifest, input));
    canonical(
        "held-signatures",
        new HeldSignatures(later, List.of(stance), due),
        HeldSignatures::encode,
        input -> HeldSignatures.decode(manifest, input));
    canonical(
        "close-hold",
        CloseHold.sign(manifest, 1, election.secrets(1), time, time),
        CloseHold::encode,
        input -> CloseHold.decode(manifest, input));
    canonical(
        "operator-hold",
        OperatorHold.UNSET.next(time),
        hold -> hold.encode(manifest),
        input -> OperatorHold.decode(manifest, input));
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
    List<BoardProbe.Signed> signed = List.of(new BoardProbe.Signed(1, new byte[64]));
    canonical(
        "probe-proof",
        new BoardProbe.Proof(List.of(BoardProbe.challenge(List.of())), signed, signed),
        BoardProbe.Proof::encode,
        BoardProbe.Proof::decode);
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
        new StandbyPublicSums(parameters),
        StandbyPublicSums::encode,
        input -> StandbyPublicSums.decode(parameters, input));
    canonical(
        "private-sums",
        new StandbyPrivateSums(manifest, 1, election.secrets(1)),
        StandbyPrivateSums::encode,
        input -> StandbyPrivateSums.decode(manifest, 1, election.secrets(1), input));
    BallotVerifier verifier = BallotScheme.of(manifest).verifier(election);
    add("ballot", ballot, input -> verifier.verify(List.of(input)).getFirst().value());
    add(
        "opening",
        election.openings(List.of(ballot), 3, new byte[32]).getFirst(),
        input -> StandbyOpening.decode(manifest, input));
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
    add(
        "signature-list",
        SignatureList.encode(
                List.of(
                    ExtensionSignature.sign(
                        manifest, 1, election.secrets(1), manifest.definition().closes())))
            .body(),
        input -> SignatureList.decode(manifest, input));
    add("notices", listed.with(notice).encode(), input -> listed.withAll(manifest, input));
    add(
        "roll-proof",
        election.rollProof(1).encode(),
        input -> RollProof.decode(input).verify(manifest, 1));
  }

  private void questions() {
    BallotLayout layout = Rehearsal.EVERY_KIND;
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
    BallotVerifier verifier = BallotScheme.of(mixed.manifest()).verifier(mixed);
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

  /** Whatever a file holds, a member can ask all her questions of it. */
  private void lights() {
    List<Light> lights =
        Stream.of(1, 2, 3)
            .map(j -> new Light(j, 1, 90_000, 900 * j, 500, 70, List.of(3), 99_000, false, false))
            .map(light -> light.signed(manifest, election.secrets(light.authority())))
            .toList();
    canonical("light", lights.getFirst(), Light::encode, input -> Light.decode(parameters, input));
    canonical(
        "lights",
        LightFile.of(lights, "ab".repeat(16)),
        file -> file.encode(manifest),
        input -> {
          LightFile file = LightFile.decode(manifest, input);
          LightView view = new LightView(parameters.threshold(), 0.7, _ -> List.of(1, 2));
          view.take(file, 0);
          var _ = view.called(List.of(3, 1, 2), -100, 0);
          if (view.usable(List.of(1, 2, 3), 0).isEmpty() || view.waitAt(1, 1, 0) < 0) {
            throw new AssertionError("the lights leave her no authority, or a wait below zero");
          }
          return file;
        });
  }

  private void transport() {
    byte[] head = HeldAnswer.head(Response.text(409, "").withHeader("notices", "ab"));
    add(
        "held-answer",
        ByteBuffer.allocate(6 + head.length).put(HeldAnswer.beat(noise(5))).put(head).array(),
        input -> {
          HeldAnswer.Head whole = new HeldAnswer(_ -> {}).read(ByteBuffer.wrap(input));
          HeldAnswer reader = new HeldAnswer(new Heartbeats()::beat);
          HeldAnswer.Head pieced = null;
          for (int at = 0; at < input.length && pieced == null; at++) {
            pieced = reader.read(ByteBuffer.wrap(input, at, 1));
          }
          if (!Objects.equals(whole, pieced)) {
            throw new AssertionError("a held answer reads differently in pieces");
          }
        });
  }

  static byte[] utf8(String text) {
    return text.getBytes(UTF_8);
  }

  static String text(byte[] input) {
    return new String(input, UTF_8);
  }
}
