package org.quorate.registrar.search;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.registrar.Details;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.store.Database;
import org.quorate.registrar.store.RegisterFormat;
import org.quorate.registrar.store.RegisterKey;
import org.quorate.registrar.store.RegisterTables;

class MemberSearchTest {
  private static final Comparator<MemberRow> BY_CODE = Comparator.comparingInt(MemberRow::index);

  private final Random random = new Random(7);

  private String word() {
    StringBuilder word = new StringBuilder();
    random.ints(1 + random.nextInt(18), 0, 10).forEach(i -> word.append("abÉł1'0山田김".charAt(i)));
    return word.toString();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theIndexFindsWhomAScanFinds(boolean locked, @TempDir Path dir) throws IOException {
    List<String> head = List.of(RegisterFormat.HEADS.getLast(), "", "", "", "id", "email", "Town");
    Path file = Files.createFile(dir.resolve("a ?file#%20é"));
    try (RegisterTables tables =
        RegisterTables.create(
            file,
            new Database(file),
            RegisterKey.generate(locked ? "for tests only" : null),
            head)) {
      Map<String, MemberRow> members = new LinkedHashMap<>();
      tables.database.transaction(
          () -> {
            for (int i = 0; i < 400; i++) {
              Details town = new Details(List.of("Town"), List.of(word()));
              MemberRow member =
                  new MemberRow(
                      i, "M" + random.nextInt(200), word() + " " + word(), i + "@x.org", "", town);
              members.put(member.id(), member);
              tables.put(member);
            }
          });
      for (MemberRow member : members.values()) {
        String start = member.name().substring(0, 1 + random.nextInt(member.name().length()));
        for (String query : List.of(start, member.email(), member.details().get("Town"), word())) {
          MemberSearch search =
              new MemberSearch(query, tables.key.isLocked(), 1 + member.index() % 2);
          assertEquals(
              members.values().stream().filter(search::matches).sorted(BY_CODE).toList(),
              search.in(tables, 1000, 1000).members().stream().sorted(BY_CODE).toList(),
              query);
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          Di O'Dale    | dale      | true  | true
          Di O’Dale    | odale     | true  | true
          Di ODale     | O'Dale    | true  | true
          Di O´Dale    | O'Dale    | true  | true
          Di O´Dale    | odale     | true  | true
          Di ODale     | O Dale    | true  | true
          ʿAli Said    | ali said  | true  | true
          Jo Müller    | Mueller   | true  | true
          Jo Mueller   | Müller    | true  | true
          John Lee     | Joe       | false | false
          Alan Davies  | ada       | false | false
          Di Tisdale   | dale      | false | false
          Léa Lebœuf   | Leboeuf   | true  | true
          Kjaergaard   | KJÆRGAARD | true  | true
          ΚΩΣΤΑΣ       | ΚΩΣ       | true  | false
          Kaʻiwi       | Ka'iwi    | true  | true
          علي كريم     | علی کریم  | true  | true
          山田 太郎     | 山田太郎   | true  | true
          山田 太郎     | 太郎       | true  | true
          山田太郎      | 太郎 山田  | true  | false
          王小明        | 明        | true  | false
          王小明        | 王明       | false | false
          김민준        | 민준       | true  | false
          김민준        | 김민준     | true  | true
          港区芝4丁目   | 芝4丁目    | true  | false
          สมชายใจดี     | ใจดี       | true  | false
          """)
  void aNameIsFoundByItsParts(String name, String query, boolean plain, boolean locked) {
    MemberRow member = MemberRow.named("M1", name, "");
    assertEquals(plain, new MemberSearch(query, false, 1).matches(member));
    assertEquals(locked, new MemberSearch(query, true, 1).matches(member));
  }

  @Test
  void aWordThatSeemsCommonStillNarrowsTheSearch(@TempDir Path dir) throws IOException {
    List<String> head = List.of(RegisterFormat.HEADS.getLast(), "", "", "", "id", "email");
    Path file = Files.createFile(dir.resolve("register"));
    try (RegisterTables tables =
        RegisterTables.create(file, new Database(file), RegisterKey.NONE, head)) {
      tables.database.transaction(
          () -> {
            for (int i = 0; i < 1500; i++) {
              tables.put(MemberRow.named("M" + i, i < 1000 ? "Ada" : "Bo", ""));
            }
            tables.put(MemberRow.named("last", "Ada Bo Cy", ""));
            tables.put(MemberRow.named("other", "Cy", ""));
          });
      assertTrue(tables.isCommon("ada"));
      for (String query : List.of("ada bo", "ada cy")) {
        MemberSearch.Found found = new MemberSearch(query, false, 1).in(tables, 20, 100);
        assertEquals(List.of("last"), found.members().stream().map(MemberRow::id).toList());
        assertFalse(found.hasMore());
      }
    }
  }

  @Test
  void aLockedIndexDoesNotShowWhichWordsBeginAlike(@TempDir Path dir) throws IOException {
    List<String> head = List.of(RegisterFormat.HEADS.getLast(), "", "", "", "id", "email");
    Path file = Files.createFile(dir.resolve("register"));
    try (RegisterTables tables =
        RegisterTables.create(
            file, new Database(file), RegisterKey.generate("for tests only"), head)) {
      tables.put(MemberRow.named("M1", "Smith", ""));
      tables.put(MemberRow.named("M2", "Smithson", ""));
      tables.database.run("CREATE VIRTUAL TABLE temp.words USING fts5vocab(main, terms, row)");
      assertEquals(1, tables.database.number("SELECT max(doc) FROM words"));
    }
  }
}
