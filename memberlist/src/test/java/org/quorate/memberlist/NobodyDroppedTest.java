package org.quorate.memberlist;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.election.Progress;

/** Seeded lists with known members. A clean one reads exactly, and a spoiled one is refused. */
class NobodyDroppedTest {
  private static final int SEEDS = 200;

  /** An id, a first name, a name, an address, a type and a street, in each language. */
  private static final List<List<String>> HEADINGS =
      List.of(
          List.of("Member No", "First name", "Last name", "E-mail", "Type", "Street"),
          List.of("Mitgliedsnummer", "Vorname", "Name", "E-Mail", "Art", "Straße"),
          List.of("N° d'adhérent", "Prénom", "Nom", "Courriel", "Statut", "Rue"),
          List.of("ID", "First name", "Apellidos", "Correo", "Tipo", "Calle"));

  private static final List<String> IDS = List.of("%d", "%05d", "KC-%04d", "KC %04d", "m%d/b");
  private static final List<String> FIRST = List.of("Peter", "Jan", "Martin", "Zoë", "Ana Mar");
  private static final List<String> LAST = List.of("Petersen", "Jansen", "Martin", "de la Mar");
  private static final List<String> TYPES = List.of("Member", "No socio", "Associate", "");
  private static final List<String> STREETS = List.of("1 Mill Lane", "Flat 2\n12, rue Haute", "");
  private static final List<String> TITLES =
      List.of("", "Kestrel members\n\n", "Our list of 2030\n");

  enum Fault {
    HEADER_SORTED_IN,
    UNKNOWN_ID_HEADING,
    STRAY_QUOTES,
    DITTO_MARKS,
    TWO_EXPORTS_JOINED
  }

  @TempDir Path dir;

  private static final class Sample {
    final Random random;
    final List<List<String>> rows = new ArrayList<>();
    final List<String> members = new ArrayList<>();
    final List<Integer> columns = new ArrayList<>(List.of(0, 1, 2));
    final String separator;

    Sample(int seed) {
      random = new Random(seed * 7919L);
      separator = any(List.of(",", ";", "\t"));
      IntStream.of(3, 4, 5).filter(_ -> random.nextInt(3) > 0).forEach(columns::add);
      Collections.shuffle(columns, random);
      rows.add(new ArrayList<>(any(HEADINGS)));
      String format = any(IDS);
      for (int i = 0, count = 3 + random.nextInt(12); i < count; i++) {
        String email = random.nextInt(4) == 0 ? "" : "m" + i + "@example.org";
        List<String> row =
            List.of(
                format.formatted(101 + i), any(FIRST), any(LAST), email, any(TYPES), any(STREETS));
        rows.add(row);
        members.add(
            "%s|%s %s|%s"
                .formatted(row.get(0), row.get(1), row.get(2), columns.contains(3) ? email : ""));
      }
    }

    <T> T any(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }

    String line(List<String> row, String between) {
      return columns.stream()
          .map(row::get)
          .map(cell -> cell.contains("\n") ? '"' + cell + '"' : cell)
          .collect(Collectors.joining(between, "", "\n"));
    }

    String text() {
      return rows.stream().map(row -> line(row, separator)).collect(Collectors.joining());
    }

    String spoiled(Fault fault) {
      int cut = 2 + random.nextInt(rows.size() - 2);
      switch (fault) {
        case HEADER_SORTED_IN -> rows.add(cut - 1, rows.removeFirst());
        case UNKNOWN_ID_HEADING -> rows.getFirst().set(0, "Card");
        case STRAY_QUOTES, DITTO_MARKS -> {
          rows.replaceAll(
              row ->
                  new ArrayList<>(
                      row.stream().map(c -> c.replace('\n', ' ').replace(",", "")).toList()));
          if (fault == Fault.DITTO_MARKS) {
            boolean scattered = random.nextBoolean();
            int at = random.nextBoolean() ? columns.size() : random.nextInt(columns.size());
            for (int note = 6, end = 6 + any(List.of(1, 3, 5)); note < end; note++) {
              for (int row = 0; row < rows.size(); row++) {
                rows.get(row)
                    .add(row == 0 ? "Note " + note : row == cut || row == cut - 1 ? "\"" : "");
              }
              columns.add(scattered ? random.nextInt(columns.size() + 1) : at, note);
            }
            break;
          }
          int column = any(List.of(1, 2));
          rows.get(cut - 1).set(column, '"' + rows.get(cut - 1).get(column));
          rows.get(cut).set(column, rows.get(cut).get(column) + '"');
        }
        case TWO_EXPORTS_JOINED -> {
          StringBuilder text = new StringBuilder();
          rows.subList(0, cut).forEach(row -> text.append(line(row, separator)));
          text.append(line(rows.getFirst(), "|").replace("\n", "|Branch\n"));
          rows.subList(cut, rows.size()).forEach(row -> text.append(line(row, "|")));
          return text.toString();
        }
      }
      return text();
    }
  }

  private List<String> read(String text) throws IOException {
    MemberList list = MemberList.of(Files.writeString(dir.resolve("members.csv"), text));
    var _ = list.check(Progress.NONE);
    List<String> members = new ArrayList<>();
    list.forEach("", Progress.NONE, m -> members.add(m.id() + "|" + m.name() + "|" + m.email()));
    return members;
  }

  @Test
  void aCleanListReadsExactly() throws IOException {
    for (int seed = 0; seed < SEEDS; seed++) {
      Sample sample = new Sample(seed);
      String text = sample.any(TITLES) + sample.text();
      assertEquals(sample.members, read(text), text);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Member No,Type,Contact by\n1,Member,Email\n2,Member,Mail\n",
        "Member No,Name,Address\n1,Al,\"12, High Street,\nLeeds\"\n2,Bo,\"1 Elm St, Troy,\n12180\"\n",
        "Member No,Name,Address\n1,Al,\", Leeds, \"\n2,Bo,\", , \"\n",
        "Exported,2026-01-05\nName,Member No,Email\nAl,1,al@example.org\nBo,2,\n",
        "Total members:,2\nName,Member No,Email,Town\nAl,1,a@example.org,Ely\nBo,2,b@example.org,Ely\n",
        "Run by,jane@example.org\nMember No,Email\n1,al@example.org\n2,\n"
      })
  void whatOnlyLooksLikeAFaultIsRead(String text) throws IOException {
    assertEquals(2, read(text).size());
  }

  @ParameterizedTest
  @ValueSource(strings = {"101\n", "101;Al;Ely\n", "101|Al|Ely\n"})
  void aMemberAboveTheHeaderIsRefusedInAnyForm(String above) {
    String text = above + "Member No,Name,Town\n102,Bo,Ely\n103,Cy,York\n";
    String refusal = assertThrows(IllegalArgumentException.class, () -> read(text)).getMessage();
    assertTrue(refusal.contains("above the header"), refusal);
  }

  @Test
  void aLongListReadsWhereverItsSampleEnds() throws IOException {
    String rows =
        IntStream.range(2, 2000)
            .mapToObj(i -> i + ",Ann Other,m" + i + "@example.org,1 Mill Lane\n")
            .collect(Collectors.joining());
    for (int shift = 0; shift < 50; shift++) {
      String first = "1,A" + "l".repeat(shift) + ",a@example.org,\"Bat. A\n12, rue Haute\"\n";
      assertEquals(1999, read("Member No,Name,Email,Street\n" + first + rows).size());
    }
  }

  @Test
  void strayQuotesShowInRowsThatLeaveOutTheirEmptyCells() {
    String text = "Member No,Town,Phone,Note\n1,\"Ely\n2,Leeds\"\n3,York\n";
    String refusal = assertThrows(IllegalArgumentException.class, () -> read(text)).getMessage();
    assertTrue(refusal.contains("stray quote"), refusal);
  }

  @Test
  void dittoMarksShowInRowsThatEndWithASeparator() {
    String text =
        """
        Member No,Name,Address,Town,Postcode,Email
        1,Ann A,1 High St,Leeds,LS1 4AB,a@example.org,
        2,Bob B,2 High St,",",b@example.org,
        """;
    String refusal = assertThrows(IllegalArgumentException.class, () -> read(text)).getMessage();
    assertTrue(refusal.contains("line 3: ditto marks"), refusal);
  }

  @Test
  void dittoMarksShowWhateverSpaceIsAroundThem() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Sample sample = new Sample(seed);
      String around = sample.any(List.of("$0 ", " $0 ", " $0", "$0  "));
      String text = sample.spoiled(Fault.DITTO_MARKS).replaceAll("[,;\\n]", around);
      String refusal =
          assertThrows(IllegalArgumentException.class, () -> read(text), text).getMessage();
      assertTrue(refusal.contains("stray quote"), text + refusal);
    }
  }

  @ParameterizedTest
  @EnumSource(Fault.class)
  void aSpoiledListIsRefused(Fault fault) {
    for (int seed = 0; seed < SEEDS; seed++) {
      String text = new Sample(seed).spoiled(fault);
      String refusal =
          assertThrows(IllegalArgumentException.class, () -> read(text), text).getMessage();
      String cause =
          switch (fault) {
            case HEADER_SORTED_IN, TWO_EXPORTS_JOINED -> "is above the header";
            case UNKNOWN_ID_HEADING -> "--id-column";
            case STRAY_QUOTES, DITTO_MARKS -> "stray quote";
          };
      assertTrue(refusal.contains(cause), text + refusal);
    }
  }
}
