package org.quorate.setup.electionfile;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.lab.fixture.memory.Federation;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Majority;
import org.quorate.protocol.definition.QuestionRule;
import org.quorate.protocol.definition.Wording;
import org.quorate.registrar.issue.Links;
import org.quorate.voter.site.Explanations;
import org.quorate.voter.site.Explanations.Explanation;

class BallotPaperTest {
  private static final String FILE =
      """
      version = 1
      languages = ["en", "fr"]
      title = { en = "Meeting", fr = "Assemblée" }
      members = 4011
      quorum = "1/10"
      time_zone = "UTC"
      opens = "2030-03-30 09:00"
      closes = "2030-04-01 18:00"
      allow_fewer_replicas = true
      authority = [
        { name = "North", card = "a1", address = "north.example:443" },
        { name = "South", card = "a2", address = "south.example:443" },
      ]
      replica = [{ name = "East", card = "r1", address = "east.example:443", peer_address = "east.example:7000" }]

      [[question]]
      text = { en = "Merge?", fr = "Fusionner ?" }
      abstain = true
      majority = "2/3"

      [[question]]
      text.fr = "Administrateurs"
      text.en = "Directors"
      options = ["Ada", "Bo", { en = "Reopen nominations", fr = "Rouvrir" }]
      choose = 2
      """;

  @TempDir static Path dir;

  @BeforeAll
  static void writeCards() throws IOException {
    SampleCards.writeTo(dir);
  }

  @Test
  void explanationsFollowTheirCandidatesAndMayChangeAfterTheSigning() throws IOException {
    Definition signed = read(FILE);
    String explained =
        FILE.replace(
                "members =", "contact = \"Jo, 0123\"\nlink = \"https://a.example/é\"\nmembers =")
            .replace("choose = 2", "choose = 2\ndescription = \"Two\\nseats\"")
            .replace(
                "\"Bo\"",
                "{ text = \"Bo\", description = { en = \"Baker\", fr = \"Boulanger\" } }");
    Path file = Files.writeString(dir.resolve("explained.toml"), explained);
    Explanation none = Explanation.NONE;
    assertEquals(
        new Explanations(
            "fr",
            new Explanation("", "https://a.example/é", null),
            "Jo, 0123",
            List.of(none, new Explanation("Two\nseats", "", null)),
            List.of(List.of(), List.of(none, new Explanation("Boulanger", "", null), none)),
            null),
        ElectionFile.explanations(file, signed).get(1));
    Files.writeString(
        file, explained.replace("\"Ada\", ", "").replace("Rouvrir\" }", "Rouvrir\" }, \"Ada\""));
    var refusal =
        assertThrows(IllegalArgumentException.class, () -> ElectionFile.explanations(file, signed));
    assertTrue(refusal.getMessage().contains("are not this election's"), refusal.getMessage());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "text = 'Bo', link = 'javascript:alert(1)' | item 2: link must be a web address",
        "text = 'Bo', link = 'www.example.org' | item 2: link must be a web address",
        "text = 'Bo', link = 'https://bank.example@evil.example/' | link must be a web address",
        "text = 'Bo', description = { en = 'Baker' } | description must have a text in each of",
        "text = 'Bo', descripton = 'Baker' | descripton is not a setting here",
        "description = 'Baker' | question 2: options, item 2: text is missing",
        "text = 'Bo', description = 'LONG' | description may have 5,000 characters at most"
      })
  void aBadExplanationIsNamedBeforeAnyoneSigns(String option, String complaint) {
    String file = FILE.replace("\"Bo\"", "{" + option.replace("LONG", "x".repeat(5001)) + "}");
    var refusal = assertThrows(IllegalArgumentException.class, () -> read(file));
    assertTrue(refusal.getMessage().contains(complaint), refusal.getMessage());
  }

  @Test
  void paperTheDeviceCheckAndPresentationAreSignedAndSummedUp() throws IOException {
    String file =
        FILE.replace("members =", "paper = true\ndevice_check = 'https://check.example'\nmembers =")
            + "random_order = true\n[[question]]\ntext = { en = 'Chair', fr = 'Qui préside ?' }\noptions = ['Lou']\n";
    Definition definition =
        Definition.decode(
            ElectionFile.sketch(Files.writeString(dir.resolve("more.toml"), file)).encode());
    String summary = DefinitionSummary.of(definition, Instant.EPOCH);
    for (String part :
        List.of(
            "Fewer than 10 paper ballots",
            "at https://check.example/",
            "shown in random order",
            "3. Chair: Lou",
            "3. Qui préside ? Lou",
            "an unopposed candidate")) {
      assertTrue(summary.contains(part), summary);
    }
    assertTrue(read(FILE).paperVoting().isEmpty() && read(FILE).deviceChecker().isEmpty());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "device_check = true | device_check must be the https address",
        "device_check = 'http://check.example/' | device_check must be the https address",
        "device_check = 'https://a.example@b.example/' | device_check must be the https address",
        "paper = true; registrars = 2 | paper cannot go with two registrars",
        "paper_officer_card = 'a1' | needs paper = true",
        "colour = 'red' | colour must be # and six",
        "logo = 'absent.png' | cannot be read",
        "logo = 'a1' | save it as PNG, JPEG or WebP",
        "logo = 'large.jpg' | 300 kB at most"
      })
  void aBadWayToVoteOrPictureIsNamed(String settings, String complaint) throws IOException {
    Files.write(
        dir.resolve("large.jpg"), Arrays.copyOf(HexFormat.of().parseHex("ffd8ff"), 300_001));
    Path file =
        Files.writeString(dir.resolve("bad.toml"), settings.replace(';', '\n') + "\n" + FILE);
    var refusal =
        assertThrows(
            IllegalArgumentException.class,
            () -> PagePreview.write(file, List.of(), dir.resolve("bad.html")));
    assertTrue(refusal.getMessage().contains(complaint), refusal.getMessage());
  }

  @Test
  void anElectionInFrenchAloneGetsFrenchAnswers() throws IOException {
    String french =
        FILE.substring(0, FILE.indexOf("[[question]]"))
                .replaceFirst(
                    "languages = .*\ntitle = .*", "languages = ['fr']\ntitle = 'Assemblée'")
            + "questions = ['Fusionner ?']";
    Path page = dir.resolve("page.html");
    PagePreview.write(Files.writeString(dir.resolve("french.toml"), french), List.of(), page);
    String html = Files.readString(page);
    assertTrue(html.contains("data-languages=\"fr\""));
    assertTrue(html.contains("questions.yes&quot;:&quot;Oui"));
  }

  @Test
  void theSignersSeeEveryRuleAndEveryTranslation() throws IOException {
    Definition definition = Definition.decode(read(FILE).encode());
    assertEquals(
        List.of(
            QuestionRule.yesOrNo(true, Majority.atLeast(2, 3)),
            QuestionRule.among(
                List.of("Ada", "Bo", "Reopen nominations"), 2, Majority.MORE_THAN_HALF)),
        definition.rules());
    assertEquals(2, definition.answersPerLane());
    String summary = DefinitionSummary.of(definition, Instant.EPOCH);
    for (String part :
        List.of(
            "Quorum    402 ballots",
            "yes, no or abstain; needs at least 2/3 of those who do not abstain",
            "choose up to 2; a winner needs more than half",
            "Questions in fr: Assemblée",
            "2. Administrateurs",
            "2) Bo\n       3) Rouvrir")) {
      assertTrue(summary.contains(part), summary);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "60%, at least 3/5",
    "66.67 %, at least 6667/10000",
    "More than 2/3, more than 2/3",
    "1/2, at least 1/2",
    "more than 50%, more than half"
  })
  void aMajorityIsExactlyWhatWasWritten(String written, String read) throws IOException {
    assertEquals(read, read(FILE.replace("2/3", written)).rules().getFirst().majority().toString());
  }

  @ParameterizedTest
  @CsvSource({
    "fr, fr",
    "FR_ca, fr",
    "French, fr",
    "francais, fr",
    "English, en",
    "de, none",
    "'', none"
  })
  void aMemberListNamesALanguageAsPeopleDo(String cell, String tag) throws IOException {
    assertEquals(
        tag, Wording.find(read(FILE).wordings(), cell).map(Wording::language).orElse("none"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "2/3" | "3/2" | question 1: majority must be a share
          "2/3" | "1/0" | question 1: majority must be a share
          "2/3" | 0.66 | question 1: majority must be a share
          "2/3" | "plurality" | only among options
          abstain = true | choose = 2 | question 1: choose needs options
          abstain = true | abstention = true | question 1: abstention is not a setting
          choose = 2 | choose = 4 | question 2: choose must be from 1 to 3
          choose = 2 | abstain = false | may choose none
          "Bo" | "Ada" | two options of one question are the same
          "1/10" | 4012 | quorum must be a number of ballots from 1 to 4011
          quorum = "1/10" | questions = ["x"] | Give one or the other
          fr = "Rouvrir" | de = "x" | question 2: options, item 3: text must have a text in each
          { en = "Merge?", fr = "Fusionner ?" } | "Merge?" | question 1 needs its text in each language
          languages = ["en", "fr"] | threshold = 2 | Name them first
          """)
  void aMistakeIsNamed(String right, String wrong, String cause) {
    String message =
        assertThrows(IllegalArgumentException.class, () -> read(FILE.replace(right, wrong)))
            .getMessage();
    assertTrue(message.contains(cause), message);
  }

  @Test
  void textsTooLongForTheManifestAreRefusedBeforeAnyoneSigns() throws IOException {
    String question =
        "[[question]]\ntext = { en = \"%1$s\", fr = \"%1$s\" }\n".formatted("x".repeat(4000));
    assertEquals(9, read(FILE + question.repeat(7)).questions().size());
    String message =
        assertThrows(IllegalArgumentException.class, () -> read(FILE + question.repeat(9)))
            .getMessage();
    assertTrue(message.contains("shorten the questions"), message);
  }

  @Test
  void theSignersSeeEverySectionAndWeight() {
    Definition regions =
        Rehearsal.create(Rehearsal.standard(Federation.LAYOUT, Federation.REGIONS), new Random(1))
            .manifest()
            .definition();
    String summary = DefinitionSummary.of(regions, Instant.EPOCH);
    for (String part :
        List.of(
            "1. North, on questions 1-2, 3\n      weight 1: 4 members, 1 spare codes\n      weight 5: 3",
            "2. South, on questions 1-2, 4",
            "The quorum is a weight of 15.")) {
      assertTrue(summary.contains(part), summary);
    }
  }

  @Test
  void spareCodesThatWidenTheCountsNarrowTheLanes() throws IOException {
    String more = "[[question]]\ntext = { en = \"q\", fr = \"q\" }\n".repeat(16);
    // The members alone fit in 10 bits, which would give 3 answers a lane.
    assertEquals(2, read(FILE.replace("4011", "1010") + more).answersPerLane());
  }

  @Test
  void aLinkCarriesHerLanguageIfTheElectionHasIt() throws IOException {
    Links links = new Links(URI.create("https://vote.example/"), read(FILE).wordings());
    assertEquals("https://vote.example/?lang=fr#CODE", links.to("CODE", "Français"));
    assertEquals("https://vote.example/#CODE", links.to("CODE", "Welsh"));
  }

  private static Definition read(String text) throws IOException {
    return ElectionFile.read(Files.writeString(dir.resolve("election.toml"), text));
  }
}
