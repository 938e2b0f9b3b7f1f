package org.quorate.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;
import static org.quorate.cli.SmallElection.codesIn;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.changes.Amender;
import org.quorate.registrar.changes.NewCodesFile;
import org.quorate.registrar.issue.Links;

/** The registrar's commands on a list with postal addresses, against running nodes. */
@Timeout(240)
class HelpDeskTest {
  private static final String LIST =
      """
      Member No,First name,Last name,E-mail,Language,Street,Town/City
      01,Ada,Ng,ada@example.org,cy,1 Pear Lane,Appleton
      02,Zoë,Łęcka,zoe@example.org,,"Flat 2\\3
      2 Pear Lane",Appleton
      03,Cy,Ng,,,3 Pear Lane,Appleton
      04,Di,O'Hara,di@example.org,,4 Plum Road,Berrytown
      05,Ed,Ray,ed@example.org,,5 Plum Road,Berrytown
      """;

  @TempDir Path dir;
  private SmallElection small;
  private Path secret;
  private Path codes;

  private void setUp(int spares) throws Exception {
    small = new SmallElection(dir, "spare_codes = " + spares);
    secret = dir.resolve("roll.secret");
    codes = dir.resolve("codes.csv");
    Files.writeString(small.members, LIST);
    roll(0, "publish", small.members);
    Files.copy(secret, dir.resolve("seed"), StandardCopyOption.COPY_ATTRIBUTES);
    small.signAndStart();
    roll(0, "issue", small.members, SITE, "--out", codes);
    small.startLate();
    small.awaitStatus("Open until");
  }

  @AfterEach
  void stop() throws Exception {
    small.close();
  }

  private String roll(int status, Object... words) {
    return small.command(
        status,
        Stream.of(List.of("roll"), List.of(words), List.of("--secret", secret))
            .flatMap(List::stream)
            .toArray());
  }

  private static String withoutCodes(Path file) throws IOException {
    return Files.readString(file).replaceAll("\\w{5}(-\\w{5}){7}|\"[a-z]{12}\"", "");
  }

  @Test
  void newCodesKeepTheListsColumnsAndNobodyGetsTwo() throws Exception {
    setUp(10);
    Path all = dir.resolve("all.csv");
    roll(
        0,
        "replace",
        "--list",
        Files.writeString(dir.resolve("ids"), "member_id\n01\n02\n03\n04\n05"),
        SITE,
        "--out",
        all);
    assertEquals(withoutCodes(codes), withoutCodes(all));

    Path late = dir.resolve("late.csv");
    Path out = dir.resolve("late-codes.csv");
    for (String again :
        List.of(
            "77,\"Ng, ADA\",Ada@Example.org,",
            "77,Cy Ng,new@example.org,\"3, pear lane\"",
            "77,Flo,flo@example.org,\n78,Flo,flo@example.org,")) {
      Files.writeString(late, "member_id,name,email,Street\n" + again);
      assertHolds(
          "has the name and address of", roll(1, "add", "--list", late, SITE, "--out", out));
    }
    Files.writeString(late, "member_id,name,email,street\n77,Gil Ng,ada@example.org,1 Pear Lane");
    assertHolds("has the address of", roll(1, "add", "--list", late, SITE, "--out", out));
    roll(0, "add", "--list", late, SITE, "--out", out, "--another-person");
    assertHolds("\"Street\",\"Town/City\",\"address_check\"\r\n", Files.readString(out));
    assertHolds("\"1 Pear Lane\",\"\",", Files.readString(out));
    assertHolds("\"77\"", roll(1, "add", "78", "--name=Gil Ng", "--email=ada@example.org", SITE));
    roll(0, "add", "78", "--name=Gil Ng", "--email=ada@example.org", SITE, "--another-person");

    Path moved = dir.resolve("moved.csv");
    roll(0, "replace", "77", "--column=Town/City=Leeds", SITE, "--out", moved);
    assertHolds("\"1 Pear Lane\",\"Leeds\",", Files.readString(moved));

    // A file of codes may serve as the list. Its codes must not get into the registrar's file.
    roll(0, "replace", "--list", moved, SITE, "--out", dir.resolve("again.csv"));
    assertEquals(withoutCodes(moved), withoutCodes(dir.resolve("again.csv")));
    assertEquals(List.of(), codesIn(Files.readString(secret, ISO_8859_1)));
  }

  @Test
  void aMemberIsFoundByNameOrAddress() throws Exception {
    setUp(10);
    small.vote(0, codesIn(Files.readString(codes)).get(1));
    small.awaitStatus("1 of 5");
    for (String words : List.of("zoe", "ŁĘCKA, Zoë", "Zoe@example.org", "2 pear lane")) {
      String found = roll(0, "lookup", words);
      assertEquals(1, found.lines().count(), found);
      assertHolds("\"02\", \"Zoë Łęcka\", \"zoe@example.org\"", found);
      assertHolds("has voted", found);
    }
    assertHolds("\"04\"", roll(0, "lookup", "ohara", "berry"));
    roll(0, "revoke", "03");
    roll(0, "add", "77", "--name=Gil Ng", SITE);
    assertEquals(
        List.of("01 has not voted", "03 has no code", "77 has not voted"),
        roll(0, "lookup", "Ng")
            .lines()
            .map(l -> l.replaceAll("\"(..)\".*( has no(t voted| code)).*", "$1$2"))
            .toList());
    assertHolds("no member", roll(1, "lookup", "Ada Ray"));
    assertHolds("no member", roll(1, "lookup", "..."));
    assertHolds("Did you mean \"04\"", roll(1, "lookup", "4"));
    roll(0, "add", "K0000012", SITE);
    assertHolds("K0000012", roll(0, "lookup", "k0000012"));
  }

  /** Leaves what a kill leaves once the file is written, and returns the code in it. */
  private String replaceAndDie(String id, Path out) throws IOException {
    try (Network network = HttpNetwork.client(1)) {
      RegisterSession desk =
          RegisterSession.of(small.election, secret, network, Duration.ofMinutes(1), _ -> {});
      Links links =
          new Links(
              URI.create("https://vote.example.org/"),
              desk.board().manifest().definition().wordings());
      Amender.Delivery dying =
          fresh -> {
            NewCodesFile.at(out, links).deliver(fresh);
            throw new IOException("killed");
          };
      Amender amender = new Amender(desk, Amender.Action.REPLACE, Amender.Permit.NONE, null);
      assertThrows(
          IOException.class, () -> amender.run(List.of(MemberRow.named(id, "", "")), dying));
    }
    return codesIn(Files.readString(out)).getFirst();
  }

  @Test
  void aCommandThatDiedAfterWritingItsFileRunsAgain() throws Exception {
    setUp(10);
    String issued = Files.readString(codes);
    Files.copy(dir.resolve("seed"), secret, StandardCopyOption.REPLACE_EXISTING);
    roll(0, "issue", small.members, SITE, "--out", codes);
    assertEquals(issued, Files.readString(codes));

    Path out = dir.resolve("new.csv");
    String code = replaceAndDie("01", out);
    assertHolds("exists already", roll(1, "replace", "02", SITE, "--out", out));
    assertHolds("exists already", roll(1, "replace", "01", SITE, "--out", codes));
    roll(0, "replace", "01", SITE, "--out", out);
    assertEquals(List.of(code), codesIn(Files.readString(out)));
    assertHolds("exists already", roll(1, "replace", "01", SITE, "--out", out));
    small.vote(0, code);
  }

  @Test
  void aLaterReplaceRevokesACodeThatMayHaveLeft() throws Exception {
    setUp(10);
    String stolen = replaceAndDie("01", dir.resolve("new.csv"));
    String fresh = codesIn(roll(0, "replace", "01", SITE)).getFirst();
    assertNotEquals(stolen, fresh);
    small.vote(5, stolen);
    small.vote(0, fresh);
  }

  @Test
  void revocationsPastTheBoardsLimitAreRefusedInPlainWords() throws Exception {
    setUp(2);
    Path away = Files.copy(secret, dir.resolve("away"));
    Path three = Files.writeString(dir.resolve("three.csv"), "member_id\n01\n02\n03\n");
    assertHolds("at most 2 members", roll(1, "revoke", "--list", three));
    assertEquals(DeskFixture.linesOf(away), DeskFixture.linesOf(secret));
    roll(0, "revoke", "01");
    roll(0, "revoke", "02");
    assertHolds("at most 2 members", roll(1, "revoke", "03"));

    // An old copy takes them from the authorities, and so counts them too.

    Files.copy(away, secret, StandardCopyOption.REPLACE_EXISTING);
    assertHolds("at most 2 members", roll(1, "revoke", "03"));
    assertEquals(1, codesIn(roll(0, "replace", "03", SITE)).size());
  }
}
