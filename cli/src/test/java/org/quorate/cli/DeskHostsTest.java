package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quorate.base.testing.Eventually;
import org.quorate.election.ElectionFolder;
import org.quorate.lab.fixture.Cli;
import org.quorate.setup.HostedSetUp;

/** An officer holds a vote on standing services, with only her desk's pages. */
@Timeout(300)
class DeskHostsTest extends ServedDeskFixture {
  private Federation all;

  @Override
  Object[] serve(Object... more) {
    return with(
        more,
        "desk",
        "prepare",
        dir.resolve("office"),
        "--organiser-key",
        all.key,
        "--organisations",
        dir.resolve("partners"),
        SITE,
        "--smtp=smtp://127.0.0.1:" + relay.getPortAllocated(),
        "--from=vote@example.org");
  }

  @BeforeEach
  void install() throws IOException {
    all = new Federation(dir);
    Federation.NAMES.forEach(all::setRule);
    all.at("West", 0, "allow", all.organiser);
    all.start(Federation.NAMES);
    relay.start();
    start();
  }

  @Override
  @AfterEach
  void stop() throws IOException {
    all.close();
  }

  /** A vote of two members, which opens so many minutes on and lasts an hour. */
  private DeskVisitor fillIn(int opens) throws Exception {
    DeskVisitor officer = as("organiser");
    officer.get("/prepare/members");
    officer.upload(
        "/prepare/members",
        "check_list",
        "id,name,email\n1,Al,al@example.org\n2,Bo,bo@example.org\n");
    await(officer, "/prepare/members", "2 members");
    assertHolds("/Centre/", officer.get("/prepare/election"));
    DeskPrepareTest.press(
        officer,
        "election",
        "save_form",
        "title",
        "Shed",
        "time_zone",
        "UTC",
        "opens",
        SmallElection.inMinutes(opens),
        "closes",
        SmallElection.inMinutes(opens + 61),
        "invite_officer",
        "on",
        "question1_text",
        "A shed?");
    return officer;
  }

  @Test
  void oneButtonAsksThemAllAndTheVoteRunsToItsResult() throws Exception {
    DeskVisitor officer = fillIn(-1);
    assertHolds("Ask the organisations", officer.get("/prepare/setup"));
    assertHolds(all.organiser, officer.page);
    officer.post("/prepare/setup", "action", "coordinate");
    await(officer, "/prepare/setup", "West<td lang=\"en\">waits for its operator");
    await(officer, "/prepare/setup", "North<td lang=\"en\">has agreed");

    kill();
    start();
    String asked = all.at("West", 0, "status");
    all.at("West", 0, "agree", asked.replaceFirst("(?s).*host agree (\\w+).*", "$1"), "--yes");
    officer = as("organiser");
    assertHolds(
        "Centre<td lang=\"en\">hosts the vote",
        DeskPrepareTest.press(officer, "setup", "coordinate"));
    assertHolds("2 codes made", DeskPrepareTest.press(officer, "codes", "issue_codes"));
    assertHolds("is signed", DeskPrepareTest.press(officer, "setup", "coordinate"));
    DeskPrepareTest.press(officer, "codes", "send_codes", "rate", "10");

    Path site = dir.resolve("office/site");
    Path code =
        Files.writeString(
            dir.resolve("code"), SmallElection.codesIn(mails.take().text()).getFirst());
    String id = "--id=" + ElectionFolder.readManifest(site).idHex();
    Cli.run(
        0,
        "vote",
        "--election",
        site,
        id,
        "--code-file",
        code,
        "--answers=yes",
        "--data",
        dir.resolve("device"));
    extend(officer, site);
    assertHolds("Closed:", DeskPrepareTest.press(officer, "result", "close_early", "sure", "on"));
    Eventually.says(
        "3 of 3 authorities have opened", () -> Cli.attempt("status", "--election", site).out());
    assertHolds("1 of 2 members", DeskPrepareTest.press(officer, "result", "publish_result"));
    all.stop(Federation.NAMES);
    answerAChallenge(officer, site, id);
  }

  private void extend(DeskVisitor officer, Path site) throws Exception {
    await(officer, "/control", "Authorities working: 3 of 3. 1 more can fail.");
    String past = SmallElection.inMinutes(5);
    assertHolds(
        "only be moved later", officer.post("/control", "action", "extend", "closes", past));
    String later = SmallElection.inMinutes(120);
    officer.post("/control", "action", "extend", "closes", later, "reason", "A long line");
    Path election = dir.resolve("office/election");
    String vote = HostedSetUp.sentRequest(election).orElseThrow().idHex().substring(0, 16);
    for (String name : List.of("North", "South")) {
      Eventually.says(
          "A later close waits",
          () -> Cli.attempt("host", "status", "--data", dir.resolve(name)).out());
    }
    all.at("North", 0, "extend", vote, "--yes");
    await(officer, "/control", "North<td>Has approved");
    all.at("South", 0, "extend", vote, "--yes");
    await(officer, "/control", "(extended)");
    assertHolds("&lt;b&gt;", officer.post("/control", "action", "announce", "notice", "<b>Later"));
    assertTrue(Files.exists(site.resolve("announcement")));
  }

  /** B2641. */
  private void answerAChallenge(DeskVisitor officer, Path site, String id) throws Exception {
    officer.get("/control");
    Path report =
        Files.writeString(dir.resolve("report.html"), officer.post("/control", "action", "report"));
    String checked = Cli.run(0, "report", site, id, "--check", report);
    for (String figure : List.of("Deadline as extended", "change this: 1", "Codes mailed: 2")) {
      assertHolds(figure, checked);
    }
    Files.writeString(report, Files.readString(report).replace("(carried)", "(lost)"));
    assertHolds("changed since it was signed", Cli.run(1, "report", site, id, "--check", report));

    officer.get("/control");
    List<String> voters = officer.post("/control", "action", "voters").lines().skip(1).toList();
    assertEquals(1, voters.size(), voters.toString());
    kill();
    assertHolds(
        "has voted",
        Cli.run(
            0,
            "roll",
            "lookup",
            voters.getFirst().split("\"", -1)[1],
            "--record",
            site.resolve("record"),
            "--election",
            dir.resolve("office/election"),
            "--secret",
            dir.resolve("office/roll.secret")));
  }

  @Test
  void aRehearsalWaitsForConsentAndLeavesOnlyItsFigures() throws Exception {
    all.setRule("West");
    DeskVisitor officer = fillIn(30);
    DeskPrepareTest.press(officer, "setup", "coordinate");
    DeskPrepareTest.press(officer, "codes", "issue_codes");
    all.at("West", 0, "allow", all.organiser);
    officer.get("/control");
    assertHolds("1 to 1500", officer.post("/control", "action", "rehearse", "rate", "0"));
    officer.post("/control", "action", "rehearse", "rate", "3", "seconds", "1");
    await(officer, "/control", "West waits for its operator");
    String asked = all.at("West", 0, "status");
    assertHolds("Rehearsal: 3 made-up members a second", asked);
    all.at("West", 0, "agree", asked.replaceFirst("(?s).*host agree (\\w+).*", "$1"), "--yes");
    await(officer, "/control", "3 of 3 got a receipt");
    try (Stream<Path> files = Files.walk(dir.resolve("office"))) {
      assertEquals(List.of(), files.filter(file -> file.endsWith("rehearsal")).toList());
    }
  }
}
