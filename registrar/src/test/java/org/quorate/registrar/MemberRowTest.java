package org.quorate.registrar;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.registrar.OpenRoll.assertHolds;
import static org.quorate.registrar.OpenRoll.assertRefused;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.election.Progress;
import org.quorate.memberlist.Banding;
import org.quorate.memberlist.MemberList;
import org.quorate.memberlist.SteadyList;
import org.quorate.registrar.changes.Amender;
import org.quorate.registrar.store.Register;

class MemberRowTest {
  private static final MemberRow M1 = OpenRoll.id("M1");

  @TempDir Path dir;

  @Test
  void aCodeIsErasedOnceItIsMailed() throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 6, 2);
    try (SharedRegister desk = new SharedRegister(roll.desk(1))) {
      Amender.NewCode code = desk.replace(roll.member("M1"));
      desk.mailed(code);
      try (Register register = roll.desk(1).open()) {
        assertFalse(register.isUnsent(code.holder().index()), "still in the file");
      }
    }
  }

  @Test
  void aNamesakeWithOtherDetailsIsQueried() throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 6, 2);
    MemberRow again =
        MemberRow.named("N1", "Member 1", "home@example.net").with(Map.of("Branch", "North"));
    assertRefused("M1", () -> roll.amend(Amender.Action.ADD, again));
  }

  @Test
  void aNewAddressKeepsTheStateThatIsHerSection() throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 6, 2, "State");
    roll.correct(M1.with(Map.of("Street", "2 Oak St", "Town", "Dayton")));
    assertEquals(List.of("2 Oak St", "Dayton", "North"), roll.member("M1").details().cells());
  }

  @Test
  void aCorrectedLastNameIsHerName() {
    MemberRow seen =
        MemberRow.named("M1", "Ada Dale", "")
            .with(Map.of("First name", "Ada", "Last name", "Dale"));
    MemberRow wanted = seen.with(Map.of("First name", "Ada", "Last name", "Hill"));
    var asked = DeskProposal.change("carl", DeskProposal.Kind.CORRECTION, seen, wanted);
    assertEquals("Ada Hill", asked.requireAppliedTo(seen).name());
  }

  @Test
  void anotherPersonPassesOnlyTheDoubtsThatWereShown() throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 6, 3);
    Amender vouching = roll.amender(1, Amender.Action.ADD, Amender.Permit.ANOTHER_PERSON);
    MemberRow daughter = MemberRow.named("77", "Member 1", "").with(Map.of("Branch", "North"));
    MemberRow twice = daughter.withId("N2");
    assertRefused("M1", () -> vouching.run(List.of(daughter), roll.handed::addAll));
    assertRefused("M1", () -> roll.amend(Amender.Action.ADD, twice));
    vouching.run(List.of(daughter), roll.handed::addAll);
    assertRefused("77", () -> vouching.run(List.of(twice), roll.handed::addAll));
    assertEquals(1, roll.board.amendments());
  }

  @Test
  void aBallotOfAnIdsFormerHolderIsNotTheNewcomers() throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 6, 2);
    int first = roll.member("M1").index();
    roll.amend(Amender.Action.REVOKE, M1);
    roll.amend(
        Amender.Action.ADD, MemberRow.named("M1", "Nia New", "").with(Map.of("Branch", "North")));
    roll.board.loseAmendments();
    roll.board.vote(first);
    assertHolds("has a code that the board has lost", roll.desk(1).lookUp("M1"));
  }

  @Test
  void aRefusedMoveLeavesHerWholeNewAddressAndHerSection() throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 6, 2, "State");
    Banding banding = Banding.of(roll.manifest.definition());
    roll.board.posts = MemoryBoard.Posts.OVER_LIMIT;
    MemberRow moved = M1.with(Map.of("Street", "2 Oak St", "Town", "Dayton", "State", "South"));
    Amender mover = roll.amender(1, Amender.Action.REPLACE, Amender.Permit.MOVE);
    MemberRow before = roll.member("M1");
    mover.run(List.of(M1.with(Map.of("State", "South"))), _ -> {});
    assertEquals(before, roll.member("M1"));
    assertHolds("keeps her code", mover.run(List.of(moved), _ -> {}).refusals());
    assertEquals(List.of("2 Oak St", "Dayton", "South"), roll.member("M1").details().cells());

    roll.board.posts = MemoryBoard.Posts.TAKEN;
    roll.correct(M1.with(Map.of("Street", "3 Oak St")));
    roll.amend(Amender.Action.REPLACE, M1);
    MemberRow sentTo = roll.handed.getLast().holder();
    assertEquals(List.of("3 Oak St", "Dayton", "South"), sentTo.details().cells());
    assertEquals(0, banding.sectionAt(sentTo.index()));
    assertRefused("To move her", () -> roll.correct(moved.withId("M2")));
    mover.run(List.of(moved), _ -> {});
    assertEquals(1, banding.sectionAt(roll.member("M1").index()));
  }

  @Test
  void aMoveThatNamesNoSectionRepeatsNoRefusedOne() throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 6, 2, "State");
    Amender mover = roll.amender(1, Amender.Action.REPLACE, Amender.Permit.MOVE);
    roll.board.posts = MemoryBoard.Posts.OVER_LIMIT;
    mover.run(
        List.of(M1.with(Map.of("Street", "2 Oak St", "Town", "Dayton", "State", "South"))),
        _ -> {});
    roll.board.posts = MemoryBoard.Posts.TAKEN;
    mover.run(List.of(M1), _ -> {});
    int section = Banding.of(roll.manifest.definition()).sectionAt(roll.member("M1").index());
    assertEquals(0, section, "the refused move was repeated");
  }

  @Test
  void aGarbledHeadingOfTheRollStopsNothing() throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 6, 2, "R\uFFFDgion");
    try (SharedRegister desk = new SharedRegister(roll.desk(1))) {
      assertTrue(roll.board.canVote(desk.replace(roll.member("M1")).holder().index()));
    }
  }

  @Test
  void aMoveThatWasCutShortCannotBeDeclinedAndIsFinishedAloud() throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 6, 2);
    try (SharedRegister desk = new SharedRegister(roll.desk(1))) {
      MemberRow seen = roll.member("M1");
      var move =
          DeskProposal.change(
              "carl",
              DeskProposal.Kind.MOVE,
              seen,
              M1.with(Map.of("Branch", "South")).over(seen, desk.banding));
      desk.propose(move);
      roll.board.posts = MemoryBoard.Posts.LOST;
      assertRefused("did not answer", () -> desk.move(move));
      assertRefused("cut short", () -> desk.decline(move));
    }
    roll.board.posts = MemoryBoard.Posts.TAKEN;
    roll.amend(Amender.Action.REPLACE, M1);
    assertHolds("finishes an earlier move", roll.notes);
  }

  @Test
  void aFileOfCodesThatBecomesUnreadableIsCalledChanged() throws IOException {
    Path file = Files.writeString(dir.resolve("list.csv"), "member_id,name\n1,\"Al\"\n");
    SteadyList list = new SteadyList(MemberList.of(file));
    list.forEach("", Progress.NONE, _ -> {});
    Files.writeString(file, "member_id,name\n1,\"A");
    assertRefused("has changed", () -> list.forEach("", Progress.NONE, _ -> {}));
  }

  /** B1633, by the command and at the desk. */
  @Test
  void aNewWeightRepeatsNoRefusedMove() throws IOException {
    OpenRoll roll = OpenRoll.weighted(dir);
    Amender mover = roll.amender(1, Amender.Action.REPLACE, Amender.Permit.MOVE);
    MemberRow m2 = OpenRoll.id("M2");
    Map<String, String> south = Map.of("Street", "2 Oak St", "Town", "Dayton", "State", "South");
    roll.board.posts = MemoryBoard.Posts.OVER_LIMIT;
    mover.run(List.of(M1.with(south), m2.with(south)), _ -> {});
    roll.board.posts = MemoryBoard.Posts.TAKEN;

    mover.run(List.of(M1.with(Map.of("Votes", "2"))), _ -> {});
    try (SharedRegister desk = new SharedRegister(roll.desk(1))) {
      MemberRow seen = roll.member("M2");
      MemberRow wanted = m2.with(Map.of("Votes", "2")).over(seen, desk.banding);
      assertTrue(wanted.needsMoveFrom(seen, desk.banding));
      var move = DeskProposal.change("carl", DeskProposal.Kind.MOVE, seen, wanted);
      desk.propose(move);
      var _ = desk.move(move);
      for (MemberRow now : List.of(roll.member("M1"), roll.member("M2"))) {
        assertEquals(List.of("2 Oak St", "Dayton", "South", "2"), now.details().cells());
        assertEquals(
            "the section \"North\" with weight 2",
            desk.banding.describe(desk.banding.bandAt(now.index())));
      }
    }
  }
}
