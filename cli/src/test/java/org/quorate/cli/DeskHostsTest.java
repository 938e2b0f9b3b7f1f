package org.quorate.cli;

import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quorate.base.testing.Eventually;
import org.quorate.election.ElectionFolder;
import org.quorate.lab.fixture.Cli;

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

  @Test
  void oneButtonAsksThemAllAndTheVoteRunsToItsResult() throws Exception {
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
        SmallElection.inMinutes(-1),
        "closes",
        SmallElection.inMinutes(60),
        "invite_officer",
        "on",
        "question1_text",
        "A shed?");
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
    assertHolds("Closed:", DeskPrepareTest.press(officer, "result", "close_early", "sure", "on"));
    Eventually.says(
        "3 of 3 authorities have opened", () -> Cli.attempt("status", "--election", site).out());
    assertHolds("1 of 2 members", DeskPrepareTest.press(officer, "result", "publish_result"));
  }
}
