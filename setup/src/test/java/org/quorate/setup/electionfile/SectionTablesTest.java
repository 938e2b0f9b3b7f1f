package org.quorate.setup.electionfile;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.election.Progress;
import org.quorate.mail.MailPreview;
import org.quorate.mail.Messages;
import org.quorate.memberlist.Banding;
import org.quorate.memberlist.Census;
import org.quorate.memberlist.MemberList;
import org.quorate.protocol.definition.CountingMethod;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.ListColumns;
import org.quorate.protocol.definition.QuestionRule;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.definition.Sections.Band;

class SectionTablesTest {
  private static final String HEAD =
      """
      version = 1
      title = "Federation"
      time_zone = "UTC"
      opens = "2030-03-30 09:00"
      closes = "2030-04-01 18:00"
      allow_fewer_replicas = true
      authority = [{ name = "A", address = "a.example:443" }, { name = "B", address = "b.example:443" }]
      replica = [{ name = "R", address = "r.example:443", peer_address = "r.example:7000" }]
      """;
  private static final String SECTIONS =
      """
      section_column = "Region"
      weight_column = "Votes"
      minimum_group = 2

      [[section]]
      name = "North"
      members = 2

      [[section]]
      name = "South"
      members = 3
      weights = { 5 = 3 }

      [[question]]
      text = "For all?"

      [[question]]
      text = "For the south?"
      sections = ["South"]
      """;
  private static final String LIST =
      "id,Region,Votes\n1,North,1\n2,South,5\n3, south ,5.0\n4,NORTH,1\n5,South,05\n";

  @TempDir Path dir;

  private Definition read(String text) throws IOException {
    return ElectionFile.sketch(Files.writeString(dir.resolve("election.toml"), HEAD + text));
  }

  private MemberList list(String text) throws IOException {
    return MemberList.of(Files.writeString(dir.resolve("members.csv"), text));
  }

  @Test
  void questionsBecomePapersAndWeightsBecomeBands() throws IOException {
    Definition definition = Definition.decode(read(SECTIONS).encode());
    assertEquals(
        new Sections(
            2,
            List.of(1, 1),
            List.of(
                new Sections.Section("North", List.of(0)),
                new Sections.Section("South", List.of(0, 1))),
            List.of(new Band(0, 1, 2, 2, false), new Band(1, 5, 3, 3, false)),
            0),
        definition.sections());
    int[] bands = Banding.of(definition).bandsOfRows(list(LIST), Progress.NONE);
    assertEquals(List.of(0, 1, 1, 0, 1), IntStream.of(bands).boxed().toList());
  }

  @ParameterizedTest
  @CsvSource({
    "1800, Branch number",
    "700, The branch that meets in the room above the old corn exchange in the town numbered"
  })
  void tooManySectionsAreNamedAsTheCause(int sections, String name) {
    String text =
        IntStream.rangeClosed(1, sections)
            .mapToObj(s -> "[[section]]\nname = '%s %d'\nmembers = 20\n".formatted(name, s))
            .collect(
                Collectors.joining("", "questions = ['Merge?']\nsection_column = 'Branch'\n", ""));
    String said =
        String.valueOf(assertThrows(IllegalArgumentException.class, () -> read(text)).getMessage());
    assertTrue(said.contains("its " + sections + " sections take"), said);
  }

  @Test
  void tooManyWeightsAreNamedAsTheCause() {
    String weights =
        IntStream.rangeClosed(2, 5001)
            .mapToObj(weight -> weight + " = 1")
            .collect(Collectors.joining(", "));
    String text =
        "questions = ['Merge?']\nweight_column = 'Votes'\n[[section]]\nname = 'All'\npublic = true\nmembers = 5000\nweights = {"
            + weights
            + "}";
    String said =
        String.valueOf(assertThrows(IllegalArgumentException.class, () -> read(text)).getMessage());
    assertTrue(said.contains("fewer different weights"), said);
  }

  @Test
  void aQuorumCountsWhatTheFileSays() throws IOException {
    assertEquals(
        9, read("quorum = '1/2'\nquorum_by = 'weight'\n" + SECTIONS).sections().quorumByWeight());
    assertEquals(3, read("quorum = '1/2'\nquorum_by = 'ballots'\n" + SECTIONS).ballotsForQuorum());
  }

  @ParameterizedTest
  @CsvSource({"0,0,0", "1,0,1", "2,1,1", "102,41,61"})
  void sparesAreSharedOut(int spares, int north, int south) throws IOException {
    List<Band> bands = read("spare_codes = " + spares + "\n" + SECTIONS).sections().bands();
    assertEquals(List.of(north, south), bands.stream().map(Band::spares).toList());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          minimum_group = 2 | minimum_group = 3 | section "North" is too small: question 1 is put to only 2 members of weight 1
          minimum_group = 2 | `` | minimum_group is 10
          { 5 = 3 } | { 5 = 2 } | section "South" is too small: question 2 is put to only 1 member of weight 1
          { 5 = 3 } | { 5 = 4 } | section "South": weights lists 4 members, and the section has 3
          { 5 = 3 } | { 0 = 3 } | section "South": weights must be each weight
          { 5 = 3 } | { 1.5 = 3 } | section "South": weights must be each weight
          name = "North" | name = "south" | section "South": name is another section's too
          ["South"] | ["Suoth"] | question 2: sections has "Suoth"
          section_column = "Region" | `` | section_column is missing
          weight_column = "Votes" | `` | weights needs weight_column
          minimum_group = 2 | members = 6 | members is 6, but the sections have 5
          minimum_group = 2 | minimum_group = 2;quorum = 3 | quorum_by must say
          text = "For all?" | text = "?";sections = ["South"] | section "North": name is in no question's sections
          text = "For all?" | text = "?";options = ["A", "B"];method = "STV" | question 1: method cannot be a transferable vote. Transfers need
          text = "For all?" | text = "?";method = "borda" | method needs options
          text = "For all?" | text = "?";options = ["A", "B"];method = "borda";choose = 2 | write places
          text = "For all?" | text = "?";options = ["A", "B"];method = "score";top_score = 11 | top_score must be from 1 to 10
          text = "For all?" | text = "?";options = ["A", "B"];places = 2 | places needs a method
          members = 2 | members = 2147483647 | more members than a roll can hold
          """)
  void aWrongFileIsRefusedByName(String right, String wrong, String complaint) {
    String text = SECTIONS.replace(right, wrong.replace(';', '\n'));
    String message = assertThrows(IllegalArgumentException.class, () -> read(text)).getMessage();
    assertTrue(message.contains(complaint), message);
  }

  /** B2073. */
  @Test
  void eachQuestionThatFewCanAnswerIsNamedBeforeTheSetUp() throws IOException {
    String text =
        SECTIONS
                .replace("minimum_group = 2", "")
                .replace("members = 2", "members = 500")
                .replace("weights = { 5 = 3 }", "")
            + "[[question]]\ntext = 'Again?'\nsections = ['South']\n";
    String refusal = assertThrows(IllegalArgumentException.class, () -> read(text)).getMessage();
    assertTrue(
        refusal.matches(".*question 2 is put to only 3 .*question 3 \\(3 members.*"), refusal);

    for (String south : List.of("members = 12", "members = 3\npublic = true")) {
      String summary =
          DefinitionSummary.of(read(text.replace("members = 3", south)), Instant.EPOCH);
      assertEquals(
          List.of("2", "3"),
          summary
              .lines()
              .filter(line -> line.startsWith("Warning: question"))
              .map(line -> line.split(" ", -1)[2])
              .toList(),
          summary);
    }
  }

  @Test
  void aSectionsOwnQuestionCanBeScored() throws IOException {
    Definition definition =
        read(SECTIONS + "options = ['A', 'B', 'C']\nmethod = 'Score'\nplaces = 2");
    assertEquals(
        QuestionRule.counted(CountingMethod.SCORE, List.of("A", "B", "C"), 2, 5),
        definition.rules().get(1));
  }

  @Test
  void theBuiltInMailAndLetterNameHerSectionAndWeight() throws IOException {
    Definition definition = read(SECTIONS);
    MailPreview preview = new MailPreview(definition, URI.create("https://vote.example.org/"));
    preview.use(list(LIST), List.of());
    List<Messages> all = new ArrayList<>();
    for (Messages.Kind kind : Messages.Kind.values()) {
      all.add(new Messages(definition, List.of(), kind, List.of(), ""));
    }
    for (String file : List.of("index.html", "letters.html")) {
      String text = preview.files(all).getOrDefault(file, "");
      assertTrue(text.matches("(?s).*Region: North.{1,9}Votes: 1.*"), text);
    }
  }

  @Test
  void aRareWeightIsTakenOnceItIsPublic() throws IOException {
    String text = SECTIONS.replace("{ 5 = 3 }", "{ 5 = 2, 90 = 1 }\npublic_weights = [90]");
    assertEquals(
        List.of(false, false, true),
        read(text).sections().bands().stream().map(Band::isPublic).toList());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2,South,5 | 2,,5 | line 3: "2" is in no section
          2,South,5 | 2,East,5 | line 3: "2" is in no section: the election has none named "East"
          2,South,5 | 2,South, | line 3: "2" has no weight
          2,South,5 | 2,South,0 | line 3: "2" has the weight "0"
          2,South,5 | 2,South,2.5 | line 3: "2" has the weight "2.5"
          2,South,5 | 2,South,5.000 | line 3: "2" has the weight "5.000"
          2,South,5 | 2,South,7 | line 3: "2" has the weight 7, which the election gives to nobody
          2,South,5 | 2,North,1 | "North" with weight 1 has 3 members in the list, and 2 in the election
          Region | Area | no column is headed "Region"
          """)
  void aWrongListIsRefusedByRow(String right, String wrong, String complaint) throws IOException {
    Banding banding = Banding.of(read(SECTIONS));
    MemberList list = list(LIST.replace(right, wrong));
    String message =
        assertThrows(IllegalArgumentException.class, () -> banding.bandsOfRows(list, Progress.NONE))
            .getMessage();
    assertTrue(message.contains(complaint), message);
  }

  @Test
  void thePrintedTablesFitTheirListWhateverTheNames() throws IOException {
    Random random = new Random(41);
    List<String> marks = List.of("", "\"\"", "\\", "é", "#", "\u200f", "]");
    StringBuilder rows = new StringBuilder("id,Region,Votes\n");
    for (int id = 1; id <= 20_000; id++) {
      int section = random.nextInt(800);
      rows.append(
          "%d,\"Society%s %d\",%d\n"
              .formatted(id, marks.get(section % marks.size()), section, 1 + random.nextInt(3)));
    }
    MemberList list = list(rows.toString());
    String tables = Census.tables(list, new ListColumns("Region", "Votes"), Progress.NONE);
    Definition definition = read("questions = ['Merge?']\n" + tables);
    assertEquals(800, definition.sections().sections().size());
    assertEquals(20_000, Banding.of(definition).bandsOfRows(list, Progress.NONE).length);
  }

  @Test
  void aFinalStopMakesNoNewSection() throws IOException {
    MemberList list = list("Member ID,Region\n1,South\n2,South.\n3,south .\n4,1.1\n5,11\n");
    String tables = Census.tables(list, new ListColumns("Region", ""), Progress.NONE);
    assertTrue(tables.contains("name = \"South\"\nmembers = 3"), tables);
    assertEquals(3, tables.lines().filter("[[section]]"::equals).count());
  }

  @Test
  void weightsThatNobodyReadsAreNotPassedOverInSilence() throws IOException {
    assertTrue(
        Census.unreadWeights(list(LIST), ListColumns.NONE).orElseThrow().contains("\"Votes\""));
    assertFalse(Census.unreadWeights(list(LIST), new ListColumns("", "Votes")).isPresent());
  }

  @Test
  void aDamagedFileIsReadOrRefusedInWords() throws IOException {
    Random random = new Random(41);
    List<String> pieces =
        List.of(
            "",
            "0",
            "-1",
            "2147483647",
            "99999999999",
            "\"\"",
            "[]",
            "{}",
            "true",
            "1",
            "{ 999999999 = 2 }");
    int refused = 0;
    for (int round = 0; round < 300; round++) {
      String[] lines = ("spare_codes = 4\n" + SECTIONS).split("\n");
      int at = random.nextInt(lines.length);
      lines[at] = lines[at].replaceFirst("= .*", "= " + pieces.get(random.nextInt(pieces.size())));
      try {
        assertEquals(2, read(String.join("\n", lines)).sections().sections().size());
      } catch (IllegalArgumentException e) {
        refused++;
      }
    }
    assertTrue(refused > 100, refused + " were refused");
  }

  @Test
  void aFileThatAnEarlierReleaseSignedIsStillRead() throws IOException {
    Definition read = read(SECTIONS.replace("North", "Gießen").replace("South", "GIESSEN"));
    assertEquals(2, read.sections().sections().size());
    assertEquals(papersOf(read(SECTIONS)), papersOf(read));
    var refusal =
        assertThrows(
            IllegalArgumentException.class,
            () -> ElectionFile.requireFitToSign(dir, read, Instant.EPOCH));
    assertTrue(String.valueOf(refusal.getMessage()).contains("have one name"), refusal.toString());
  }

  private static List<List<Integer>> papersOf(Definition definition) {
    return definition.sections().sections().stream().map(Sections.Section::papers).toList();
  }
}
