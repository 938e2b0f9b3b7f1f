package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;
import static org.quorate.cli.SmallElection.codesIn;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quorate.lab.fixture.Cli;

/** A list for {@code --list} or {@code --only} names the members who were meant, or is refused. */
@Timeout(240)
class WhoIsMeantTest extends DeskFixture {
  /** One member's row number is another's card number. */
  private static final String EXPORT =
      """
      ID,Card no,Name,Work,Partner
      1,3,Ada Ash,ada@example.org,p1@example.org
      2,4,Bo Birch,bo@example.org,p2@example.org
      3,1,Cy Cedar,cy@example.org,p3@example.org
      4,2,Di Dogwood,di@example.org,p4@example.org
      5,5,Ed Elm,ed@example.org,p5@example.org
      """;

  private static final String ADAS_ROW = EXPORT.substring(0, EXPORT.indexOf("2,4,Bo"));

  private void openByCard() throws Exception {
    open(1, 10, EXPORT, "--id-column=Card no", "--email-column=Work");
  }

  private Object[] replace(String list, Object... more) throws IOException {
    return with(more, "replace", "--list", file(list), SITE, "--out", dir.resolve("new.csv"));
  }

  private String newCodes() throws IOException {
    String text = Files.readString(dir.resolve("new.csv"));
    Files.delete(dir.resolve("new.csv"));
    return text;
  }

  @Test
  void itsOwnListMeansTheIdsThatASpreadsheetWouldRun() throws Exception {
    open(1, 10, "Member No,Name\n+441,Al\n+442,Bo\n+443,Cy\n+444,Di\n+445,Ed\n");
    roll(0, 1, "waiting", "--out", dir.resolve("waiting.csv"));
    roll(0, 1, "replace", "--list", dir.resolve("waiting.csv"), SITE, "--out", dir.resolve("new"));
    assertHolds("\"'+441\",\"Al\"", Files.readString(dir.resolve("new")));
  }

  @Test
  void aListIsReadByTheColumnsOfTheRoll() throws Exception {
    openByCard();
    Object[] adas = replace(ADAS_ROW);
    String notes = Cli.notesOf(() -> roll(0, 1, adas));
    assertHolds("\"3\",\"Ada Ash\",\"ada@example.org\"", newCodes());
    assertHolds("Ids from \"Card no\"", notes);
    assertHolds("\"3\", \"Ada Ash\", \"ada@example.org\"", notes);
    assertHolds("\"Cy Cedar\", \"cy@example.org\", has not voted.\n", roll(0, 1, "lookup", "1"));

    refused("--id-column", replace("ID\n1\n"));
    refused("--id-column", replace("Customer no,Called on\n1,Monday\n"));
    refused("\"Cy Cedar\"", replace("Member No,Name\n1,Ada Ash\n"));
    refused("\"Cy Cedar\"", replace(ADAS_ROW, "--id-column=ID"));

    roll(0, 1, replace("Card no,Partner\n4,p2@example.org\n"));
    assertHolds("\"4\",\"Bo Birch\",\"bo@example.org\"", newCodes());
    roll(0, 1, replace("Card no,Name\n2,Di Fir\n", "--keep-line=2"));
    assertHolds("\"2\",\"Di Fir\",\"di@example.org\"", newCodes());
  }

  @Test
  void theRollsHeadingsDoNotWinOverANewOneThatIsAsLikely() throws Exception {
    open(1, 10, "ID,Email\n1,\n2,\n3,c@example.org\n4,d@example.org\n5,e@example.org\n");
    refused("--id-column", replace("ID,Completion time,Member No\n1,noon,4\n"));
    refused("--id-column", "revoke", "--list", file("ID,Card\n1,4\n"));
    refused(
        "--id-column", "add", "--list", file("ID,Member No\n6,7\n"), SITE, "--out=" + dir + "/new");
    refused(
        "--email-column",
        replace("Email,Member No,Member email\nclerk@example.org,4,d@example.org\n"));
    refused("--id-column", replace("ID,Email\n4,d@example.net\n"));
    roll(0, 1, replace("ID,Email\n4,d@example.net\n", "--id-column=ID"));
  }

  @Test
  void theRollsOwnHeadingIsVagueUnlessItNamesMembers() throws Exception {
    open(1, 10, "No,Email\n1,a@x.org\n2,\n3,\n4,d@x.org\n5,\n", "--id-column=No");
    refused("--id-column", "revoke", "--list", file("No,Email\n1,D@x.org\n"));
    refused("--id-column", "revoke", "--list", file("No,Card number,Reason\n1,4,left\n"));
    roll(0, 1, "revoke", "--list", file("No\n4\n"));
  }

  @Test
  void underAVagueHeadingARowWithNoNameMustAgreeWithTheRoll() throws Exception {
    open(
        1,
        10,
        "ID,Name,Email,Address\n1,Al,a@x.org,1 Ash Rd\n2,Bo,,\n3,Cy,,\n4,Di,d@x.org,4 Elm Rd\n5,Ed,,\n");
    for (String list : List.of("ID,Address\n1,4 Elm Rd\n", "ID,Email\n1,d@x.org\n")) {
      refused("line 2", replace(list));
      assertHolds("--only-column", letters(1, "--only", file(list)));
    }
    String hers = "ID,Email,Address\n4,D@x.org,4 Elm Rd\n";
    letters(0, "--only", file(hers));
    roll(0, 1, replace(hers));
  }

  @Test
  void aNameWithNoWordsBearsOutNoId() throws Exception {
    open(1, 10, "ID,Name,Address\n1,Al,1 Ash Rd\n2,-,\n3,Cy,\n4,Di,4 Elm Rd\n5,Ed,\n");
    refused("line 2", replace("ID,Name,Address\n1,-,4 Elm Rd\n"));
    refused("line 2", replace("ID,Name,Address\n2,Di,4 Elm Rd\n"));
  }

  @Test
  void aNameBearsOutOnlyItsOwnRow() throws Exception {
    open(1, 10, "ID,Name,Address\n1,Al,1 Ash Rd\n2,Bo,2 Oak Rd\n3,Cy,\n4,Di,4 Elm Rd\n5,Ed,\n");
    refused("line 3", replace("ID,Name,Address\n1,Al,1 Ash Rd\n2,,4 Elm Rd\n"));
    refused("line 2", replace("ID,Name,Address\n2,,4 Elm Rd\n1,Al,1 Ash Rd\n"));
    roll(0, 1, replace("ID,Name,Address\n1,Al,9 Low St\n2,,2 Oak Rd\n"));
  }

  @Test
  void twoAddressesUnderTheSameHeadingsAreNotMixed() throws Exception {
    open(1, 10, "id,name,Address,Town\n1,Al,1 Ash Rd,Leeds\n2,Bo,,\n3,Cy,,\n4,Di,,\n5,Ed,,\n");
    String headings = "Member No,Address,Town,Address,Town\n";
    refused("\"Address\" heads two", replace(headings + "1,1 Ash Rd,Leeds,9 Low St,York\n"));
    refused("\"Address\" heads two", replace(headings + "1,,,9 Low St,York\n"));
    roll(0, 1, "revoke", "--list", file(headings + "1,1 Ash Rd,Leeds,9 Low St,York\n"));
  }

  @Test
  void theOldEmailColumnMayStayBesideTheOneThatIsNamed() throws Exception {
    open(1, 10, "id,name,Email,Address\n1,Al,a@x.org,1 Ash Rd\n2,Bo,,\n3,Cy,,\n4,Di,,\n5,Ed,,\n");
    roll(
        0,
        1,
        replace("Member No,Email,New email\n1,a@x.org,a@y.org\n", "--email-column=New email"));
    String codes = newCodes();
    assertHolds("\"1\",\"Al\",\"a@y.org\"", codes);
    assertFalse(codes.contains("a@x.org"), codes);
  }

  @Test
  void aListOfSurnamesDoesNotShortenHerName() throws Exception {
    open(1, 10, "id,name\n1,Ada Ng\n2,Bo\n3,Cy\n4,Di\n5,Ed\n");
    roll(0, 1, replace("Member No,Surname\n1,Ng\n"));
    assertHolds("Ada Ng", roll(0, 1, "lookup", "1"));
  }

  @Test
  void aFormsRowNumbersAreNotAddedAsMembers() throws Exception {
    open(1, 10, "");
    for (String form :
        List.of("ID,Your card,Email\n91,02,b@example.net\n", "ID,Card,Name\n91,02,Bo\n")) {
      refused("--id-column", "add", "--list", file(form), SITE, "--out", dir.resolve("new"));
    }
  }

  @Test
  void aNewColumnOfAddressesIsADoubtWhereverItStands() throws Exception {
    open(1, 10, "");
    List<String> own = Files.readAllLines(dir.resolve("codes-1"));
    refused(
        "--email-column", replace(own.get(0) + ",New email\n" + own.get(1) + ",a@example.net\n"));
    String note = "x".repeat(70_000);
    refused(
        "--email-column", replace("Member No,Note,Now at\n01," + note + ",\n02,,b@example.net\n"));
  }

  @Test
  void aMistypedAddressInANewColumnIsADoubtToo() throws Exception {
    open(1, 10, "");
    refused("line 3", replace("Member No,New address\n01,\n02,bo@example\n"));
  }

  @Test
  void aCellThatMayBeHerNewPostalAddressIsNotPassedOver() throws Exception {
    open(1, 10, "id,name,Address,Branch\n1,Ada Ash,1 Old St,N\n2,Bo,,N\n3,Cy,,\n4,Di,,\n5,Ed,,\n");
    refused(
        "\"1\": \"New address\"", replace("Member No,Address,New address\n1,1 Old St,2 New St\n"));
    refused("\"1\": \"Moved to\"", replace("Member No,Moved to\n2,\n1,2 New St\n"));
    refused("\"Adress now\"", "replace", "1", SITE, "--column=Adress now=2 New St");

    roll(0, 1, replace("Member No,Surname,Language,Branch,Reason\n1,Ash,en,S,\n2,,,,lost\n"));
    assertHolds("1 Old St", newCodes());
    roll(0, 1, replace("member_id,name,email,reason\n1,Ada Ash,,no address\n"));
    assertHolds("1 Old St", newCodes());
  }

  @Test
  void norIsItWhenTheRollsPostalHeadingsAreUnknown() throws Exception {
    open(1, 10, "id,name,Ulica,Miasto\n1,Ada,Stara 1,Radom\n2,Bo,,\n3,Cy,,\n4,Di,,\n5,Ed,,\n");
    refused("\"Nowy adres\" is no column", replace("Member No,Nowy adres\n1,Nowa 2\n"));
    roll(0, 1, replace("Member No,Ulica,Reason\n1,Nowa 2,\n2,,lost\n"));
    assertHolds("Nowa 2", newCodes());
  }

  @Test
  void anAddressIsNeverGuessedAndEachChangeIsShown() throws Exception {
    open(1, 10, "");
    String calls = "Member No,Taken by\n01,clerk@example.org\n02,clerk@example.org\n";
    refused("--email-column", replace(calls));

    Object[] moved = replace("Member No,Now at\n01,ada@example.net\n", "--email-column=Now at");
    assertHolds("\"ada@example.org\" to \"ada@example.net\"", Cli.notesOf(() -> roll(0, 1, moved)));

    roll(0, 1, "revoke", "--list", file(calls.replace("Taken by", "E-mail")));
    assertHolds("\"bo@example.org\"", roll(0, 1, "lookup", "02"));
  }

  @Test
  void aHiddenRowStopsTheCommandAndOtherWarningsAreShown() throws Exception {
    open(1, 10, "");
    Path book = filteredWorkbook("member_id", "01", "02");
    refused("hidden", "revoke", "--list", book);
    assertHolds("hidden", letters(1, "--only", book));
    assertFalse(Files.exists(dir.resolve("letters")));
    assertHolds("hidden", Cli.notesOf(() -> roll(0, 1, "revoke", "--list", book, "--keep-line=2")));

    Object[] typo = replace("member_id,email\n03,cy@@example.org\n");
    assertHolds("not one e-mail address", Cli.notesOf(() -> roll(0, 1, typo)));
  }

  @Test
  void onlyGivesNobodyAnotherMembersLetter() throws Exception {
    openByCard();
    assertHolds("--only-column", letters(1, "--only", file(ADAS_ROW)));
    assertHolds("\"Cy Cedar\"", letters(1, "--only", file("Member No,Name\n1,Ada Ash\n")));
    letters(0, "--only", file(ADAS_ROW), "--only-column=Card no");
    assertEquals(
        List.of(codesIn(Files.readString(dir.resolve("codes-1"))).getFirst()),
        codesIn(Files.readString(dir.resolve("letters/letters-0001.html"))));
  }

  private String letters(int status, Object... more) {
    return small.command(
        status,
        with(more, "mail", "letters", dir.resolve("codes-1"), "--out", dir.resolve("letters")));
  }
}
