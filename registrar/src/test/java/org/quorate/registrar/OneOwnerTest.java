package org.quorate.registrar;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.registrar.OpenRoll.assertHolds;
import static org.quorate.registrar.OpenRoll.assertRefused;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.quorate.base.SecretDraft;
import org.quorate.memberlist.Banding;
import org.quorate.protocol.entries.Amendment;
import org.quorate.registrar.changes.Amender;
import org.quorate.registrar.changes.Corrector;

/** A member's row owns her details, and no pending change or waiting request overwrites it. */
class OneOwnerTest {
  private static final MemberRow M1 = OpenRoll.id("M1");
  private static final MemberRow MOVED = MemberRow.named("M1", "", "new@example.net");
  private static final MemberRow NIA =
      MemberRow.named("N1", "Nia New", "nia@example.net").with(Map.of("Branch", "North"));

  @TempDir Path dir;
  private OpenRoll roll;

  @BeforeEach
  void open() throws IOException {
    roll = new OpenRoll(dir, 1, 6, 4);
  }

  private void interrupt(MemoryBoard.Posts how, Executable command) {
    roll.board.posts = how;
    assertRefused("did not answer", command);
    roll.board.posts = MemoryBoard.Posts.TAKEN;
  }

  /** Each is the last thing that a killed program wrote or sent. */
  enum Step {
    PROMISED,
    POSTED,
    HELD,
    HANDING
  }

  private void killAfter(Step step, Amender.Action action, MemberRow member) throws IOException {
    Amender amender = roll.amender(1, action, Amender.Permit.NONE);
    Amender.Delivery dying =
        new Amender.Delivery() {
          @Override
          public void deliver(List<Amender.NewCode> codes) throws IOException {
            throw new IOException("killed");
          }

          @Override
          public void deliver(List<Amender.NewCode> codes, SecretDraft.Step leaving)
              throws IOException {
            if (step == Step.HANDING) {
              leaving.run();
            }
            deliver(codes);
          }
        };
    Executable command = () -> amender.run(List.of(member), dying);
    switch (step) {
      case PROMISED -> interrupt(MemoryBoard.Posts.LOST, command);
      case POSTED -> interrupt(MemoryBoard.Posts.TAKEN_UNANSWERED, command);
      case HELD, HANDING -> assertRefused("killed", command);
    }
  }

  private DeskProposal ask(SharedRegister desk, MemberRow typed) throws IOException {
    MemberRow seen = desk.find(typed.id()).orElseThrow();
    var asked =
        DeskProposal.change(
            "carl",
            DeskProposal.Kind.CORRECTION,
            seen,
            typed.over(seen, Banding.of(roll.manifest.definition())));
    desk.propose(asked);
    return asked;
  }

  private static void approve(SharedRegister desk, DeskProposal asked) throws IOException {
    desk.correct(asked, desk.find(asked.member().id()).orElseThrow());
  }

  @ParameterizedTest
  @EnumSource
  void aCorrectionAfterAKillAtEachStepHoldsAndGetsTheCode(Step step) throws IOException {
    killAfter(step, Amender.Action.REPLACE, M1);
    try (SharedRegister desk = new SharedRegister(roll.desk(1))) {
      approve(desk, ask(desk, MOVED));
      MemberRow her = desk.find("M1").orElseThrow();
      assertEquals(MOVED.email(), her.email());
      desk.refresh();
      MemberRow sentTo = desk.replace(desk.find("M1").orElseThrow()).holder();
      assertEquals(MOVED.email(), sentTo.email());
      assertTrue(roll.board.canVote(sentTo.index()));
      assertEquals(sentTo, roll.member("M1"));
    }
  }

  @Test
  void aCorrectionBesideARequestToTheSecondRegistrarReachesTheMailerAndOutlastsIt()
      throws IOException {
    roll = new OpenRoll(Files.createDirectory(dir.resolve("two")), 2, 6, 4);
    roll.amend(Amender.Action.REPLACE, M1);
    roll.correct(MOVED);
    new Corrector(roll.desk(1), roll.codes(1)).catchUp();
    assertHolds(MOVED.email(), Files.readString(roll.codes(1)));
    roll.board.vote(roll.member("M1").index());
    assertHolds(MOVED.email(), roll.desk(1).lookUp("M1"));
  }

  @Test
  void anApprovalChangesOnlyWhatWasAskedAndOnlyFromWhatWasSeen() throws IOException {
    try (SharedRegister desk = new SharedRegister(roll.desk(1))) {
      DeskProposal name = ask(desk, MemberRow.named("M1", "Married Name", ""));
      DeskProposal email = ask(desk, MemberRow.named("M2", "", "first@example.net"));
      DeskProposal town = ask(desk, OpenRoll.id("M3").with(Map.of("Town", "York")));
      roll.correct(MOVED);
      roll.correct(MOVED.withId("M2"));
      roll.correct(OpenRoll.id("M3").with(Map.of("Street", "9 Elm Road")));
      approve(desk, name);
      assertHolds("\"Married Name\", \"new@example.net\"", roll.member("M1").describe());
      assertRefused("OUTDATED", () -> approve(desk, email));
      assertRefused("OUTDATED", () -> approve(desk, town));
    }
  }

  @Test
  void aRequestAboutOnePersonDoesNotCorrectTheNextHolderOfHerId() throws IOException {
    try (SharedRegister desk = new SharedRegister(roll.desk(1))) {
      ask(desk, MOVED);
      roll.amend(Amender.Action.REVOKE, M1);
      roll.amend(Amender.Action.ADD, NIA.withId("M1").withEmail("m1@example.org"));
      desk.refresh();
      assertRefused("OUTDATED", () -> approve(desk, desk.proposals().getFirst()));
    }
  }

  private Amender.Report moveToNewId(int registrar) throws IOException {
    return roll.amender(registrar, Amender.Action.REPLACE, Amender.Permit.MOVE)
        .rename("M1", OpenRoll.id("S1").with(Map.of("Branch", "South")), roll.handed::addAll);
  }

  @Test
  void aNewIdThatTheBoardRefusesLeavesNothingBehind() throws IOException {
    roll.correct(MOVED);
    MemberRow before = roll.member("M1");
    roll.board.posts = MemoryBoard.Posts.OVER_LIMIT;
    assertHolds("keeps her code", moveToNewId(1).refusals());
    assertEquals(before, roll.member("M1"));
    assertEquals(Optional.empty(), roll.find("S1"));
    new Corrector(roll.desk(1), roll.codes(1)).catchUp();
    assertHolds(MOVED.email(), Files.readString(roll.codes(1)));
  }

  @Test
  void aNewIdIsReservedUntilBothRegistrarsHaveSigned() throws IOException {
    roll = new OpenRoll(Files.createDirectory(dir.resolve("two")), 2, 6, 4);
    moveToNewId(1);
    roll.correct(MOVED);
    assertEquals("North", roll.member("M1").details().get("Branch"));
    assertRefused("interrupted", () -> roll.amend(Amender.Action.ADD, NIA.withId("S1")));
    roll.amend(Amender.Action.REPLACE, M1);
    assertHolds("is withdrawn", roll.notes);
    moveToNewId(1);
    moveToNewId(2);
    moveToNewId(1);
    MemberRow her = roll.member("S1");
    assertEquals(her, roll.handed.getLast().holder());
    assertEquals(
        List.of(MOVED.email(), "South"), List.of(her.email(), her.details().get("Branch")));
    assertFalse(roll.member("M1").hasCode());
    assertEquals(1, roll.board.amendments());
  }

  @ParameterizedTest
  @EnumSource
  void addGivesNobodysPlaceToANewcomerAfterAKill(Step step) throws IOException {
    killAfter(step, Amender.Action.REPLACE, M1);
    killAfter(step, Amender.Action.ADD, NIA);
    for (String id : List.of("M1", "N1")) {
      assertThrows(
          IllegalArgumentException.class,
          () -> roll.amend(Amender.Action.ADD, MemberRow.named(id, "Vic", "vic@example.net")));
    }
    roll.amend(Amender.Action.ADD, NIA);
    assertEquals(
        List.of("Member 1", "Nia New"),
        List.of(roll.member("M1").name(), roll.member("N1").name()));
  }

  @Test
  void waitingNamesAMemberWhoseNewCodeWasLoggedAndNeverSent() throws IOException {
    killAfter(Step.POSTED, Amender.Action.REPLACE, M1);
    roll.desk(1).printWaiting(OutputStream.nullOutputStream());
    assertHolds("m1@example.org", roll.notes);
    assertHolds("never handed out", roll.notes);
  }

  @Test
  void aRequestFollowsHerToHerNewId() throws IOException {
    try (SharedRegister desk = new SharedRegister(roll.desk(1))) {
      ask(desk, MOVED);
      moveToNewId(1);
      desk.refresh();
      approve(desk, desk.proposals().getFirst());
    }
    assertEquals(MOVED.email(), roll.member("S1").email());
  }

  private DeskProposal daughter(String id, String... shown) throws IOException {
    MemberRow her = roll.member("M1").at(Amendment.NONE).withId(id).withEmail("junior@example.net");
    return DeskProposal.addition("carl", her, List.of(shown));
  }

  @Test
  void anotherPersonWaivesOnlyThoseWhoWereShown() throws IOException {
    try (SharedRegister desk = new SharedRegister(roll.desk(1))) {
      assertRefused("LIKE_A_MEMBER", () -> desk.propose(daughter("77")));
      desk.propose(daughter("77", "M1"));
      assertRefused("\"77\"", () -> desk.propose(daughter("0077", "M1")));
      assertRefused("\"M1\"", () -> roll.amend(Amender.Action.ADD, daughter("88").member()));
      roll.amender(1, Amender.Action.ADD, Amender.Permit.ANOTHER_PERSON)
          .run(List.of(daughter("88").member()), roll.handed::addAll);
      assertRefused("\"88\"", () -> desk.add(daughter("77", "M1")));
      assertEquals(1, roll.board.amendments());
    }
  }

  @Test
  void aRequestThatARestoreBringsBackGivesNoSecondCode() throws IOException {
    Path backup;
    try (SharedRegister desk = new SharedRegister(roll.desk(1))) {
      desk.propose(daughter("77", "M1"));
      backup = roll.copyOf(1, "backup");
      desk.mailed(desk.add(daughter("77", "M1")));
    }
    Files.copy(backup, roll.secret(1), StandardCopyOption.REPLACE_EXISTING);
    try (SharedRegister desk = new SharedRegister(roll.desk(1))) {
      assertEquals(List.of(), desk.proposals());
      assertRefused("CHANGED_MEANWHILE", () -> desk.add(daughter("77", "M1")));
    }
    assertEquals(1, roll.board.amendments());
  }

  @Test
  void aRequestDoesNotCorrectAMemberWhoHasMovedToThatId() throws IOException {
    try (SharedRegister desk = new SharedRegister(roll.desk(1))) {
      ask(desk, MOVED);
      roll.amend(Amender.Action.REVOKE, M1);
      roll.amender(1, Amender.Action.REPLACE, Amender.Permit.NONE)
          .rename("M2", M1, roll.handed::addAll);
      desk.refresh();
      assertRefused("OUTDATED", () -> approve(desk, desk.proposals().getFirst()));
    }
  }

  @Test
  void aRegisterFromASnapshotPrintsNoCodeTwiceEvenWithNoBackup() throws IOException {
    killAfter(Step.HELD, Amender.Action.REPLACE, M1);
    byte[] snapshot = Files.readAllBytes(roll.secret(1));
    roll.amend(Amender.Action.REPLACE, M1);
    String printed = roll.handed.getFirst().code();
    Files.write(roll.secret(1), snapshot);
    Amender again = roll.amender(1, Amender.Action.REPLACE, Amender.Permit.NONE);
    Amender.Delivery printer =
        codes -> assertNotEquals(printed, codes.getFirst().code(), "printed twice");
    again.run(List.of(M1), printer);
    assertFalse(roll.board.canVote(roll.handed.getFirst().holder().index()));
  }
}
