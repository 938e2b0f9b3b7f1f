package org.quorate.registrar;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.registrar.OpenRoll.assertRefused;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.base.testing.KnownBug;
import org.quorate.memberlist.Spellings;
import org.quorate.memberlist.TypedWords;
import org.quorate.registrar.changes.Amender;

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
    assertIsDoubted(roll, one, other);
    assertIsDoubted(roll, other, one);
    assertTrue(roll.desk(1).lookUp(one).getFirst().startsWith("\"M1\""));
  }

  @Test
  @KnownBug(id = "B2053", failsWith = "nothing was thrown")
  void norDoesOneWithThreeChangesInAWord(@TempDir Path dir) throws IOException {
    assertIsDoubted(new OpenRoll(dir, 1, 6, 1), "Eva van der Wal-Smit", "Eva Vanderwalsmit");
  }

  private static void assertIsDoubted(OpenRoll roll, String stored, String typed)
      throws IOException {
    roll.correct(MemberRow.named("M1", stored, ""));
    Amender add = new Amender(roll.desk(1), Amender.Action.ADD, Amender.Permit.NONE, null);
    assertRefused(
        "has the name of the member \"M1\"",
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
