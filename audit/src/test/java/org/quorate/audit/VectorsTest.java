package org.quorate.audit;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.base.Json;
import org.quorate.boardclient.reading.NotCast;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.group.FixedBase;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.QuestionCount;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.entries.Close;
import org.quorate.protocol.entries.CloseHold;
import org.quorate.protocol.entries.CloseSignature;
import org.quorate.protocol.entries.Extension;
import org.quorate.protocol.entries.ExtensionSignature;
import org.quorate.protocol.entries.Notice;
import org.quorate.protocol.escrow.EscrowCommitReply;
import org.quorate.protocol.escrow.EscrowSealReply;
import org.quorate.protocol.line.Greeting;
import org.quorate.protocol.masking.Authenticator;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.protocol.masking.Delivery;
import org.quorate.protocol.masking.MaskReply;
import org.quorate.protocol.masking.OpenReply;
import org.quorate.protocol.masking.RelayFrame;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.PublicFiles;
import org.quorate.protocol.roll.RollProof;
import org.quorate.protocol.scheme.BallotScheme;
import org.quorate.protocol.scheme.TallyScheme;
import org.quorate.protocol.standby.StandbyTable;
import org.quorate.protocol.tally.PrivateSums;
import org.quorate.protocol.tally.PublicSums;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.ForkEvidence;
import org.quorate.tlog.Receipt;

/** Today's code reads the frozen bytes, and writes the same ones. */
@ParameterizedClass
@ValueSource(ints = {1, 2, 3})
class VectorsTest {
  @Parameter int version;
  private Path record;
  private Vectors vectors;
  private Manifest manifest;
  private PublicFiles files;

  @BeforeEach
  void read() throws IOException {
    Path folder = Path.of("../testdata/vectors/version-" + version);
    record = folder.resolve("record");
    vectors = Json.read(Files.readAllBytes(folder.resolve("vectors.json")), Vectors.class);
    manifest = Manifest.decode(vectors.bytes("manifest"));
    List<byte[]> columns = new ArrayList<>();
    for (int k = 0; k <= manifest.parameters().tables(); k++) {
      columns.add(Files.readAllBytes(record.resolve(k == 0 ? "roll" : "tables/" + k)));
    }
    files =
        new PublicFiles() {
          @Override
          public byte[] rollKey(int member) {
            return standbyEntry(0, member);
          }

          @Override
          public byte[] standbyEntry(int column, int member) {
            return Arrays.copyOfRange(columns.get(column), 32 * (member + 1), 32 * (member + 2));
          }
        };
  }

  @Test
  void theSameSecretsGiveTheSameSetUp() {
    assertEquals(vectors.id(), manifest.idHex());
    Definition definition = manifest.definition();
    assertEquals(version, definition.version());
    same("definition", definition.encode());
    Manifest.Draft draft = Manifest.Draft.decode(vectors.bytes("draft"));
    same(
        "manifest",
        draft
            .seal(IntStream.rangeClosed(1, 5).mapToObj(j -> draft.sign(j, secrets(j))).toList())
            .encode());
    same("erased_secrets", secrets(1).erased().encode());

    assertEquals(vectors.code(), Credential.parse(manifest, vectors.code()).code(manifest));
    RollProof proof = RollProof.decode(vectors.bytes("roll_proof"));
    proof.verify(manifest, 2);
    same("roll_proof", proof.encode());
    if (definition.tables() > 0) {
      assertArrayEquals(
          files.standbyEntry(4, 2),
          StandbyTable.entries(definition, 4, secrets(4), 2, files.rollKey(2)));

    } else {
      assertArrayEquals(
          manifest.escrowKey(4).point().encode(),
          FixedBase.BASE.multiply(secrets(4).escrow(definition.hash(), 4)).encode());
    }
  }

  @Test
  void theSameRandomBytesGiveTheSameRequestsAndBallotInVersion3Alone() {
    if (version < 3) {
      assertThrows(
          IllegalStateException.class,
          () -> new VectorSession(manifest, vectors.code(), 1, vectors.keyRandom(), ""));
      return;
    }
    byte[] ballot =
        new VectorSession(manifest, vectors.code(), 1, vectors.keyRandom(), vectors.commitRandom())
            .cast(
                vectors.answers(),
                Greeting.decode(manifest.parameters(), vectors.bytes("greeting")).ticket(),
                (request, reply, _, j, bytes) -> {
                  sameButSignature(request, bytes);
                  CastingRequest frozen =
                      CastingRequest.decode(manifest.parameters(), vectors.bytes(request));
                  assertTrue(
                      new Authenticator(manifest, j, files)
                          .authenticate(List.of(frozen))
                          .getFirst()
                          .ok());
                  return vectors.bytes(reply);
                });
    sameButSignature("ballot", ballot);
  }

  @Test
  void eachMessageIsWrittenAsItWasRead() {
    Parameters p = manifest.parameters();

    same("mask_reply", MaskReply.decode(p.shape(2), vectors.bytes("mask_reply")).encode());
    if (version == 3) {
      same("open_reply", OpenReply.decode(p.shape(2), vectors.bytes("open_reply")).encode());
      RelayFrame frame = RelayFrame.decode(p, vectors.bytes("relay_frame"));
      same("relay_frame", frame.encode());
      same("relay_reply", frame.decodeReply(p, vectors.bytes("relay_reply")).encode());
      for (String format : List.of("commit_reply", "commit_mismatch")) {
        same(format, EscrowCommitReply.decode(p.shape(2), 2, vectors.bytes(format)).encode());
      }
      same(
          "seal_reply",
          EscrowSealReply.decode(p.shape(2), true, vectors.bytes("seal_reply")).encode());
      same(
          "open_delivery",
          Delivery.decode(p, CastingRequest.Step.OPEN, vectors.bytes("open_delivery")).encode());
    } else {
      same(
          "mask_delivery",
          Delivery.decode(p, CastingRequest.Step.MASK, vectors.bytes("mask_delivery")).encode());
    }
    Notice notice = Notice.decode(manifest, vectors.bytes("notice"));
    sameButSignature("notice", Notice.sign(manifest, 2, notice.changes(), secrets(2)).encode());

    Greeting greeting = Greeting.decode(p, vectors.bytes("greeting"));
    same("greeting", greeting.encode());
    assertTrue(greeting.ticket().isFor(manifest, 2));
    assertFalse(greeting.ticket().isFor(manifest, 3));
    same("not_cast", NotCastVector.of(vectors.bytes("ordered_close")));
    same(
        "ordered_close",
        NotCast.decode(vectors.bytes("not_cast"))
            .closedWithout(NotCastVector.MEMBER, NotCastVector.POLICY)
            .entry());
    for (String close : List.of("ordered_close", "scheduled_close")) {
      same(close, Close.decode(manifest, vectors.bytes(close)).encode(manifest));
    }
    sameButSignature(
        "opening",
        TallyScheme.of(manifest).opening(vectors.bytes("opening")).sign(manifest, secrets(1)));
    if (version > 1) {
      assertEquals(
          new Amendment(1, 6), Amendment.decode(manifest, files, vectors.bytes("amendment")));
      Extension extension = Extension.decode(manifest, vectors.bytes("extension"));
      same("extension", extension.encode());
      same(
          "extension_signature",
          ExtensionSignature.sign(manifest, 1, secrets(1), extension.deadline()).encode());
      same(
          "close_hold",
          CloseHold.sign(
                  manifest, 1, secrets(1), manifest.definition().closes(), extension.deadline())
              .encode());
      same(
          "close_signature",
          CloseSignature.decode(manifest, vectors.bytes("close_signature")).encode());
    }
  }

  @Test
  void theRecordGivesTheSameSumsAndDecisions() throws IOException {
    List<VerifiedBallot> ballots = new ArrayList<>();
    AuditReport report;
    try (PublicRecord source = PublicRecord.folder(record)) {
      report = new Audit(source).election(vectors.id()).run();
    }
    assertTrue(report.ok(), report.text());
    assertEquals(vectors.ballots(), report.ballots());
    assertEquals(vectors.yes(), report.yes());
    assertEquals(
        vectors.decisions().toString(),
        report.questions().stream().map(QuestionCount::decisions).toList().toString());

    int size = (int) report.size();
    byte[] bundle = Files.readAllBytes(record.resolve("tile/entries/000.p/" + size));
    BallotScheme.of(manifest).verifier(files).verify(EntryBundle.decode(bundle, size)).stream()
        .filter(Result::ok)
        .forEach(verdict -> ballots.add(verdict.value()));
    PublicSums sums = TallyScheme.of(manifest).publicSums();
    sums.add(ballots);
    same("public_sums", sums.encode());
    for (int j : List.of(1, 4)) {
      PrivateSums own = TallyScheme.of(manifest).privateSums(j, secrets(j));
      own.add(ballots);
      same("private_sums_" + j, own.encode());
    }
  }

  @Test
  void theReceiptAndTheEvidenceHold() {
    same(
        "receipt",
        Receipt.verify(vectors.bytes("receipt"), vectors.bytes("ballot"), manifest.policy())
            .encode());
    ForkEvidence fork = ForkEvidence.verify(vectors.bytes("fork_evidence"), manifest.policy());
    assertEquals(Set.of(2, 4), fork.doubleSigners());
    same("fork_evidence", fork.encode());
  }

  private AuthoritySecrets secrets(int authority) {
    return AuthoritySecrets.decode(vectors.bytes("secrets_" + authority));
  }

  private void same(String format, byte[] bytes) {
    assertArrayEquals(vectors.bytes(format), bytes, format);
  }

  /** A signature's nonce is new every time. */
  private void sameButSignature(String format, byte[] bytes) {
    byte[] frozen = vectors.bytes(format);
    assertArrayEquals(
        Arrays.copyOf(frozen, frozen.length - 64), Arrays.copyOf(bytes, bytes.length - 64), format);
  }
}
