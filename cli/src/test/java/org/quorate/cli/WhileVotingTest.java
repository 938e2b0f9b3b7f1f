package org.quorate.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;
import static org.quorate.cli.SmallElection.codesIn;
import static org.quorate.cli.SmallElection.inMinutes;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.election.ElectionFolder;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.protocol.roll.Credential;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.changes.Amender;
import org.quorate.registrar.store.Database;

/** The registrar's, the authorities' and the officer's commands, against running nodes. */
@Timeout(240)
class WhileVotingTest {

  @TempDir Path dir;
  private SmallElection small;
  private Path secret;

  @AfterEach
  void stop() throws Exception {
    small.close();
  }

  /** Returns the five members' codes. */
  private List<String> setUp(String settings) throws IOException {
    small = new SmallElection(dir, settings);
    secret = dir.resolve("roll.secret");
    roll(0, "publish", small.members);
    small.signAndStart();
    roll(0, "issue", small.members, SITE, "--out", dir.resolve("codes.csv"));
    return codesIn(Files.readString(dir.resolve("codes.csv")));
  }

  private String roll(int status, Object... words) {
    Stream<Object> all = Stream.concat(Stream.of("roll"), Stream.of(words));
    return small.command(status, Stream.concat(all, Stream.of("--secret", secret)).toArray());
  }

  private boolean secretHolds(String code) throws IOException {
    Credential credential = Credential.parse(ElectionFolder.readManifest(small.election), code);
    return Files.readString(secret, ISO_8859_1)
        .contains(HexFormat.of().formatHex(credential.secret()));
  }

  private void refusedWithNoChange(String cause, Object... words) throws IOException {
    List<String> before = DeskFixture.linesOf(secret);
    assertHolds(cause, roll(1, words));
    assertEquals(before, DeskFixture.linesOf(secret));
  }

  @Test
  void codesAreReplacedAddedAndRevokedAndTheResultSaysSo() throws Exception {
    List<String> codes = setUp("spare_codes = 3");

    small.startLate();
    small.awaitStatus("Open until");
    small.vote(0, codes.get(0));
    assertHolds("needs 3 ballots", small.command(1, "close", small.keys("officer"), "--yes"));

    String replaced = roll(0, "replace", "02", SITE);
    String fresh = codesIn(replaced).getFirst();
    assertHolds("https://vote.example.org/#" + fresh, replaced);
    assertFalse(secretHolds(fresh) || secretHolds(codes.get(2)));
    assertHolds("replaced", small.vote(5, codes.get(1)));
    small.vote(0, fresh);
    roll(0, "revoke", "03");
    roll(0, "revoke", "03");
    assertHolds("revoked", small.vote(5, codes.get(2)));

    refusedWithNoChange("no member \"4\". Did you mean \"04\"?", "replace", "4", SITE);
    refusedWithNoChange("looks like the member \"04\"", "add", "4", SITE);
    refusedWithNoChange("is a member already", "add", "04", SITE);
    refusedWithNoChange("roll add", "replace", "03", SITE);
    Path list =
        Files.writeString(dir.resolve("late.csv"), "member_id,name\n06,Flo\n07,Gil\n08,Hal\n");
    Path out = dir.resolve("late-codes.csv");
    refusedWithNoChange("no spare codes left", "add", "--list", list, SITE, "--out", out);
    Files.writeString(list, "member_id,name\n06,Flo\n07,Gil\n");
    roll(0, "add", "--list", list, SITE, "--out", out);
    small.vote(0, codesIn(Files.readString(out)).getFirst());
    small.awaitStatus("3 of 6");
    roll(1, "revoke", "01");
    assertHolds("has voted", roll(0, "lookup", "02"));
    assertEquals(
        List.of("04", "05", "07"),
        roll(0, "waiting").lines().skip(1).map(line -> line.substring(1, 3)).toList());

    small.command(0, "close", small.keys("officer"), "--yes");
    String result = small.result();
    assertHolds("The officer closed voting early", result);
    assertHolds("Codes replaced: 1. Members added: 2. Codes revoked: 1.", result);
    assertHolds("3 of 6", result);
    assertHolds(
        "The officer closed voting early", Files.readString(dir.resolve("result/result.html")));
    assertHolds("\"ended_by\" : \"officer\"", Files.readString(dir.resolve("result/result.json")));
    refusedWithNoChange("has closed", "revoke", "04");
    assertHolds("has closed", extend(1, "a1", inMinutes(120)));
  }

  @Test
  void anInterruptedCommandIsFinishedWithTheSameCode() throws Exception {
    List<String> codes = setUp("");
    small.startLate();
    small.awaitStatus("Open until");
    Path backup = Files.copy(secret, dir.resolve("backup"));
    String[] undelivered = new String[1];
    try (Network network = HttpNetwork.client(1)) {
      RegisterSession desk =
          RegisterSession.of(small.election, secret, network, Duration.ofMinutes(1), _ -> {});
      assertThrows(
          IOException.class,
          () ->
              new Amender(desk, Amender.Action.ADD, Amender.Permit.NONE, null)
                  .run(
                      List.of(MemberRow.named("09", "", "")),
                      fresh -> {
                        undelivered[0] = fresh.getFirst().code();
                        throw new IOException("the printer is out of paper");
                      }));
    }
    assertTrue(secretHolds(undelivered[0]));
    assertHolds("never handed out", roll(0, "lookup", "09"));

    // As if the power had failed before the file took what the authorities had stored.
    edit("DELETE FROM transactions WHERE number = (SELECT max(number) FROM transactions)");
    edit("DELETE FROM journal WHERE number > (SELECT max(lines) FROM transactions)");
    assertEquals(List.of(undelivered[0]), codesIn(roll(0, "add", "09", SITE)));
    assertFalse(secretHolds(undelivered[0]));
    String second = codesIn(roll(0, "replace", "09", SITE)).getFirst();
    small.vote(5, undelivered[0]);
    small.vote(0, second);

    Files.copy(backup, secret, StandardCopyOption.REPLACE_EXISTING);
    // The first command takes every later change from the authorities.
    roll(0, "waiting");
    refusedWithNoChange("a member already", "add", "09", SITE);
    String third = codesIn(roll(0, "add", "10", SITE)).getFirst();
    assertNotEquals(undelivered[0], third);
    assertNotEquals(second, third);
    small.vote(0, third);
    small.vote(0, codes.get(0));
    edit("INSERT INTO journal (line) VALUES ('nonsense')");
    assertHolds("is damaged", roll(1, "waiting"));
  }

  private void edit(String sql) throws IOException {
    try (Database register = new Database(secret)) {
      register.run(sql);
    }
  }

  private String extend(int status, String authority, String closes) {
    return small.command(
        status, "election", "extend", small.keys(authority), "--closes", closes, "--yes");
  }

  @Test
  void anExtensionWinsAlthoughTheBoardWasDownAcrossTheDeadline() throws Exception {
    List<String> codes = setUp("");
    small.startLate();
    small.vote(0, codes.get(0));
    assertHolds("can only be moved later", extend(1, "a1", inMinutes(30)));
    small.stop("r1", "r2", "r3", "r4", "a2");
    small.ahead = Duration.ofMinutes(90);
    String later = inMinutes(180);
    assertHolds("So far: 1", extend(0, "a1", later));
    assertHolds("Your counter did not take the hold", extend(0, "a2", later));
    small.start("a2", "r1", "r2", "r3", "r4");
    small.awaitStatus(later.substring(11) + ":00 UTC\n");
    assertHolds("already", extend(0, "a3", later));
    small.vote(0, codes.get(1));

    small.ahead = Duration.ofMinutes(200);
    String result = small.result();
    assertHolds("The authorities moved the deadline", result);
    assertHolds("Voting ended at the deadline", result);
    assertHolds("2 of 5", result);
  }
}
