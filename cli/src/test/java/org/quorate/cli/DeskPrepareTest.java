package org.quorate.cli;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;
import static org.quorate.cli.SmallElection.codesIn;

import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quorate.base.testing.Eventually;
import org.quorate.lab.fixture.Cli;
import org.quorate.lab.fixture.PortBlock;
import org.quorate.protocol.definition.Manifest;
import org.quorate.setup.Invitation;
import org.quorate.setup.Operator;
import org.quorate.setup.Participant;

/** {@code quorate desk prepare}: a whole election through its pages. */
@Timeout(300)
class DeskPrepareTest extends ServedDeskFixture {
  private static final String LIST =
      """
        id,name,email,Street,Town,Notes
        1,Al,al@example.org,1 Ash Rd,Leeds,
        2,Bo,typo@example.org,2 Oak Rd,Leeds,
        3,Cy,,3 Elm Rd,York,paid
        """;

  private String coordinator = "";

  @Override
  Object[] serve(Object... more) {
    return with(
        more,
        "desk",
        "prepare",
        dir,
        "--address",
        coordinator,
        SITE,
        "--smtp=smtp://127.0.0.1:" + relay.getPortAllocated(),
        "--from=vote@example.org");
  }

  /** Presses a button, and returns its page once the step has ended or asks. */
  static String press(DeskVisitor visitor, String page, String action, String... typed)
      throws Exception {
    String path = "/prepare/" + page;
    visitor.get(path);
    visitor.fields.put("action", action);
    visitor.post(path, typed);
    Predicate<String> isDone = shown -> !shown.contains("http-equiv=\"refresh\"");
    if (!isDone.test(visitor.page)) {
      Eventually.sees(
          "the end of " + action,
          () -> {
            visitor.get(path);
            return visitor.page;
          },
          isDone);
    }
    return visitor.page;
  }

  @Test
  void anOrganiserGoesFromAListToAPublishedResult() throws Exception {
    try (PortBlock ports = PortBlock.reserve()) {
      coordinator = ports.nextAddress();
      relay.start();
      // The nodes are named by their cards, so the fixture can run them.
      small = new SmallElection(dir, "minimum_turnout = 2");
      PathUtils.deleteDirectory(small.election);
      start();
      DeskVisitor organiser = as("organiser");
      organiser.get("/staff");
      organiser.post("/staff", "name", "olive", "role", "OFFICER");
      passwords.put(
          "olive", organiser.page.replaceFirst("(?s).*Password: <strong>([\\w-]+).*", "$1"));

      draft(organiser);
      setUp(organiser);
      kill();
      start();
      organiser = as("organiser");
      sendCodesAndVote(organiser);

      assertHolds("no result yet", press(organiser, "result", "publish_result"));
      assertHolds("Check and publish the result<td><td>Failed", organiser.get("/log"));
      assertHolds("New code<td>1<td>Done", organiser.get("/log?q=01"));
      kill();
      start();
      organiser = as("organiser");
      assertHolds("publish the result: Failed", organiser.get("/prepare/result"));
      assertHolds("tick the box", press(organiser, "result", "close_early"));
      assertHolds("Closed:", press(organiser, "result", "close_early", "sure", "on"));
      assertFalse(organiser.page.contains("close_early"), "it still offers to close");
      small.awaitStatus("3 of 3 authorities have opened");
      assertHolds("3 of 5 members", press(organiser, "result", "publish_result"));
      small.stop("a1", "a2", "a3", "r1", "r2", "r3", "r4");
      assertHolds("3 of 5 members", press(organiser, "result", "publish_result"));
      assertHolds("The board cannot be read", organiser.page);
      await(organiser, "/prepare/result", "<p class=\"problem\" lang=\"en\">");
      assertHolds("A shed?", organiser.get("/prepare/files/result/result.html"));
      Cli.run(0, "audit", dir.resolve("site/record"), small.id());
    }
  }

  @Test
  void aCorrectedListIsNotGivenTheOldElectionsId() throws Exception {
    try (PortBlock ports = PortBlock.reserve()) {
      coordinator = ports.nextAddress();
      relay.start();
      small = new SmallElection(dir, "minimum_turnout = 2");
      PathUtils.deleteDirectory(small.election);
      start();
      DeskVisitor organiser = as("organiser");
      draft(organiser);
      String old = signWithAllParties(organiser);

      organiser.get("/prepare/members");
      organiser.upload("/prepare/members", "check_list", LIST + "5,Di,");
      await(organiser, "/prepare/members", "4 members");
      String page = press(organiser, "setup", "coordinate");
      assertFalse(
          page.contains("is signed") && page.contains(old), "she is told to publish the old id");
      assertHolds("Replace it?", page);
      press(organiser, "setup", "agree");
      assertNotEquals(old, joinWithAllParties(organiser));
      assertHolds("4 codes made", press(organiser, "codes", "issue_codes"));
    }
  }

  /** B1744. */
  @Test
  void aReplicaGetsTheElectionAfterTheCodesAreOut() throws Exception {
    try (PortBlock ports = PortBlock.reserve()) {
      coordinator = ports.nextAddress();
      relay.start();
      small = new SmallElection(dir, "minimum_turnout = 2");
      PathUtils.deleteDirectory(small.election);
      start();
      DeskVisitor organiser = as("organiser");
      draft(organiser);
      press(organiser, "setup", "coordinate");
      var early = join(organiser, "\\w[123]");
      organiser.get("/prepare/setup");
      organiser.post("/prepare/setup", "action", "agree");
      for (FutureTask<Manifest> party : early) {
        await(organiser, "/prepare/setup", "Codes. <code>" + party.get(2, MINUTES).idHex());
      }
      press(organiser, "setup", "stop");
      assertHolds("4 codes made", press(organiser, "codes", "issue_codes"));
      Eventually.holds("the desk's lights", () -> Files.exists(dir.resolve("site/lights")));
      // In a zip's directory each name is followed by the next record's "PK".
      organiser.get("/prepare/files/site.zip");
      assertEquals(
          List.of(true, false),
          List.of(organiser.page.contains("manifestPK"), organiser.page.contains("lightsPK")));

      String signed = Files.readString(dir.resolve("election.toml"));
      Files.writeString(dir.resolve("election.toml"), "quorum = 4\n" + signed);
      assertHolds("Put it back first", press(organiser, "setup", "coordinate"));
      Files.writeString(dir.resolve("election.toml"), signed);
      organiser.post("/prepare/setup", "action", "coordinate");
      String id = join(organiser, "r4").getFirst().get(2, MINUTES).idHex();
      assertEquals(early.getFirst().get().idHex(), id);
    }
  }

  private void draft(DeskVisitor organiser) throws Exception {
    for (String last : List.of("3,Di,", "4,Di,")) {
      organiser.get("/prepare/members");
      organiser.upload("/prepare/members", "check_list", LIST + last);
      await(organiser, "/prepare/members", last.startsWith("3") ? "on lines 4, 5" : "4 members");
    }
    DeskVisitor otherTab = as("organiser");
    otherTab.get("/prepare/election");
    assertHolds("is not a date", press(organiser, "election", "save_form", "closes", "soon"));
    assertHolds("is not a date", press(organiser, "setup", "coordinate"));
    assertHolds("has changed", otherTab.post("/prepare/election", "action", "save_form"));
    press(
        organiser,
        "election",
        "save_form",
        "closes",
        SmallElection.inMinutes(60),
        "question1_text",
        "A shed?");
    String opens = requireNonNull(organiser.fields.get("opens"));
    String warning = "voting opens has passed";
    assertHolds(warning, press(organiser, "election", "save_form", "opens", "2020-01-01 09:00"));
    assertHolds(warning, organiser.get("/prepare/setup"));
    press(organiser, "election", "save_form", "opens", SmallElection.inMinutes(30));
    assertFalse(organiser.page.contains(warning));
    press(organiser, "election", "save_form", "opens", opens);
    assertHolds("part of the postal address", press(organiser, "preview", "make_preview"));
    assertHolds("name=\"address\"", organiser.page);
    press(organiser, "preview", "make_preview", "address", "Street, Town");
    assertHolds("1 Ash Rd\nLeeds", organiser.get("/prepare/files/preview/letters.html"));
    assertHolds("Al", organiser.get("/prepare/files/preview/index.html"));
    assertHolds("Finish the set-up", press(organiser, "codes", "issue_codes"));
  }

  /** Returns the election's id. */
  private String signWithAllParties(DeskVisitor organiser) throws Exception {
    press(organiser, "setup", "coordinate");
    return joinWithAllParties(organiser);
  }

  /** Starts each invited party whose name matches. */
  private List<FutureTask<Manifest>> join(DeskVisitor organiser, String names) throws Exception {
    List<FutureTask<Manifest>> parties = new ArrayList<>();
    Matcher invited =
        Pattern.compile(" (" + names + ")<td>.*(quorate://[^<]+)")
            .matcher(organiser.get("/prepare/invitations"));
    while (invited.find()) {
      String name = invited.group(1);
      Invitation invitation = Invitation.parse(invited.group(2));
      parties.add(
          new FutureTask<>(
              () ->
                  Participant.join(
                      invitation,
                      dir.resolve(name),
                      dir.resolve(name + ".key"),
                      Operator.AGREEING)));
      Thread.startVirtualThread(parties.getLast());
    }
    return parties;
  }

  private String joinWithAllParties(DeskVisitor organiser) throws Exception {
    List<FutureTask<Manifest>> parties = join(organiser, "\\w\\d");
    assertEquals(7, parties.size());
    assertHolds("is signed", press(organiser, "setup", "agree"));
    for (FutureTask<Manifest> party : parties) {
      assertHolds(party.get().idHex(), organiser.page);
    }
    return parties.getFirst().get().idHex();
  }

  private void setUp(DeskVisitor organiser) throws Exception {
    assertHolds("Needs your answer", press(organiser, "setup", "coordinate"));
    assertHolds("another step is under way", press(organiser, "election", "save_form"));
    assertHolds("Stopped", press(organiser, "setup", "stop"));
    String id = signWithAllParties(organiser);

    // No code is made for a file that the set-up has not seen. This edit needs no new signatures.
    press(organiser, "election", "save_form", "contact", "Olive");
    assertHolds("Finish the set-up", press(organiser, "codes", "issue_codes"));
    assertHolds(id, press(organiser, "setup", "coordinate"));
    String signed = Files.readString(dir.resolve("election.toml"));
    Files.writeString(dir.resolve("election.toml"), "quorum = 4\n" + signed);
    assertHolds("Finish the set-up", press(organiser, "codes", "issue_codes"));
    Files.writeString(dir.resolve("election.toml"), signed);
    small.start("a1", "a2", "a3", "r1", "r2", "r3", "r4");
    small.startLate();
    small.awaitStatus("Open until");
  }

  private void sendCodesAndVote(DeskVisitor organiser) throws Exception {
    assertHolds("4 codes made", press(organiser, "codes", "issue_codes"));
    press(organiser, "text", "save_text", "text", "version = 1");
    assertEquals(409, organiser.status);

    DeskVisitor olive = as("olive");
    organiser.get("/member?id=2");
    organiser.post("/correct", "email", "bo@example.org");
    olive.get("/approvals");
    olive.post("/approve");
    assertEquals(List.of(), codesIn(mails.take().text()));
    assertHolds(
        "Send the codes or print the letters first", press(organiser, "codes", "send_reminders"));
    assertHolds("2 sent", press(organiser, "codes", "send_codes"));
    assertHolds("0 sent, 2 sent before", press(organiser, "codes", "send_codes"));
    Mail bos =
        mails.stream().filter(mail -> mail.to().equals("bo@example.org")).findFirst().orElseThrow();
    small.vote(0, codesIn(bos.text()).getFirst());
    mails.clear();

    assertHolds("name=\"address\"", organiser.page);
    assertHolds("letters-", press(organiser, "codes", "write_letters", "address", "Street+Town"));
    String letters = organiser.page.replaceFirst("(?s).*(/prepare/files/letters/[^\"]+).*", "$1");
    assertHolds("Cy\n3 Elm Rd York", organiser.get(letters));
    correct("1", "--name=Alf");
    assertHolds(letters, organiser.get("/prepare/codes"));
    correct("1", "--email=none");
    assertHolds("out of date", organiser.get("/prepare/codes"));
    correct("1", "--email=al@example.org");
    assertHolds(letters, organiser.get("/prepare/codes"));
    correct("3", "--name=Cyd");
    assertHolds("out of date", organiser.get("/prepare/codes"));
    assertFalse(organiser.page.contains(letters), "the old letters are offered");
    organiser.get(letters);
    assertEquals(404, organiser.status);
    press(organiser, "codes", "write_letters", "address", "Street+Town");
    assertHolds("Cyd\n3 Elm Rd York", organiser.get(letters));
    for (String path : List.of(letters, "/prepare/codes", "/staff")) {
      olive.get(path);
      assertEquals(404, olive.status);
      olive.post(path, "action", "delete_codes", "sure", "on", "name", "eve", "role", "ORGANISER");
      assertEquals(404, olive.status);
    }
    for (String name : List.of("codes.csv", "letters/../codes.csv", "letters/..%2Froll.secret")) {
      organiser.get("/prepare/files/" + name);
      assertEquals(404, organiser.status);
    }
    press(organiser, "codes", "delete_codes", "sure", "on");
    assertFalse(Files.exists(dir.resolve("codes.csv")) || Files.exists(dir.resolve("letters")));

    organiser.get("/member?id=1");
    organiser.post("/new-code");
    String als = mailedCode("al@example.org");
    organiser.get("/add");
    organiser.post("/add", "id", "9", "name", "Kit", "email", "kit@example.org");
    olive.get("/approvals");
    olive.post("/approve");
    String kits = mailedCode("kit@example.org");
    assertHolds("2 sent, 0 sent before", press(organiser, "codes", "send_reminders"));
    assertEquals(
        List.of("al@example.org", "kit@example.org"),
        mails.stream().map(Mail::to).sorted().toList());
    mails.clear();
    small.vote(0, als);
    small.vote(0, kits);
  }

  private void correct(String id, String option) {
    Cli.run(
        0,
        "roll",
        "correct",
        id,
        option,
        "--election",
        small.election,
        "--secret",
        dir.resolve("roll.secret"));
  }
}
