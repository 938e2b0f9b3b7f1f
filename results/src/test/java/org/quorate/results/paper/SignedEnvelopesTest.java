package org.quorate.results.paper;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.quorate.registrar.OpenRoll.assertHolds;
import static org.quorate.registrar.OpenRoll.assertRefused;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.audit.Audit;
import org.quorate.audit.AuditReport;
import org.quorate.audit.PaperAudit;
import org.quorate.base.ByteWriter;
import org.quorate.base.testing.KnownBug;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.election.HexFields;
import org.quorate.group.SigningKey;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.PaperVoting;
import org.quorate.protocol.definition.Term;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.paper.Appointment;
import org.quorate.protocol.paper.Envelopes;
import org.quorate.protocol.paper.Envelopes.Letter;
import org.quorate.protocol.paper.PaperCounts;
import org.quorate.protocol.roll.EnvelopeCode;
import org.quorate.tlog.Sha256;

/** Version 2 of paper voting, on its frozen election. The folder's script says what it holds. */
class SignedEnvelopesTest {
  private static final Path FOLDER = Path.of("../testdata/vectors/paper-2");

  private final SigningKey officer = keyIn("paper.key");
  private final SigningKey deputy = keyIn("deputy.key");
  private final List<String> codes = Files.readAllLines(FOLDER.resolve("codes.txt"));
  private final byte[] signed = Files.readAllBytes(FOLDER.resolve("record/paper"));
  private final byte[] listed = Files.readAllBytes(FOLDER.resolve("record/envelopes"));
  private final AuditReport online = new Audit(PublicRecord.folder(FOLDER.resolve("record"))).run();
  private final Manifest manifest = Objects.requireNonNull(online.manifest());
  private final PaperCounts counts = PaperCounts.decode(manifest, signed);

  @TempDir Path dir;

  SignedEnvelopesTest() throws IOException {}

  private static SigningKey keyIn(String file) throws IOException {
    return HexFields.read(FOLDER.resolve(file), fields -> SigningKey.decode(fields.get("signing")));
  }

  private EnvelopeSort sort(SigningKey key, int... appointedBy) throws IOException {
    return new EnvelopeSort(
        online,
        FOLDER.resolve("record"),
        key,
        Files.write(dir.resolve("key"), new byte[0]),
        IntStream.of(appointedBy).mapToObj(j -> FOLDER.resolve("appointment-" + j)).toList(),
        Files.write(dir.resolve("received.txt"), codes.subList(1, 6)),
        null);
  }

  private Optional<EnvelopeCode> check(String typed) {
    return EnvelopeCode.check(
        manifest, Objects.requireNonNull(online.paper()).roll(), officer, typed);
  }

  private AuditReport audit(byte[] envelopes, SigningKey key, List<Appointment> appointments) {
    PaperCounts again =
        new PaperCounts(
            counts.signedAt(),
            counts.close(),
            Sha256.of(envelopes),
            counts.ballots(),
            counts.groups(),
            appointments);
    return PaperAudit.with(online, again.sign(manifest, key), envelopes);
  }

  /** The paper officer lists the members 4 and 5, who sent envelopes, and this one. */
  private AuditReport withThird(int member, Letter letter) {
    return audit(
        new Envelopes(List.of(4, 5, member), List.of(letter(4), letter(5), letter)).encode(),
        officer,
        List.of());
  }

  private Letter letter(int index) {
    return new Letter(index, check(codes.get(index)).orElseThrow().signature());
  }

  /** B1046. */
  @Test
  void thePaperOfficerCannotMakeUpAnEnvelope() {
    assertHolds("carried", withThird(6, letter(6)).text());
    byte[] herOwn =
        officer.sign(
            Label.SIGNED_ENVELOPE.text(), manifest.statement(new ByteWriter().u32(6).bytes()));
    for (Letter forged :
        List.of(
            new Letter(6, herOwn),
            letter(5),
            new Letter(6, letter(5).signature()),
            new Letter(99, herOwn))) {
      assertRefused("envelope 6 was counted", () -> withThird(6, forged));
    }
    assertRefused(
        "signatures", () -> audit(new Envelopes(List.of(4, 5, 6)).encode(), officer, List.of()));
  }

  /** B1047. */
  @Test
  void aCancelledLetterCountsForNobodyAndAnyOtherForHerNewCode() throws IOException {
    assertArrayEquals(listed, sort(officer).accepted.encode());
    assertHolds(
        "(line 3): her code was revoked, or this letter was cancelled", sort(officer).text());
    assertRefused("envelope 9 was counted", () -> withThird(9, letter(3)));
    assertHolds("carried", withThird(9, letter(9)).text());
  }

  /** B1044. */
  @Test
  void aDeputySignsOnlyIfTheThresholdOfAuthoritiesAppointHer() throws IOException {
    assertHolds("appointed by authorities [1, 3]", PaperAudit.with(online, signed, listed).text());
    List<Appointment> two = sort(deputy, 3, 2, 1).appointments;
    assertHolds("carried", audit(listed, deputy, two).text());
    assertRefused("not the paper officer's keys", () -> sort(deputy));
    assertRefused("2 different authorities", () -> sort(deputy, 2, 2));
    assertRefused("another key than yours", () -> sort(SigningKey.generate(), 1, 2));
    assertRefused("has not signed", () -> audit(listed, deputy, List.of()));
    assertRefused("has not signed", () -> audit(listed, SigningKey.generate(), two));
    assertRefused(
        "2 different authorities",
        () -> audit(listed, deputy, List.of(two.getFirst(), two.getFirst())));
    Appointment copied = new Appointment(3, deputy.verifyingKey(), two.getLast().signature());
    assertRefused(
        "authority 3 has not signed", () -> audit(listed, deputy, List.of(two.getFirst(), copied)));
  }

  @Test
  @KnownBug(id = "B1244", failsWith = "allows no deputy")
  void anEarlierElectionCanHaveADeputyToo() throws IOException {
    LocalElection earlier =
        LocalElection.offline(2, 4)
            .term(Term.PAPER_VOTING, new PaperVoting(officer.verifyingKey(), 2, 1))
            .create(dir);
    Manifest its = earlier.folder().manifest();
    List<Appointment> both =
        IntStream.of(1, 2)
            .mapToObj(
                j ->
                    Appointment.sign(
                        its, j, earlier.authorityKeys(j).secrets(), deputy.verifyingKey()))
            .toList();
    assertEquals(deputy.verifyingKey(), Appointment.signerUnder(its, both));
  }

  @Test
  void anyChangedByteOrLetterIsRefused() {
    for (int at = 0; at < signed.length + listed.length; at++) {
      byte[] changed = (at < signed.length ? signed : listed).clone();
      changed[at < signed.length ? at : at - signed.length] ^= 1;
      assertThrows(
          IllegalArgumentException.class,
          at < signed.length
              ? () -> PaperAudit.with(online, changed, listed)
              : () -> audit(changed, officer, List.of()));
    }
    String code = codes.get(4);
    for (int at = 0; at < code.length(); at++) {
      String slip =
          code.substring(0, at) + (code.charAt(at) == '2' ? '3' : '2') + code.substring(at + 1);
      assertEquals(Optional.empty(), check(slip), slip);
    }
  }
}
