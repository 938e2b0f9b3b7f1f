package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;
import static org.quorate.cli.SmallElection.inMinutes;
import static org.quorate.lab.fixture.Cli.notesOf;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.lab.fixture.Cli;

/** What the commands tell an organiser and a registrar is true, and comes in time to act on. */
@Timeout(240)
class NewUserTest {
  @TempDir Path dir;
  private SmallElection small;

  @BeforeEach
  void define() throws IOException {
    small = new SmallElection(dir, "spare_codes = 0");
  }

  @AfterEach
  void stop() throws Exception {
    small.close();
  }

  private String roll(Object... words) {
    Stream<Object> secret = Stream.of("--secret", dir.resolve("roll.secret"));
    return small.command(
        0, Stream.of(Stream.of("roll"), Stream.of(words), secret).flatMap(s -> s).toArray());
  }

  private void open() throws Exception {
    roll("publish", small.members);
    small.signAndStart();
    roll("issue", small.members, SITE, "--out", dir.resolve("codes.csv"));
    small.startLate();
    small.awaitStatus("Open until");
  }

  private String letters(int status, String out) {
    return small.command(
        status, "mail", "letters", dir.resolve("codes.csv"), "--all", "--out", dir.resolve(out));
  }

  private String textOf(String letters) throws IOException {
    try (Stream<Path> files = Files.list(dir.resolve(letters))) {
      return Files.readString(files.findFirst().orElseThrow());
    }
  }

  @Test
  void membersAreToldTheDeadlineThatIsInForce() throws Exception {
    open();
    String later = inMinutes(180);
    for (String name : List.of("a1", "a2")) {
      small.command(0, "election", "extend", small.keys(name), "--closes", later, "--yes");
    }
    small.awaitStatus(later.substring(11) + ":00 UTC");
    letters(0, "extended");
    assertHolds(later.substring(11) + " (UTC).", textOf("extended"));

    small.ahead = Duration.ofMinutes(200);
    small.awaitStatus("3 of 3 authorities have opened");
    assertHolds("has closed", letters(1, "closed"));
    assertFalse(Files.exists(dir.resolve("closed")));
    assertHolds(
        "has closed",
        small.command(1, "roll", "add", "06", SITE, "--secret", dir.resolve("roll.secret")));

    small.stop("r1", "r2", "r3", "r4");
    assertHolds("warning: the board did not answer", notesOf(() -> letters(0, "unasked")));
  }

  @Test
  void theSiteAddressIsEnoughOnceTheNodesAreStopped() throws Exception {
    open();
    Path site = dir.resolve("site");
    small.command(0, "site", "--out", site);
    String code = SmallElection.codesIn(Files.readString(dir.resolve("codes.csv"))).getFirst();
    String receipt = small.vote(0, code).replaceFirst("(?s).*Receipt: ", "").strip();
    HttpServer web = SmallElection.serve(site);
    try {
      String url = "http://127.0.0.1:" + web.getAddress().getPort();
      String early = Cli.run(1, "audit", url);
      assertHolds("add --replicas", early);
      assertFalse(early.contains("NOT valid"), early);

      small.ahead = Duration.ofMinutes(200);
      small.awaitStatus("3 of 3 authorities have opened");
      Cli.run(0, "mirror", url, "--replicas", "--out", site.resolve("record"));
      small.stop("a1", "a2", "a3", "r1", "r2", "r3", "r4");
      Cli.run(0, "mirror", url + "/", "--out", dir.resolve("copy"));
      for (Object place : List.of(url, site)) {
        assertHolds("The record is valid", Cli.run(0, "audit", place, small.id()));
        assertHolds("result.csv", Cli.run(0, "result", place, "--out", dir.resolve("result")));
        String at = "--election=" + place;
        assertHolds("In the count: yes", Cli.run(0, "receipt", "check", receipt, at, small.id()));
        assertHolds(
            "In the count: yes",
            Cli.run(0, "receipt", "check", receipt, at, small.id(), "--record"));
      }
      String link = "--election=" + url + "/index.html?lang=fr#" + code;
      assertHolds("In the count: yes", Cli.run(0, "receipt", "check", receipt, link, small.id()));

      // As if her receipt had been lost on its way.
      Path saved = Path.of(receipt);
      Files.delete(saved);
      Path device = saved.getParent().getParent().getParent();
      String again =
          Cli.run(
              0, "vote", link, small.id(), "--code-file", device.resolve("code"), "--data", device);
      assertHolds("Your ballot is cast", again);
      assertHolds("In the count: yes", Cli.run(0, "receipt", "check", receipt, link, small.id()));
      assertHolds("answered", small.command(1, "receipt", "check", receipt, small.id()));
    } finally {
      web.stop(0);
    }
  }

  @Test
  void aSecondRevocationIsNotCountedAsOne() throws Exception {
    open();
    assertHolds("Codes revoked: 1.", notesOf(() -> roll("revoke", "03")));
    String again = notesOf(() -> roll("revoke", "03"));
    assertHolds("\"03\" was revoked already", again);
    assertHolds("Codes revoked: 0.", again);
  }

  @Test
  void theWaitingListHasAByteOrderMarkOnlyInAFile() throws Exception {
    open();
    assertEquals(
        "member_id,\"name\",\"email\",\"language\"",
        roll("waiting").lines().findFirst().orElseThrow());
    Path file = dir.resolve("waiting.csv");
    roll("waiting", "--out", file);
    List<String> lines = Files.readAllLines(file);
    assertHolds("\uFEFFmember_id,", lines.getFirst());
    assertEquals(6, lines.size());
    small.command(
        1,
        "roll",
        "waiting",
        "--secret",
        dir.resolve("roll.secret"),
        "--out",
        dir.resolve("roll.secret"));
    assertHolds("has not voted", roll("lookup", "01"));
  }

  @Test
  void aFileWithNoCardsCanBeProofread() throws IOException {
    String text = Files.readString(dir.resolve("election.toml"));
    Path draft = dir.resolve("draft.toml");
    Files.writeString(draft, text.replaceAll("(?m)^card = \"[ar][23].*\n", ""));
    String summary = Cli.run(0, "election", "summary", draft);
    assertHolds("1. Agreed?", summary);
    assertEquals(4, summary.lines().filter(line -> line.endsWith("keys to come")).count());
    assertEquals(3, summary.lines().filter(line -> line.matches(" +keys \\w{4}-.*")).count());
  }

  @Test
  void aQuestionThatCannotBeAskedIsShown() {
    roll("publish", small.members);
    List.of("a1", "a2", "a3").forEach(j -> small.command(0, "election", "table", small.keys(j)));
    assertHolds("Sign this", small.command(1, "election", "sign", small.keys("a1")));
  }
}
