package org.quorate.desk.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.Json;
import org.quorate.election.ElectionFolder;
import org.quorate.election.standing.ExtensionCall;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.operations.closing.ExtensionRequest;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.roll.OfficeNote;
import org.quorate.registrar.OfficeSigner;

class OfficeNotesTest {
  private static final Instant TIME = Instant.parse("2030-05-14T18:00:00Z");
  private static LocalElection election;
  private static Manifest manifest;

  @BeforeAll
  static void create(@TempDir Path dir) throws IOException {
    election = LocalElection.offline(3, 4).members(20).spares(5).create(dir);
    manifest = election.folder().manifest();
  }

  private static OfficeSigner holderOf(int index) {
    MemberKey key =
        MemberKey.derive(manifest, List.of(election.credentials().credential(index))).getFirst();
    return new OfficeSigner(manifest, key, election.folder().rollProof(index));
  }

  private static OfficeSigner office() {
    return holderOf(manifest.definition().registrarIndex(1));
  }

  @Test
  void theFrozenNotesReadAsTheyWereWritten() throws IOException {
    Manifest frozen = Manifest.decode(sample("manifest"));
    assertEquals(
        new Announcement(TIME, "Voting is slow tonight."),
        Announcement.verify(frozen, sample("announcement")));
    OfficeNote request =
        OfficeNote.verify(
            frozen, null, OfficeNote.Use.EXTENSION_REQUEST, sample("extension_request"));
    assertEquals(new ExtensionCall(TIME, "A long line"), ExtensionCall.decode(request.body()));
  }

  private static byte[] sample(String name) throws IOException {
    byte[] json = Files.readAllBytes(Path.of("../testdata/vectors/office/vectors.json"));
    return HexFormat.of().parseHex(Json.MAPPER.readTree(json).get(name).stringValue());
  }

  @Test
  void onlyTheOfficeCanSignANoticeAndOnlyAsANotice() {
    Announcement notice = new Announcement(TIME, " Slow\u202e tonight\nSorry ");
    assertEquals("Slow  tonight\nSorry", notice.text());
    assertEquals(notice, Announcement.verify(manifest, notice.signedBy(office())));

    byte[] byMember = notice.signedBy(holderOf(3));
    assertThrows(IllegalArgumentException.class, () -> Announcement.verify(manifest, byMember));
    byMember[2] = 1;
    assertThrows(IllegalArgumentException.class, () -> Announcement.verify(manifest, byMember));
    byte[] signed = notice.signedBy(office());
    assertThrows(
        IllegalArgumentException.class,
        () -> OfficeNote.verify(manifest, null, OfficeNote.Use.REPORT, signed));
    assertThrows(IllegalArgumentException.class, () -> new Announcement(TIME, "x".repeat(501)));
  }

  @Test
  void aRequestSurvivesAMailsLineBreaksAndNoOtherChange() {
    ExtensionCall call = new ExtensionCall(TIME, "A long line");
    String word =
        ExtensionRequest.word(
            office().signBriefly(OfficeNote.Use.EXTENSION_REQUEST, call.encode()));
    ElectionFolder folder = election.folder();
    assertEquals(
        call, ExtensionRequest.verify(folder, word.substring(0, 70) + "\n " + word.substring(70)));
    for (int i = 0; i < word.length() - 1; i++) {
      String changed =
          word.substring(0, i) + (word.charAt(i) == 'B' ? 'C' : 'B') + word.substring(i + 1);
      assertThrows(IllegalArgumentException.class, () -> ExtensionRequest.verify(folder, changed));
    }
  }
}
