package org.quorate.cli;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;
import static org.quorate.cli.SmallElection.codesIn;
import static org.quorate.lab.fixture.Cli.run;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.election.DisplayText;
import org.quorate.election.ElectionFolder;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.changes.Amender;
import org.quorate.registrar.changes.Amender.Action;
import org.quorate.registrar.changes.NewCodesFile;
import org.quorate.registrar.issue.Links;

/** One person has one live code, one code has one person, and it goes to her latest address. */
@Timeout(240)
class OneCodeEachTest extends DeskFixture {
  private static final MemberRow UNA = MemberRow.named("101", "Una", "una@example.org");
  private static final MemberRow VIC = MemberRow.named("201", "Vic", "vic@example.org");

  private InstantSource clock = InstantSource.system();

  private Amender.Report amend(Action action, Amender.Delivery delivery, MemberRow... members)
      throws IOException {
    return amend(action, null, delivery, members);
  }

  private Amender.Report amend(
      Action action, @Nullable Path request, Amender.Delivery delivery, MemberRow... members)
      throws IOException {
    try (Network network = HttpNetwork.client(1)) {
      RegisterSession desk =
          RegisterSession.of(small.election, secret(1), network, Duration.ofMinutes(1), _ -> {})
              .withClock(clock);
      return new Amender(desk, action, Amender.Permit.NONE, request)
          .run(List.of(members), delivery);
    }
  }

  private NewCodesFile codesFile(Path out) throws IOException {
    var wordings = ElectionFolder.readManifest(small.election).definition().wordings();
    return new NewCodesFile(out, new Links(URI.create("https://vote.example.org/"), wordings));
  }

  /** Once this clerk has asked the board what is free, one with a copy of her file adds Una. */
  private final class Overtaken implements Amender.Delivery {
    final List<Amender.NewCode> handed = new ArrayList<>();
    final List<String> unas = new ArrayList<>();

    Overtaken() throws IOException {
      Files.copy(secret(1), secret(2));
    }

    @Override
    public Optional<Earlier> earlier() {
      if (unas.isEmpty()) {
        unas.addAll(
            codesIn(roll(0, 2, "add", "101", "--name=Una", "--email=una@example.org", SITE)));
      }
      return Optional.empty();
    }

    @Override
    public void deliver(List<Amender.NewCode> codes) {
      handed.addAll(codes);
    }
  }

  @Test
  void twoClerksNeverGiveOutOneSpare() throws Exception {
    open(1, 10, "");
    Overtaken clerk = new Overtaken();
    assertEquals(List.of(), amend(Action.ADD, clerk, VIC).refusals());
    assertNotEquals(clerk.unas.getFirst(), clerk.handed.getFirst().code());
    small.vote(0, clerk.unas.getFirst());
    small.vote(0, clerk.handed.getFirst().code());
  }

  @Test
  void twoClerksNeverGiveOnePersonTwoSpares() throws Exception {
    open(1, 10, "");
    Overtaken clerk = new Overtaken();
    assertHolds(
        "a member already",
        assertThrows(IllegalArgumentException.class, () -> amend(Action.ADD, clerk, VIC, UNA))
            .getMessage());
    assertEquals(List.of(), clerk.handed);
    refused("a member already", "add", "101", SITE);
  }

  @Test
  void anOldCopyDoesNotTakeAnotherMembersEntryForItsOwn() throws Exception {
    open(2, 10, "");
    Object[] una = {"add", "101", SITE, "--request", dir.resolve("una")};
    Object[] vic = {"add", "201", SITE, "--request", dir.resolve("vic")};
    Path backup = Files.copy(secret(1), dir.resolve("backup"));
    roll(3, 1, una);
    Files.copy(backup, secret(1), REPLACE_EXISTING);
    roll(3, 1, vic);
    Path withVic = Files.copy(secret(1), dir.resolve("with-vic"));
    Files.copy(backup, secret(1), REPLACE_EXISTING);
    roll(3, 1, "add", "101", SITE, "--request", dir.resolve("unsent"));
    String theirs = codesIn(roll(0, 2, una)).getFirst();
    // A copy that asked for the same member again knows the entry for its own.
    small.vote(0, theirs + "\n" + codesIn(roll(0, 1, una)).getFirst());

    Files.copy(withVic, secret(1), REPLACE_EXISTING);
    assertEquals(List.of(), codesIn(roll(3, 1, vic)));
    assertHolds("no member", roll(1, 1, "lookup", "201"));
    small.vote(0, codesIn(roll(0, 2, vic)).getFirst() + "\n" + codesIn(roll(0, 1, vic)).getFirst());
  }

  /** Replaces member 02's code, and returns a backup that the first registrar made half way. */
  private Path replaceWithBackup(Object[] replace) throws IOException {
    roll(3, 1, replace);
    Path backup = Files.copy(secret(1), dir.resolve("backup"), REPLACE_EXISTING);
    roll(0, 2, replace);
    roll(0, 1, replace);
    return backup;
  }

  @Test
  void aBackupFromHalfWayPrintsNoCodeThatWasRevokedSince() throws Exception {
    open(2, 10, "");
    String request = "--request=" + dir.resolve("request");
    Object[] replace = {"replace", "02", SITE, request};
    Path backup = replaceWithBackup(replace);
    roll(3, 1, "revoke", "02", request);
    roll(0, 2, "revoke", "02", request);
    Files.copy(backup, secret(1), REPLACE_EXISTING);
    assertEquals(List.of(), codesIn(roll(1, 1, replace)));
  }

  @Test
  void aBackupFromHalfWayDoesNotPrintTheSameCodeAgain() throws Exception {
    open(2, 10, "");
    Object[] replace = {"replace", "02", SITE, "--request=" + dir.resolve("request")};
    Files.write(secret(1), Files.readAllBytes(replaceWithBackup(replace)));
    Object[] elsewhere = with(new Object[] {"--email=new@example.org"}, replace);

    assertEquals(List.of(), codesIn(roll(3, 1, elsewhere)));
    small.vote(
        0, codesIn(roll(0, 2, elsewhere) + roll(0, 1, elsewhere)).stream().collect(joining("\n")));
  }

  @Test
  void aFileThatWasMovedHalfWayCanStillFinishItsChange() throws Exception {
    open(2, 10, "");
    Object[] rest = {"02", SITE, "--request=" + dir.resolve("request")};
    roll(3, 1, with(rest, "replace"));
    Files.move(Files.copy(secret(1), dir.resolve("moved")), secret(1), REPLACE_EXISTING);
    roll(0, 1, "lookup", "02");
    String theirs = codesIn(roll(0, 2, with(rest, "replace"))).getFirst();
    roll(0, 1, "lookup", "02");

    small.vote(0, theirs + "\n" + codesIn(roll(0, 1, with(rest, "replace"))).getFirst());
  }

  @Test
  void aChangeThatWasBegunInTimeIsNotPostedAfterTheGracePeriod() throws Exception {
    open(2, 10, "");
    Path request = dir.resolve("request");
    roll(3, 1, "replace", "02", SITE, "--request", request);
    clock = InstantSource.offset(clock, Duration.ofMinutes(66));
    MemberRow bo = MemberRow.named("02", "", "");
    assertHolds(
        "has passed",
        assertThrows(IllegalStateException.class, () -> amend(Action.REPLACE, request, _ -> {}, bo))
            .getMessage());
  }

  @Test
  void noCodeIsMadeOnceTheDeadlineInForceHasPassed() throws Exception {
    open(1, 10, "");
    clock = InstantSource.offset(clock, Duration.ofMinutes(61));
    MemberRow ada = MemberRow.named("01", "", "");
    List<Amender.NewCode> handed = new ArrayList<>();
    for (Executable late :
        List.<Executable>of(
            () -> amend(Action.ADD, handed::addAll, UNA),
            () -> amend(Action.REPLACE, handed::addAll, ada))) {
      assertHolds("has passed", assertThrows(IllegalStateException.class, late).getMessage());
    }
    assertEquals(1, amend(Action.REVOKE, _ -> {}, MemberRow.named("02", "", "")).done().size());

    String closes = SmallElection.inMinutes(120);
    String later = "--closes=" + closes;
    List.of("a1", "a2")
        .forEach(j -> small.command(0, "election", "extend", small.keys(j), later, "--yes"));
    small.awaitStatus(
        "Open until "
            + DisplayText.time(Instant.parse(closes.replace(' ', 'T') + ":00Z"), ZoneId.of("UTC")));
    amend(Action.REPLACE, handed::addAll, ada);
    assertEquals(1, handed.size());
  }

  @Test
  void theCodeGoesToTheAddressThatWasGivenLast() throws Exception {
    open(2, 10, "");
    Object[] replace = {"replace", "02", SITE, "--request", dir.resolve("request"), "--out"};
    roll(3, 1, with(new Object[] {dir.resolve("1"), "--email=stranger@example.org"}, replace));
    roll(3, 1, with(new Object[] {dir.resolve("1"), "--email=second@example.org"}, replace));
    roll(0, 2, with(new Object[] {dir.resolve("2")}, replace));
    assertHolds("second@", roll(0, 1, "lookup", "02"));
    roll(0, 1, with(new Object[] {dir.resolve("1"), "--email=last@example.org"}, replace));
    assertHolds("last@example.org", Files.readString(dir.resolve("1")));
    small.vote(
        0,
        codesIn(Files.readString(dir.resolve("1"))).getFirst()
            + "\n"
            + codesIn(Files.readString(dir.resolve("2"))).getFirst());
  }

  @Test
  void aCodeThatMayHaveGoneToOneAddressIsNotSentToAnother() throws Exception {
    open(1, 10, "");
    Path out = dir.resolve("new.csv");
    Amender.Delivery dying =
        codes -> {
          codesFile(out).deliver(codes);
          throw new IOException("killed");
        };
    assertThrows(IOException.class, () -> amend(Action.ADD, dying, UNA));
    refused("roll replace", "add", "101", "--email=right@example.org", SITE, "--out", out);
    refused("roll replace", "add", "101", "--email=right@example.org", SITE);
  }

  @Test
  void addingARevokedIdAgainLooksForHerTwin() throws Exception {
    String twice = "id,name,email\n1,Ada,a@example.org\n2,Bo,\n3,Cy,\n4,Di,d@example.org\n";
    open(1, 10, twice + "5,Ada,a@example.org\n");
    roll(0, 1, "revoke", "5");
    refused("has the name and address of the member \"1\"", "add", "5", SITE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ID,Email\n01,\n02,bo@example.org\n03,c@example.org\n04,\n05,\n"})
  void aNewPersonUnderARevokedIdDoesNotGetTheEarlierOnesAddress(String list) throws Exception {
    open(1, 10, list);
    roll(0, 1, "revoke", "02");
    roll(0, 1, "add", "02", "--name=Flo", SITE, "--out", dir.resolve("new.csv"));
    assertFalse(Files.readString(dir.resolve("new.csv")).contains("bo@example.org"));
  }

  @Test
  void theBoardOfARehearsalWithTheSameKeysIsNotBelieved() throws Exception {
    open(1, 10, "");
    small.vote(0, codesIn(Files.readString(dir.resolve("codes-1"))).getFirst());
    Path real = file(Files.readString(dir.resolve("election.toml")).replace("Small", "Real"));
    Object[] folder = {"--election", dir.resolve("real")};
    Object[] desk = with(folder, "--secret", secret(2));
    run(0, with(folder, "election", "define", real));
    run(0, with(desk, "roll", "publish", small.members));
    List<String> authorities = List.of("a1", "a2", "a3");
    authorities.forEach(j -> run(0, with(folder, "election", "escrow-key", small.keys(j))));
    authorities.forEach(j -> run(0, with(folder, "election", "sign", small.keys(j), "--yes")));
    run(0, with(folder, "election", "assemble"));
    run(0, with(desk, "roll", "issue", small.members, SITE, "--out", dir.resolve("codes-2")));
    assertHolds("0 replicas answered", run(1, with(desk, "roll", "waiting", "--wait=3")));
  }

  @Test
  void aFileThatCouldNotBeWrittenCostsNoSecondSpare() throws Exception {
    open(1, 1, "");
    Path out = dir.resolve("new.csv");
    Path obstacle = Files.createDirectories(dir.resolve("new.csv.partial/in the way"));
    assertThrows(
        IOException.class,
        () -> amend(Action.REPLACE, codesFile(out), MemberRow.named("01", "", "")));
    Files.delete(obstacle);
    roll(0, 1, "replace", "01", SITE, "--out", out);
    small.vote(0, codesIn(Files.readString(out)).getFirst());
  }

  @Test
  void aMemberIsKnownByHerAddressInAnyOfTheRowsColumns() throws Exception {
    open(
        1,
        10,
        """
        id,name,Email,Address 1,Address 2,Town,Postcode
        1,Al,a@x.org,1 Ash Rd,Morley,Leeds,LS1
        2,Bo,,Flat B,2 Oak Rd,Leeds,LS1
        3,Cy,,,,,
        4,Di,,,,,
        5,Ed,,,,,
        """);
    Object[] add = {"add", SITE, "--out", dir.resolve("new.csv"), "--list"};
    String columns = "member_id,name,email,Address 1,Address 2,Town,Postcode\n";
    refused(
        "and address of the member \"1\"",
        with(new Object[] {file(columns + "9,Al,A@x.org,,,,\n")}, add));
    refused(
        "and address of the member \"1\"",
        with(new Object[] {file(columns + "9,Al,,Flat C,1 Ash Rd,Leeds,LS1\n")}, add));
    refused(
        "and address of the member \"2\"",
        with(new Object[] {file(columns + "9,Bo,,2 Oak Rd,,Leeds,LS1\n")}, add));
    for (String row : List.of("9,Al,1,Ash Rd", "9,Bo,2,Oak Rd")) {
      Path own = dir.resolve(row + ".csv");
      Object[] parts = {
        "--id-column=Member No",
        "--name-column=Name",
        "--column=Address 1=House number",
        "--column=Address 2=Street",
        "--column=Town=Town",
        "--column=Postcode=Postcode"
      };
      Path list = file("Member No,Name,House number,Street,Town,Postcode\n" + row + ",Leeds,LS1\n");
      roll(0, 1, with(parts, "convert", list, "--out", own));
      refused(
          "and address of the member \"" + (row.contains("Al") ? 1 : 2),
          with(new Object[] {own}, add));
    }
    String namesake =
        "member_id,Name,Address 1,Address 2,Town,Postcode\n9,Al,7 Ash Rd,Morley,Leeds,LS1\n";
    refused("has the name of the member", with(new Object[] {file(namesake)}, add));
    roll(0, 1, with(new Object[] {file(namesake), "--another-person"}, add));
  }
}
