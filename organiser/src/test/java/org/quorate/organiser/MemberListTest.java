package org.quorate.organiser;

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
import java.util.List;
import java.util.stream.Stream;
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

  @Test
  void anEncodingIsTakenFromAMarkOrAnOptionAndNeverGuessed() throws IOException {
    String text = "member_id,name,email\n007,Zoë Ng,z@example.org\n7,Al,\n";
    assertEquals(BOTH, members(list("\uFEFF" + text, UTF_16LE)));

    Charset windows = Charset.forName("windows-1252");
    MemberList unmarked = list(text, windows);
    assertTrue(complaint(unmarked).matches("(?s).*line 2.*--encoding.*"));
    assertEquals(BOTH, members(new MemberList(unmarked.file(), windows, "member_id")));
  }

  @Test
  void anotherHeadingCanBeNamed() throws IOException {
    MemberList list = list("Card no.\nA1\nA2\n", UTF_8);
    assertTrue(complaint(list).contains("--id-column"));
    assertEquals(List.of("A1||", "A2||"), members(new MemberList(list.file(), UTF_8, "card no")));
  }

  static Stream<Arguments> faults() {
    String head = "Title\n\nmember_id,name\nA,\"two\nlines\"\n";
    return Stream.of(
        Arguments.of(head + "B,b\n\n A ,again\nA,more\n", "\"A\" is repeated, on lines 4, 8, 9"),
        Arguments.of(head + "\u00e9,one\ne\u0301,two\n", "is repeated, on lines 6, 7"),
        Arguments.of(head + " ,Nobody\n", "line 6: the member_id is empty"),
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
        list("member_id,name\n1.23457E+11,Al\nExported on Monday\n", UTF_8).check(Progress.NONE);
    assertEquals(2, checked.members());
    assertEquals(
        List.of("line 2", "line 3"),
        checked.warnings().stream().map(w -> w.split(":", 2)[0]).toList());
  }
}
