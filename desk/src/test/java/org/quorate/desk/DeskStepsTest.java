package org.quorate.desk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.desk.OfficeDesk.CODES;
import static org.quorate.registrar.OpenRoll.assertHolds;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.testing.Eventually;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.MemoryBoard;
import org.quorate.registrar.changes.Corrector;

/** The desk acts on who has been sent a code, and its log says what happened. */
@Timeout(300)
class DeskStepsTest {
  private static final String LETTERS = "/prepare/files/letters/letters-0001.html";

  @TempDir Path dir;
  private OfficeDesk at;

  @BeforeEach
  void open() throws Exception {
    at = new OfficeDesk(dir, 4, 3);
  }

  @AfterEach
  void close() throws Exception {
    at.close();
  }

  private void correct(String id, String email) throws Exception {
    var _ = new Corrector(at.desk, null).run(MemberRow.named(id, "", email));
  }

  private List<String> recipients() throws Exception {
    return at.mails().stream().map(OfficeDesk.Mail::to).sorted().toList();
  }

  private boolean deletesTheCodes() throws Exception {
    at.press("delete_codes", "sure", "on");
    return !Files.exists(at.office.resolve("codes.csv"));
  }

  private void askToAddKit() throws Exception {
    at.organiser.get("/add");
    at.organiser.post(
        "/add", "id", "K9", "name", "Kit", "email", "kit@example.org", "cell2", "North");
    at.olive.get("/approvals");
  }

  /** B2040. */
  @Test
  void theCodesAreKeptUntilEachHasGoneToItsMember() throws Exception {
    correct("M4", "none");
    assertFalse(deletesTheCodes());
    assertHolds("have not been sent their code: 4", at.organiser.page);
    at.relay.onRecipient = to -> to.startsWith("m3") ? "550 5.1.1 no such user" : "250 ok";
    assertHolds("their codes: Partly done", at.press("send_codes"));
    assertFalse(deletesTheCodes());
    assertHolds("their code: 2 (\"M3\", \"M4\")", at.organiser.page);
    at.press("write_letters", "whom", "THOSE_NOT_SENT");
    assertFalse(deletesTheCodes(), "nobody has opened the letters");
    assertHolds("Member 3", at.organiser.get(LETTERS));
    assertFalse(at.organiser.page.contains("Member 2"));
    correct("M1", "right@example.org");
    at.restart();
    assertHolds("Not sent yet<td>1", at.organiser.get(CODES));
    assertFalse(deletesTheCodes(), "her code went to a wrong address");
    assertHolds("their codes: Done", at.press("send_codes"));
    assertHolds("no letter is needed", at.organiser.page);
    assertTrue(deletesTheCodes());
  }

  /** B2055. */
  @Test
  void askerAndApproverAreBothToldThatAnAddressIsAnothers() throws Exception {
    at.organiser.get("/member?id=M1");
    assertHolds("Member 2", at.organiser.post("/correct", "email", "m2@example.org"));
    assertHolds("Member 2", at.organiser.post("/correct"));
    assertEquals(List.of(), at.live.proposals());
    at.organiser.post("/correct", "another", "on");
    assertHolds(": M2</p>", at.olive.get("/approvals"));
    at.olive.post("/approve");
    assertEquals("m2@example.org", at.live.find("M1").orElseThrow().email());
  }

  /** B2041. */
  @Test
  void onlyMembersWithACodeAreReminded() throws Exception {
    correct("M4", "none");
    at.press("write_letters");
    at.organiser.get(LETTERS);
    assertHolds("voted: Failed", at.press("send_reminders"));
    assertEquals(List.of(), recipients());
    at.relay.onRecipient = to -> to.startsWith("m3") ? "550 5.1.1 no such user" : "250 ok";
    at.press("send_codes");
    at.relay.onRecipient = _ -> "250 ok";
    at.mails();
    assertHolds("present address: 1 (\"M3\")", at.press("send_reminders"));
    assertEquals(List.of("m1@example.org", "m2@example.org"), recipients());
  }

  /** B2041. */
  @Test
  void aSecondReminderGoesOutByDefault() throws Exception {
    at.press("send_codes");
    at.mails();
    for (int round = 1; round <= 2; round++) {
      assertHolds("voted: Done", at.press("send_reminders"));
      assertEquals(4, recipients().size());
      at.restart();
    }
    assertHolds("voted: Failed", at.press("send_reminders", "round", "2"));
    assertHolds("For another, send reminder 3", at.organiser.page);
    assertEquals(List.of(), recipients());
  }

  @Test
  void aReminderThatDidNotEndGoesOnUnderItsNumber() throws Exception {
    at.press("send_codes");
    at.mails();
    at.relay.close();
    assertHolds("voted: Failed", at.press("send_reminders"));
    assertEquals("1", at.organiser.fields.get("round"));
  }

  /** B2043. */
  @Test
  void aLateMemberLeavesTheLettersOnOffer() throws Exception {
    correct("M4", "none");
    at.press("write_letters");
    askToAddKit();
    assertHolds("has been sent", at.olive.post("/approve"));
    assertHolds(LETTERS, at.organiser.get(CODES));
  }

  /** B2045. */
  @Test
  void aMemberWhoseNewCodeCanHaveNoLetterIsNamed() throws Exception {
    at.olive.get("/member?id=M2");
    at.olive.post("/new-code");
    correct("M2", "none");
    assertHolds("whose code is not in this file: 1 (\"M2\")", at.press("write_letters"));
  }

  /** B2042. */
  @Test
  void theLogDoesNotCallAChangeOfCodeFailed() throws Exception {
    at.relay.onDot = _ -> "451 4.3.0 later";
    at.olive.get("/member?id=M1");
    at.olive.post("/new-code");
    assertEquals(1, at.roll.board.amendments());
    assertHolds("New code<td>M1<td>A new code was made", at.olive.get("/log"));
    at.relay.onDot = _ -> "250 ok";
    at.roll.board.posts = MemoryBoard.Posts.TAKEN_UNANSWERED;
    at.olive.get("/member?id=M2");
    at.olive.post("/new-code");
    assertEquals(2, at.roll.board.amendments());
    assertHolds("New code<td>M2<td>Not known", at.olive.get("/log"));
  }

  /** B2042. */
  @Test
  void theLogSaysWhatWasDownloadedGivenAndApproved() throws Exception {
    at.organiser.get(LETTERS);
    assertHolds("Download: letters/letters-0001.html<td><td>Failed", at.olive.get("/log"));
    at.organiser.get("/prepare/files/election.toml");
    Eventually.says("Download: election.toml<td><td>Done", () -> at.olive.get("/log"));
    askToAddKit();
    at.olive.post("/approve");
    assertHolds("olive<td>Approve a new member<td>K9<td>Done", at.olive.get("/log"));
    at.organiser.get("/staff");
    at.organiser.post("/staff", "name", "olive", "role", "ORGANISER", "limit", "5");
    assertHolds("organiser<td>Made an organiser<td>olive<td>Done", at.organiser.get("/log"));
    assertHolds("organiser<td>Given another limit of changes<td>olive", at.organiser.page);
  }

  @Test
  void thePreviewFollowsAnExtension() throws Exception {
    at.pressOn("/prepare/preview", "make_preview");
    assertHolds("preview/index.html", at.organiser.page);
    at.deadline = Instant.parse("2099-03-04T05:00:00Z");
    assertTrue(at.organiser.get("/prepare/preview").matches("(?s).*Closes +[^\\n]*2099.*"));
    assertFalse(at.organiser.page.contains("preview/index.html"));
    at.pressOn("/prepare/preview", "make_preview");
    assertHolds("March 2099", at.organiser.get("/prepare/files/preview/index.html"));
    assertHolds("March 2099", at.organiser.get("/prepare/files/preview/letters.html"));
  }

  @Test
  void nothingOffersToCloseOrToMailOnceVotingIsOver() throws Exception {
    Files.createFile(at.office.resolve("officer.key"));
    assertHolds("close_early", at.organiser.get("/prepare/result"));
    at.deadline = at.roll.now;
    // B2861. The board may be down, and she can still extend the vote.
    assertHolds("you can ask for a later deadline", at.organiser.get("/prepare/result"));
    assertFalse(at.organiser.page.contains("Voting has closed"), at.organiser.page);
    assertFalse(at.organiser.page.contains("close_early"));
    assertFalse(at.organiser.get(CODES).contains("send_reminders"));
  }

  /** B2042. */
  @Test
  void aRestartChangesNoStepsEnding() throws Exception {
    assertHolds(
        "Close voting now: Failed", at.pressOn("/prepare/result", "close_early", "sure", "on"));
    at.press("send_codes");
    assertHolds("whole number", at.press("send_codes", "rate", "fast"));
    at.restart();
    assertHolds("Close voting now: Failed", at.organiser.get("/prepare/result"));
    assertFalse(at.organiser.page.contains("Press its button again"));
    assertFalse(at.organiser.get(CODES).contains("their codes: Failed"));
  }

  @Test
  void aStepThatARestartCutShortAsksForItsButtonAgain() throws Exception {
    try (StaffStore book = new StaffStore(at.office.resolve("roll.secret"), () -> at.roll.now)) {
      book.begin("organiser", StaffStore.Act.PREPARE, "send_codes", StaffStore.Allowance.UNLIMITED);
    }
    at.restart();
    assertHolds("had not finished when the desk was restarted", at.organiser.get(CODES));
    assertHolds("their codes: Done", at.press("send_codes"));
    assertFalse(at.organiser.page.contains("Press its button again"));
  }
}
