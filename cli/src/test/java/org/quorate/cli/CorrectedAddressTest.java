package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.subethamail.smtp.server.SMTPServer;

/** The help desk does not go back to an address that was corrected in a file of codes. */
@Timeout(240)
class CorrectedAddressTest extends DeskFixture {
  private static final String DOUBT = "mailed to another address";

  private void mail(Path codes, Object... more) {
    SMTPServer relay =
        SMTPServer.port(0)
            .bindAddress(InetAddress.getLoopbackAddress())
            .messageHandler((_, _, _, _) -> {})
            .build();
    relay.start();
    try {
      String smtp = "--smtp=smtp://127.0.0.1:" + relay.getPortAllocated();
      small.command(
          0, with(more, "mail", "send", codes, smtp, "--from=vote@example.org", "--rate=1000"));
    } finally {
      relay.stop();
    }
  }

  /** As the manual says: correct the row, mail it, and delete the file. */
  private void correctAndMail(Path codes, String wrong, String right) throws IOException {
    Files.writeString(codes, Files.readString(codes).replace(wrong, right));
    mail(codes);
    Files.delete(codes);
  }

  @Test
  void herNextCodeAndHerRemindersDoNotGoToTheOldOne() throws Exception {
    open(1, 10, "");
    mail(dir.resolve("codes-1"));
    correctAndMail(dir.resolve("codes-1"), "ada@example.org", "ada@example.net");
    Path out = Files.createDirectory(dir.resolve("elsewhere")).resolve("new.csv");
    refused(DOUBT, "replace", "01", SITE, "--out", out);
    refused(DOUBT, "replace", "--list", file("member_id\n01\n02\n"), SITE, "--out", out);
    String waiting = roll(0, 1, "waiting");
    assertFalse(waiting.contains("ada@example.org"), waiting);
    assertHolds("bo@example.org", waiting);

    roll(0, 1, "replace", "01", SITE, "--out", out, "--email=ada@example.net");
    assertHolds("ada@example.net", roll(0, 1, "waiting"));
    correctAndMail(out, "ada@example.net", "ada@example.com");
    refused(DOUBT, "replace", "01", SITE, "--out", dir.resolve("third.csv"));
  }

  @Test
  void oneWhoseAddressWasDeletedCanHaveHerNextCodeInALetter() throws Exception {
    open(1, 10, "");
    correctAndMail(dir.resolve("codes-1"), "ada@example.org", "");
    Path out = dir.resolve("new.csv");
    refused("--email none", "replace", "01", SITE, "--out", out);
    roll(0, 1, "replace", "01", SITE, "--out", out, "--email=none");
    assertHolds("\"01\",\"Ada\",\"\",", Files.readString(out));
    assertHolds(": 1.", small.command(0, "mail", "letters", out, "--out", dir.resolve("letters")));
    roll(0, 1, "replace", "01", SITE, "--out", dir.resolve("third.csv"));
  }

  @Test
  void sheIsKnownByTheAddressThatHerCodeWentTo() throws Exception {
    open(1, 10, "");
    mail(dir.resolve("codes-1"));
    correctAndMail(dir.resolve("codes-1"), "ada@example.org", "ada@example.net");
    Object[] again = {"add", "250", "--name=Ada", "--email=Ada@example.net", SITE};
    refused("the member \"01\"", again);
    assertHolds("\"01\"", roll(0, 1, "lookup", "ada@example.net"));

    roll(0, 1, "replace", "01", SITE);
    refused("the member \"01\"", again);
    roll(0, 1, "add", "250", "--name=Her sister", "--email=ada@example.net", SITE);
  }

  @Test
  void oneWhoComesBackIsKnownByTheAddressThatHerCodeWentTo() throws Exception {
    open(1, 10, "");
    correctAndMail(dir.resolve("codes-1"), "ada@example.org", "ada@example.net");
    roll(0, 1, "revoke", "01");
    for (String rows :
        List.of("01,,\n250,Ada,ada@example.net\n", "250,Ada,ada@example.net\n01,,\n")) {
      Path list = file("member_id,name,email\n" + rows);
      refused("has the name and address", "add", "--list", list, SITE, "--out", dir.resolve("new"));
    }
    roll(0, 1, "add", "250", "--name=Ada", "--email=ada@example.net", SITE);
    refused("the member \"250\"", "add", "01", SITE);
    roll(0, 1, "revoke", "250");
    roll(0, 1, "add", "01", SITE);
  }

  @Test
  void aCorrectionCountsOnceHerCodeHasGivenWay() throws Exception {
    open(1, 10, "");
    roll(0, 1, "replace", "01", SITE);
    roll(0, 1, "replace", "01", SITE);
    roll(0, 1, "revoke", "02");
    Path codes = dir.resolve("codes-1");
    Files.writeString(codes, Files.readString(codes).replace("bo@example.org", "bo@example.net"));
    correctAndMail(codes, "ada@example.org", "ada@example.net");
    String waiting = roll(0, 1, "waiting");
    assertFalse(waiting.contains("ada@example.org"), waiting);
    refused(DOUBT, "replace", "01", SITE, "--out", dir.resolve("new.csv"));
    refused(DOUBT, "add", "02", SITE, "--out", dir.resolve("new.csv"));

    // The correction was the mistake.
    roll(0, 1, "replace", "01", SITE, "--email=ada@example.org");
    assertHolds("ada@example.org", roll(0, 1, "waiting"));
    roll(0, 1, "replace", "01", SITE, "--out", dir.resolve("new.csv"));
    correctAndMail(dir.resolve("new.csv"), "ada@example.org", "ada@example.com");
    refused(DOUBT, "replace", "01", SITE, "--out", dir.resolve("new.csv"));
  }

  @Test
  void correctionsThatOnlyLettersWentByCountToo() throws Exception {
    open(
        1,
        10,
        """
        id,name,email,Address,Town,Postcode
        1,Al,a@x.org,1 Ash Rd,Leeds,LS1
        2,Bo,,2 Oak Rd,Leeds,LS1
        3,Cy,,3 Elm Rd,Leeds,01234
        4,Di,,4 Fir Rd,Leeds,LS1
        5,Ed,,5 Yew Rd,Leeds,LS1
        """);
    Path codes = dir.resolve("codes-1");
    Files.writeString(
        codes,
        Files.readString(codes)
            .replace("a@x.org", "")
            .replace("2 Oak Rd", "7 New Rd")
            .replace("\"01234", "\"1234")
            .replace("4 Fir Rd\",\"Leeds", "4 Fir Rd\",\"York"));
    small.command(0, "mail", "letters", codes, "--out", dir.resolve("letters"));
    Object[] out = {SITE, "--out", dir.resolve("new.csv")};
    refused(DOUBT, with(out, "replace", "1"));
    refused("another postal address", with(out, "replace", "4"));
    roll(0, 1, "replace", "2", SITE, "--email=none");
    refused("another postal address", with(out, "replace", "2"));
    refused(
        "another postal address",
        with(out, "replace", "--list", file("member_id,Address\n2,2 Oak Rd\n")));

    Object[] whole = {"--column=Address=4 Fir Rd", "--column=Town=Leeds", "--column=Postcode=LS1"};
    roll(0, 1, with(whole, "replace", "4", SITE));
    roll(0, 1, with(out, "replace", "--list", file("member_id,Address\n2,7 New Rd\n3,\n4,\n")));
    small.command(0, "mail", "letters", dir.resolve("new.csv"), "--out", dir.resolve("more"));
    roll(0, 1, "replace", "2", SITE, "--out", dir.resolve("third.csv"));
    assertHolds("7 New Rd", Files.readString(dir.resolve("third.csv")));
  }

  private void printLettersWith(String wrong, String right) throws Exception {
    StringBuilder list = new StringBuilder("id,name,email,Flat,Address,Town,Postcode\n");
    for (int i = 1; i <= 5; i++) {
      list.append("%d,Member %d,,2,1%d Ash Rd,Leeds,LS1\n".formatted(i, i, i));
    }
    open(1, 10, list.toString());
    Path codes = dir.resolve("codes-1");
    Files.writeString(codes, Files.readString(codes).replace(wrong, right));
    small.command(0, "mail", "letters", codes, "--out", dir.resolve("letters"));
  }

  @Test
  void aNamesakeOfOneWhoseLetterWentElsewhereIsADoubt() throws Exception {
    printLettersWith("11 Ash", "9 Elm");
    Object[] again = {"add", "250", "--name=Member 1", "--column=Address=9 Elm Rd", SITE};
    refused("the member \"1\"", again);
    roll(0, 1, "add", "251", "--name=Her sister", "--column=Address=9 Elm Rd", SITE);
    roll(0, 1, "revoke", "1");
    roll(0, 1, again);
    refused("the member \"250\"", "add", "1", SITE);
  }

  @Test
  void partOfAnAddressDoesNotBringTheRestOfTheOldOneBack() throws Exception {
    printLettersWith("11 Ash", "9 Elm");
    Object[] replace = {"replace", "1", SITE, "--out", dir.resolve("new.csv")};
    refused("another postal address", with(new Object[] {"--column=Postcode=LS1"}, replace));
    roll(0, 1, "replace", "1", SITE, "--column=Postcode=LS2");
    refused("another postal address", replace);
    Object[] whole = {"--column=Address=3 Oak Rd", "--column=Town=York", "--column=Postcode=Y1"};
    roll(0, 1, with(whole, replace));
  }

  @Test
  void numbersThatChangePlacesAreACorrection() throws Exception {
    printLettersWith("2\",\"11 Ash", "11\",\"2 Ash");
    refused("another postal address", "replace", "1", SITE, "--out", dir.resolve("new.csv"));
  }

  @Test
  void oneWithAnEmailAddressNeedsNoPostalOne() throws Exception {
    printLettersWith("11 Ash", "9 Elm");
    roll(0, 1, "replace", "1", SITE, "--email=a@x.org", "--out", dir.resolve("new.csv"));
    assertFalse(Files.readString(dir.resolve("new.csv")).contains("Ash Rd"));
  }

  @Test
  void anOldListDoesNotBringBackAnAddressThatWasDropped() throws Exception {
    printLettersWith("11 Ash", "9 Elm");
    roll(0, 1, "replace", "1", SITE, "--email=a@x.org", "--out", dir.resolve("new.csv"));
    Path old = file("member_id,Flat,Address,Town,Postcode\n1,2,11 Ash Rd,Leeds,LS1\n");
    refused(
        "another postal address", "replace", "--list", old, SITE, "--out", dir.resolve("b.csv"));
  }

  @Test
  void aNewAddressFromAListIsNoDoubtAtHerNextChange() throws Exception {
    open(1, 10, "");
    mail(dir.resolve("codes-1"));
    roll(
        0,
        1,
        "replace",
        "--list",
        file("member_id,email\n01,ada@example.net\n"),
        SITE,
        "--out",
        dir.resolve("new.csv"));
    roll(0, 1, "replace", "01", SITE, "--out", dir.resolve("third.csv"));
    assertHolds("ada@example.net", roll(0, 1, "waiting"));
  }

  @Test
  void aCorrectionCountsForAChangeThatIsUnderWay() throws Exception {
    open(2, 10, "");
    Object[] replace = {"replace", "01", SITE, "--request", dir.resolve("request")};
    Object[] toFile = with(new Object[] {"--out", dir.resolve("new.csv")}, replace);
    roll(3, 1, toFile);
    correctAndMail(dir.resolve("codes-1"), "ada@example.org", "ada@example.net");
    refused(DOUBT, toFile);
    roll(0, 2, replace);
    assertHolds(DOUBT, roll(1, 1, toFile));
    roll(0, 1, with(new Object[] {"--email=ada@example.net"}, toFile));
    assertHolds("ada@example.net", Files.readString(dir.resolve("new.csv")));
  }

  @Test
  void anAddressThatTheHelpDeskWasGivenSinceIsNoDoubt() throws Exception {
    open(1, 10, "");
    correctAndMail(dir.resolve("codes-1"), "bo@example.org", "BO@example.org");
    roll(0, 1, "replace", "01", SITE, "--email=ada@example.net");
    roll(0, 1, "replace", "--list", file("id\n01\n02\n"), SITE, "--out", dir.resolve("new.csv"));
    assertHolds("ada@example.net", Files.readString(dir.resolve("new.csv")));
  }

  @Test
  void aTornLastLineIsCutOffAndADamagedOneStopsTheCommand() throws Exception {
    open(1, 10, "");
    Path codes = dir.resolve("codes-1");
    mail(codes);
    Path noted = dir.resolve("mail.addresses");
    assertFalse(Files.readString(noted).contains("example"));
    Files.writeString(noted, "torn", StandardOpenOption.APPEND);
    correctAndMail(codes, "ada@example.org", "ada@example.net");
    assertEquals(6, Files.readAllLines(noted).size());
    refused(DOUBT, "replace", "01", SITE, "--out", dir.resolve("new.csv"));
    Files.writeString(noted, "x" + Files.readString(noted));
    refused("is damaged", "replace", "02", SITE, "--out", dir.resolve("new.csv"));
  }

  @Test
  void noOtherChangeBringsTheOldOneBack() throws Exception {
    open(1, 10, "");
    Path codes = dir.resolve("codes-1");
    Files.writeString(
        codes, Files.readString(codes).replace("bo@example.org", "").replace(".org\"", ".net\""));
    mail(codes);
    Object[] out = {SITE, "--out", dir.resolve("new.csv")};
    refused(DOUBT, with(out, "replace", "02"));
    refused(DOUBT, with(out, "replace", "--list", file("Member No,Email\n03,cy@example.org\n")));

    roll(0, 1, "replace", "01", SITE);
    roll(0, 1, "revoke", "04");
    roll(0, 1, "add", "04", SITE);
    Files.move(secret(1), Files.createDirectory(dir.resolve("safe")).resolve("secret"));
    String waiting = small.command(0, "roll", "waiting", "--secret", dir.resolve("safe/secret"));
    assertFalse(waiting.contains("@"), waiting);
  }

  @Test
  void mailingTheUncorrectedFileAgainUndoesNothing() throws Exception {
    open(1, 10, "");
    Path codes = dir.resolve("codes-1");
    mail(codes);
    correctAndMail(Files.copy(codes, dir.resolve("saved as")), "ada@example.org", "a@example.net");
    mail(codes);
    refused(DOUBT, "replace", "01", SITE, "--out", dir.resolve("new.csv"));
  }

  @Test
  void likeIdsAndNewerAddressesAreNotTakenForCorrections() throws Exception {
    open(1, 10, "id,name,email\n1-23,Al,a@x.org\n12-3,Bo,b@x.org\n3,Cy,c@x.org\n4,Di,\n5,Ed,\n");
    mail(dir.resolve("codes-1"));
    roll(0, 1, "replace", "3", SITE, "--out", dir.resolve("new.csv"));
    mail(dir.resolve("new.csv"));
    roll(0, 1, "replace", "3", SITE, "--email=c@y.org");
    String waiting = roll(0, 1, "waiting");
    List.of("a@x.org", "b@x.org", "c@y.org").forEach(address -> assertHolds(address, waiting));
  }

  @Test
  void withALogElsewhereNothingIsWrittenBesideTheCodes() throws Exception {
    open(1, 10, "");
    Path log = Files.createDirectory(dir.resolve("logs")).resolve("sent");
    mail(dir.resolve("codes-1"), "--log", log);
    assertFalse(Files.exists(dir.resolve("mail.addresses")));
  }
}
