package org.quorate.registrar;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.registrar.OpenRoll.assertRefused;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.memberlist.Spellings;
import org.quorate.memberlist.TypedWords;
import org.quorate.registrar.changes.Amender;
import org.quorate.registrar.search.NameForms;

/** However her name is typed, she is one person. */
class SpellingsTest {
  @Test
  void aLigatureHidesNoTwin(@TempDir Path dir) throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 6, 1);
    roll.correct(MemberRow.named("M1", "Léa Lebœuf", ""));
    MemberRow again =
        MemberRow.named("N1", "Lea LEBOEUF", "m1@example.org").with(Map.of("Branch", "North"));
    assertRefused("the member \"M1\"", () -> roll.amend(Amender.Action.ADD, again));
  }

  private static final List<String> MARKS =
      List.of(
          "'", "’", "‘", "´", "`", "′", "ʼ", "ʻ", "ʿ", "＇", "-", "–", " ", "' ", "\u00ad", "\u200b",
          "");

  private static MemberRow newcomer(String name, String email, String street, String town) {
    return MemberRow.named("N1", name, email)
        .with(Map.of("Branch", "North", "Street", street, "Town", town));
  }

  /** B2044. */
  @Test
  void anyMarkInHerNameFindsHerAndRefusesASecondCode(@TempDir Path dir) throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 6, 1);
    RegisterSession desk = roll.desk(1);
    Amender add = new Amender(desk, Amender.Action.ADD, Amender.Permit.NONE, null);
    for (String stored : MARKS) {
      roll.correct(MemberRow.named("M1", "Sean O" + stored + "Dale", ""));
      for (String typed : MARKS) {
        String name = "O" + typed + "DALE, Sean";
        String pair = "\"" + stored + "\" typed as \"" + typed + "\"";
        assertTrue(desk.lookUp(name).getFirst().startsWith("\"M1\""), pair);
        assertRefused(
            "has the name of the member \"M1\"",
            () -> add.run(List.of(newcomer(name, "new@example.org", "", "")), _ -> {}));
      }
    }
    assertEquals(0, roll.board.amendments());
  }

  /** B2052. Each pair is tried both ways round. */
  @ParameterizedTest
  @CsvSource({
    "Jörg Müller, Joerg Mueller",
    "Jörg Mueller, MÜLLER Joerg",
    "Jorg Muller, Joerg Mueller",
    "Käthe Bräuer, Kaethe Braeuer",
    "Åse Kjærgård, Aase Kjaergaard",
    "Søren Møller-Sørensen, Soeren Moellersoerensen",
    "Uta Größmüller, Uta Groessmueller",
    "Saʿid Maʿruf, Said Maruf",
    "Sean O´Dale D´Arcy, Sean ODale DArcy",
    "ʿAli O´Dale, Ali ODale",
    "Ana ʿAlaʿi, Ana Alai",
    "Ana Ma´a´fu, Ana Maafu",
    "Søren van der Berg, Soren Vanderberg",
    "Soren Vander Berg, Soren van Derberg",
    "Mary‑Jane Smith–Hall, Maryjane Smithhall"
  })
  void anotherSpellingAtAnotherAddressGetsNoSecondCode(String one, String other, @TempDir Path dir)
      throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 6, 1);
    assertIsDoubted(roll, one, other, "has the name of");
    assertIsDoubted(roll, other, one, "has the name of");
    assertTrue(roll.desk(1).lookUp(one).getFirst().startsWith("\"M1\""));
  }

  /** B2053. */
  @Test
  void norDoesOneWithATitleAWordMoreOrASlip(@TempDir Path dir) throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 6, 1);
    String pairs =
        """
        Eva Smit, Dr Eva Smit
        Mrs Eva Smit, Dr. Eva Smit
        Eva Smit, SMIT Eva Maria
        Eva Smit, Prof. Dr. Eva Maria Louise Smit
        Eva M. Smit, Eva Maria Smit
        Eva Vanderwal, Eva Maria van der Wal
        Jörg Müller, Hans Joerg Mueller
        Sean O´Dale, Mr Sean ODale
        Eva Smit, Eva Smitt
        John Smith, Jhon Smith
        John Smith, Smyth John
        Mr John A Smith, John Smth
        Ирина Петрова, Ирина Питрова
        Νίκος Παππάς, Νίκος Παπάς
        """;
    for (String[] pair : pairs.lines().map(line -> line.split(", ")).toList()) {
      assertIsDoubted(roll, pair[0], pair[1], "has nearly the name of");
      assertIsDoubted(roll, pair[1], pair[0], "has nearly the name of");
    }
  }

  /** B2053. */
  @Test
  void norDoesOneWithThreeChangesInAWord(@TempDir Path dir) throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 6, 1);
    assertIsDoubted(roll, "Eva van der Wal-Smit", "Eva Vanderwalsmit", "has the name of");
    assertIsDoubted(roll, "Ana ʿAlaʼi", "Ana Alai", "has the name of");
  }

  @Test
  void likeNamesOfOneListAreADoubtToo(@TempDir Path dir) throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 6, 1);
    Amender add = new Amender(roll.desk(1), Amender.Action.ADD, Amender.Permit.NONE, null);
    List<MemberRow> list =
        List.of(
            newcomer("Eva Smit", "eva@example.org", "", ""),
            newcomer("Eva Smitt", "smit@example.org", "", "").withId("N2"));
    assertRefused("has nearly the name of the member \"N1\"", () -> add.run(list, _ -> {}));
  }

  @ParameterizedTest
  @CsvSource({
    "Mark Smith, Mary Smith",
    "John Smith, Jane Smith",
    "John Alan Smith, John Peter Smith",
    "Mr Smith, John Smith",
    "Eva van der Wal, Eva van der Berg",
    "Member 12345, Member 12346",
    "김민수, 김민주"
  })
  void anotherPersonsNameIsNoDoubt(String one, String other) {
    assertFalse(new NameForms(one).isLike(other));
    assertFalse(new NameForms(other).isLike(one));
  }

  @Test
  void likeNamesAlwaysMeetInTheIndex() {
    Random random = new Random(1);
    List<String> words =
        List.of("Dr", "A", "Anna", "Ana", "Nana", "Bert", "Bret", "Brett", "Annabert", "O´Bert");
    int like = 0;
    for (int pair = 0; pair < 3000; pair++) {
      List<String> names = new ArrayList<>();
      while (names.size() < 2) {
        names.add(
            random
                .ints(1 + random.nextInt(4), 0, words.size())
                .mapToObj(words::get)
                .collect(Collectors.joining(" ")));
      }
      NameForms one = new NameForms(names.getFirst());
      NameForms other = new NameForms(names.getLast());
      assertEquals(one.isLike(names.getLast()), other.isLike(names.getFirst()), names.toString());
      if (one.isLike(names.getLast())) {
        like++;
        assertFalse(Collections.disjoint(one.sought(), other.terms()), names.toString());
      }
    }
    assertTrue(like > 100, like + " pairs were alike");
  }

  @Test
  void aNamesTermsAreAsTheIndexHasThem() {
    assertEquals(
        Set.of("dimmrstv", "immstv", "imstv", "shorter imstv", "shorter mv", "shorter immst"),
        new NameForms("Dr Eva M. Smit").terms());
  }

  private static void assertIsDoubted(OpenRoll roll, String stored, String typed, String doubt)
      throws IOException {
    roll.correct(MemberRow.named("M1", stored, ""));
    Amender add = new Amender(roll.desk(1), Amender.Action.ADD, Amender.Permit.NONE, null);
    assertRefused(
        doubt + " the member \"M1\"",
        () -> add.run(List.of(newcomer(typed, "new@example.org", "", "")), _ -> {}));
  }

  @Test
  void anAddressThatIsAMembersIsADoubtUnderAnyName(@TempDir Path dir) throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 6, 1);
    for (MemberRow again :
        List.of(
            newcomer("Jo Other", "M2@Example.org", "", ""),
            newcomer("Jo Other", "Jo <m2@example.org\u200b>", "", ""),
            newcomer("", "m2@example.org", "", ""),
            newcomer("Jo Other", "", "2, PEAR LANE", "leeds"))) {
      assertRefused(
          "has the address of the member \"M2\"", () -> roll.amend(Amender.Action.ADD, again));
      try (SharedRegister desk = new SharedRegister(roll.desk(1))) {
        assertRefused(
            "LIKE_A_MEMBER", () -> desk.propose(DeskProposal.addition("carl", again, List.of())));
      }
    }
    MemberRow elsewhere = newcomer("Jo Other", "jo@example.org", "2 Pear Lane", "York");
    assertEquals(1, roll.amend(Amender.Action.ADD, elsewhere).done().size());
  }

  private static DeskProposal correction(MemberRow seen, String email, String... unlike) {
    return new DeskProposal(
        "carl", DeskProposal.Kind.CORRECTION, seen, seen.withEmail(email), List.of(unlike));
  }

  /** B2055. */
  @Test
  void aCorrectionToAnotherMembersAddressIsADoubtToo(@TempDir Path dir) throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 6, 1);
    MemberRow first = roll.member("M1");
    MemberRow third = roll.member("M3");
    try (SharedRegister desk = new SharedRegister(roll.desk(1))) {
      assertRefused("LIKE_A_MEMBER", () -> desk.propose(correction(first, "M2@example.org")));
      desk.propose(correction(first, "M2@example.org", "M2"));
      desk.correct(desk.proposals().getFirst(), first);
      assertEquals("M2@example.org", roll.member("M1").email());

      // The address is only asked for, and then it is taken while the request waits.
      DeskProposal waiting = correction(third, "new@example.org");
      desk.propose(waiting);
      assertRefused(
          "LIKE_A_MEMBER", () -> desk.propose(correction(roll.member("M4"), "new@example.org")));
      roll.correct(MemberRow.named("M4", "", "new@example.org"));
      assertRefused("LIKE_A_MEMBER", () -> desk.correct(waiting, third));
    }
    roll.correct(MemberRow.named("M5", "", "new@example.org"));
    OpenRoll.assertHolds("shares an e-mail address with the member \"M4\"", roll.notes.toString());
  }

  @Test
  void anAnagramIsAnotherName() {
    assertTrue(Spellings.areOneName("Anne-Marie Mc Donald", "MCDONALD Annemarie"));
    assertFalse(Spellings.areOneName("Amy Lee", "May Lee"));
    assertFalse(Spellings.areOneName("Member 12", "Member 21"));
  }

  @Test
  void anAddressCheckIsAsReleasedFilesHaveIt() {
    assertEquals(
        "1 rue du bœuf", new Details(List.of("Street"), List.of("1 Rue du Bœuf")).postalWords());
  }

  /**
   * If a newer library fails this, registers need a new format, so that their indexes are built
   * again.
   */
  @Test
  void lettersFoldAsTheIndexHasThem() {
    String all =
        IntStream.concat(IntStream.range(0, 0x530), IntStream.range(0x1e00, 0x2000))
            .mapToObj(c -> TypedWords.of(Character.toString(c)).toString())
            .collect(Collectors.joining());
    assertEquals(-127575239, all.hashCode());
  }

  @Test
  void aLetterThatWasLostOnTheWayIsNeverStored(@TempDir Path dir) throws IOException {
    String lost = "Zo\uFFFD";
    OpenRoll roll = new OpenRoll(dir, 1, 6, 1);
    assertRefused("encoding", () -> MemberRow.named("N1", lost, ""));
    assertRefused("encoding", () -> OpenRoll.id("M1").with(Map.of("Street", lost)));
    assertRefused("encoding", () -> roll.amend(Amender.Action.ADD, OpenRoll.id(lost)));
    try (SharedRegister desk = new SharedRegister(roll.desk(1))) {
      MemberRow seen = roll.member("M1");
      assertRefused(
          "encoding",
          () ->
              desk.propose(
                  DeskProposal.change(
                      "carl", DeskProposal.Kind.CORRECTION, seen, seen.withEmail(lost))));
    }
  }
}
