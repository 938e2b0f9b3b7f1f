package org.quorate.memberlist;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.dhatim.fastexcel.Workbook;
import org.dhatim.fastexcel.Worksheet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.election.Progress;

class MemberListTest {
  private static final List<String> BOTH = List.of("007|Zoë Ng|z@example.org", "7|Al|");

  @TempDir Path dir;

  private MemberList list(String text, Charset encoding) throws IOException {
    return MemberList.of(Files.writeString(dir.resolve("members.csv"), text, encoding));
  }

  private static List<String> members(MemberList list) throws IOException {
    List<String> rows = new ArrayList<>();
    list.forEach(
        "", Progress.NONE, row -> rows.add(row.id() + "|" + row.name() + "|" + row.email()));
    assertEquals(rows.size(), list.check(Progress.NONE).members());
    return rows;
  }

  private static String complaint(MemberList list) {
    return assertThrows(IllegalArgumentException.class, () -> list.check(Progress.NONE))
        .getMessage();
  }

  @SuppressWarnings("StringConcatToTextBlock") // Escapes show the line endings under test.
  @ParameterizedTest
  @ValueSource(
      strings = {
        "member_id,name,email\n007,Zoë Ng,z@example.org\n7,Al,\n",
        "\uFEFFmember_id;name;email\r\n007;Zoë Ng;z@example.org\r\n7;Al",
        "Member ID\tFull name\tE-mail\r007\tZoë Ng\tz@example.org\r7\tAl\t\r",
        "sep=;\n\"MEMBER-ID\"; \"Name\" ;\"E-Mail address\"\n\"007\"; \"Zoë Ng\";z@example.org\n7;Al;\n",
        "\"Kestrel\" members, 2030\n,,,\n\n,email,\"Member\nId:\",Name,Branch\n"
            + ",z@example.org,\u00a0007 ,Zoë Ng,\"Leeds,\nnorth\"\n,,,,\n   \n,,7,Al,,,\n\n",
      })
  void theUsualWaysOfSavingGiveTheSameMembers(String text) throws IOException {
    assertEquals(BOTH, members(list(text, UTF_8)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Surname", "First name"})
  void theNameInAFileOfCodesIsWholeAlready(String part) throws IOException {
    String text = "member_id,name,email,code,link," + part + "\n1,Smith,,c,l,Smith\n";
    assertEquals(List.of("1|Smith|"), members(list(text, UTF_8)));
  }

  @Test
  void anEncodingIsTakenFromAMarkOrAnOptionAndNeverGuessed() throws IOException {
    String text = "member_id,name,email\n007,Zoë Ng,z@example.org\n7,Al,\n";
    assertEquals(BOTH, members(list("\uFEFF" + text, UTF_16LE)));

    Charset windows = Charset.forName("windows-1252");
    MemberList unmarked = list(text, windows);
    assertTrue(complaint(unmarked).matches("(?s).*line 2.*--encoding.*"));
    assertEquals(BOTH, members(new MemberList(unmarked.file(), windows, "", "", "", Set.of())));
  }

  @Test
  void anotherHeadingCanBeNamed() throws IOException {
    MemberList list = list("Card no.\nA1\nA2\n", UTF_8);
    assertTrue(complaint(list).matches(".*Line 1 has \"Card no.\".*--id-column.*"));
    assertEquals(
        List.of("A1||", "A2||"),
        members(new MemberList(list.file(), UTF_8, "card no", "", "", Set.of())));
  }

  static Stream<Arguments> faults() {
    String head = "Title\n\nmember_id,name\nA,\"two\nlines\"\n";
    return Stream.of(
        Arguments.of(head + "B,b\n\n A ,again\nA,more\n", "\"A\" is repeated, on lines 4, 8, 9"),
        Arguments.of(head + "\u00e9,one\ne\u0301,two\n", "is repeated, on lines 6, 7"),
        Arguments.of(head + " ,Nobody\n", "line 6: the id (\"member_id\") is empty"),
        Arguments.of(head + "B,Ng, Zoë\n", "line 6: \"B\" has more cells"),
        Arguments.of(head + "B,\"open\nC,c\n", "line 6: a quoted cell"),
        Arguments.of(head + "B,\"open\nC,\"c\nD,d\n", "line 6: a quoted cell"),
        Arguments.of(head + "B,\"" + "x".repeat(2 << 20) + "\"\n", "line 6: a quoted cell"),
        Arguments.of(head + "\uFEFFMember ID,Name\n", "line 6: \"Member ID\" repeats the header"),
        Arguments.of(head + "---,---\n", "line 6: \"---\" has no letter or digit"),
        Arguments.of(head + "Total,1\n", "line 6: \"Total\" looks like a row of totals"),
        Arguments.of(head + "B\u001b[2Jx,b\n", "\"B<U+001B>[2Jx\" holds"),
        Arguments.of("member_id,Member ID\n1,2\n", "line 1: the columns"),
        Arguments.of("member_id,name\n\n", "no member"),
        Arguments.of("", "no row near the top"));
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource("faults")
  void aFaultIsNamedWithItsLines(String text, String expected) throws IOException {
    String complaint = complaint(list(text, UTF_8));
    assertTrue(complaint.contains(expected), complaint);
  }

  private static final String FOUR =
      "member_id,name,email\n0041,Zoë,z@example.org\n0042,Al,a@example.org\nb43,Cy,c@example.org\n0044,Di,d@example.org\n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Number of members,4,",
        "Generated by,Office,2027-01-04",
        "Exported on Monday",
        "4 records",
        "41,Zoe Mueller,z@example.org",
        "4",
        "4,members,",
        "2027-01-04,Office,",
        "Page 1 of 1,,",
        "Cyfanswm,4,",
        "#N/A,#N/A,#N/A",
        "#DIV/0!,Ed,e@example.org",
        "#WERT!,,",
        "NULL,NULL,NULL",
        "Mitgliedsnummer,Name,E-Mail",
        "00\u00ad41,Someone,",
        "41,Zoë,z@example.org",
        "41.0,ZOË,",
        "B-43,Cy,other@example.org",
        "００４１,Someone,",
        "0045,\"Ed,e@example.org\n0046,Flo\",f@example.org"
      })
  void aRowThatIsNoFurtherMemberIsRefusedUnlessKept(String row) throws IOException {
    MemberList list = list(FOUR + row, UTF_8);
    assertTrue(complaint(list).matches("(?s).*line 6: .*--keep-line.*"), complaint(list));
    MemberList kept = new MemberList(list.file(), UTF_8, "", "", "", Set.of(6L));
    assertEquals(5, kept.check(Progress.NONE).members());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "41,Another,o@example.org",
        "LIFE,Ed,e@example.org",
        "0045,Zoë,Z@example.org",
        "0045,Ed,",
        "0045,Ed,z@example.org",
        "0045,Ed,ed.example.org",
        "0045,Ed,\"e@example.org, f@example.org\"",
        "0045,Ed,e@example org",
        "0045,Ed,e@example",
        "0045,\"Ed\nc/o Flo\",e@example.org"
      })
  void aMemberWithOddDetailsCountsWithOneWarning(String row) throws IOException {
    MemberList.Checked checked = list(FOUR + row, UTF_8).check(Progress.NONE);
    assertEquals(5, checked.members());
    assertEquals(
        List.of("line 6"), checked.warnings().stream().map(w -> w.split(":", 2)[0]).toList());
  }

  @Test
  void aHeaderInTheWrongPlaceOrOverTheWrongColumnsIsRefused() throws IOException {
    assertTrue(
        complaint(list("7,Ed,e@example.org\n" + FOUR, UTF_8)).contains("line 1: \"7\" is above"));
    assertTrue(complaint(list(FOUR.replace("name,email", "email,name"), UTF_8)).contains("Swap"));
    assertTrue(complaint(list(FOUR.replaceFirst("\n", "\n番号,氏名,メール\n"), UTF_8)).contains("line 2"));
    assertTrue(
        complaint(list("member_id\nz@example.org\nZ@Example.org\n", UTF_8)).contains("line 3"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Member No,First name,Last name,Primary email\n7,Zoë,Ng,z@example.org",
        "ID,Member,Name,Email\n7,yes,Zoë Ng,z@example.org",
        "N° d'adhérent;Nom;Prénom;Courriel\n7;Ng;Zoë;z@example.org",
        "ID,Membership number,Name,E-mail consent,Kontakt\n1,7,Zoë Ng,yes,z@example.org",
        "Mitgliedsnr.,Name,Branch email,E-Mail\n7,Zoë Ng,b@example.org,z@example.org"
      })
  void usualHeadingsAreUnderstood(String text) throws IOException {
    assertEquals(List.of("7|Zoë Ng|z@example.org"), members(list(text, UTF_8)));
  }

  @Test
  void twoColumnsOfAddressesAreNotGuessedBetween() throws IOException {
    MemberList list = list("id,Home,Work\n7,h@example.org,w@example.org", UTF_8);
    assertEquals(List.of("7||"), members(list));
    assertTrue(list.check(Progress.NONE).warnings().getFirst().contains("--email-column"));
    assertEquals(
        List.of("7||w@example.org"),
        members(new MemberList(list.file(), UTF_8, "", "work", "", Set.of())));
  }

  private MemberList workbook(String... sheets) throws IOException {
    Path file = dir.resolve("members.xlsx");
    try (var out = Files.newOutputStream(file);
        var book = new Workbook(out, "test", "1.0")) {
      book.newWorksheet("Notes").value(0, 0, "Exported on Monday");
      for (String name : sheets) {
        Worksheet sheet = book.newWorksheet(name);
        sheet.value(0, 0, "Our members");
        sheet.value(2, 1, "Member No");
        sheet.value(2, 2, "Name");
        sheet.value(3, 1, 41);
        sheet.style(3, 1).format("0000").set();
        sheet.value(3, 2, "Zoë");
        sheet.value(5, 1, 1.23456789012E11);
        sheet.value(5, 2, name);
        sheet.hideRow(5);
      }
    }
    return MemberList.of(file);
  }

  @Test
  void aWorkbookReadsAsItIsShownAndNoSheetIsSkippedInSilence() throws IOException {
    MemberList one = workbook("North");
    assertEquals(List.of("0041|Zoë|", "123456789012|North|"), members(one));
    String warnings = one.check(Progress.NONE).warnings().toString();
    assertTrue(warnings.matches(".*not \"Notes\".*line 6.*hidden row.*"), warnings);

    MemberList two = workbook("North", "South");
    assertTrue(complaint(two).contains("--sheet"));
    assertEquals(
        "123456789012|South|",
        members(new MemberList(two.file(), UTF_8, "", "", "south", Set.of())).getLast());

    Files.write(two.file(), Arrays.copyOf(Files.readAllBytes(two.file()), 900));
    assertTrue(complaint(two).contains("not a whole .xlsx workbook"));
  }

  @Test
  void manyFaultsFitOnOneScreen() throws IOException {
    StringBuilder text = new StringBuilder("member_id\n");
    for (int row = 0; row < 2000; row++) {
      text.append(row / 2).append('\n');
    }
    List<String> lines = complaint(list(text.toString(), UTF_8)).lines().toList();
    assertEquals(22, lines.size());
    assertEquals("  and 980 more", lines.getLast());
  }

  @Test
  void anOddRowCountsButIsPointedOut() throws IOException {
    MemberList.Checked checked =
        list("member_id,name\n1.23457E+11,Al\n42\n", UTF_8).check(Progress.NONE);
    assertEquals(2, checked.members());
    assertEquals(
        List.of("line 2", "line 3"),
        checked.warnings().stream().map(w -> w.split(":", 2)[0]).toList());
  }
}
