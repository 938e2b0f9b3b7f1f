package org.quorate.organiser.registrar;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.organiser.registrar.OpenRoll.assertHolds;
import static org.quorate.organiser.registrar.OpenRoll.assertRefused;
import static org.quorate.organiser.registrar.OpenRoll.id;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.client.orders.AmendmentList;
import org.quorate.protocol.entries.Amendment;

/** B1701: an old copy is told who holds a late member's code. */
class UnknownMembersTest {
  private static final Holder NIA = Holder.named("N1", "Nia", "nia@example.org");
  private static final Holder IN_THE_NORTH = NIA.with(Map.of("Branch", "North"));

  @TempDir Path dir;
  private OpenRoll roll;

  private void both(Amender.Action action, Holder member) throws IOException {
    for (int k : List.of(1, 2, 1)) {
      roll.amender(k, action, Amender.Permit.NONE).run(List.of(member), roll.handed::addAll);
    }
  }

  private void name(int registrar, Holder member, int spare) throws IOException {
    var _ = new Corrector(roll.desk(registrar), null).run(member, spare);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void oneWhomTheOtherRegistrarPutBackCanBeRevoked(int onBackup) throws IOException {
    roll = new OpenRoll(dir, 2, 6, 6);
    byte[] backup = Files.readAllBytes(roll.secret(onBackup));
    both(Amender.Action.ADD, IN_THE_NORTH);
    int spare = roll.member("N1").index();
    roll.board.loseAmendments();
    Files.write(roll.secret(onBackup), backup);
    for (int k : List.of(1, 2)) {
      new RollRecovery(roll.desk(k)).repost(List.of(), dir.resolve("list"));
    }
    assertTrue(roll.board.canVote(spare));
    assertRefused("there is no member", () -> both(Amender.Action.REVOKE, id("N1")));
    assertHolds("--spare N`, where N is " + spare + ".", roll.notes);
    assertHolds("the spare " + spare + ".", roll.desk(3 - onBackup).lookUp("N1"));

    name(onBackup, NIA, spare);
    both(Amender.Action.REVOKE, id("N1"));
    assertFalse(roll.board.canVote(spare));
  }

  @Test
  void theFileLearnsEachOfHerAmendmentsAndGivesHerNoSecondCode() throws IOException {
    roll = new OpenRoll(dir, 1, 6, 6);
    byte[] backup = Files.readAllBytes(roll.secret(1));
    roll.amend(Amender.Action.ADD, IN_THE_NORTH);
    int first = roll.member("N1").index();
    roll.amender(1, Amender.Action.REPLACE, Amender.Permit.MOVE)
        .run(List.of(id("N1").with(Map.of("Branch", "South"))), _ -> {});
    Holder latest = roll.member("N1");
    roll.amend(Amender.Action.REPLACE, id("M1"));
    int others = roll.member("M1").index();
    Files.write(roll.secret(1), backup);

    for (int wrong : List.of(first, others, 0, 1_000_000)) {
      assertRefused("not the present code", () -> name(1, NIA, wrong));
    }
    assertRefused("negative", () -> name(1, NIA, -1));
    assertRefused("has another code", () -> name(1, id("M2"), latest.index()));
    assertRefused("South", () -> name(1, IN_THE_NORTH, latest.index()));
    assertEquals(Optional.empty(), roll.find("N1"));

    name(1, NIA, latest.index());
    name(1, NIA, latest.index());
    assertEquals(latest, roll.member("N1"));
    assertRefused("is a member already", () -> roll.amend(Amender.Action.ADD, IN_THE_NORTH));
    try (Register register = roll.desk(1).open()) {
      assertEquals(
          roll.board.entries().stream().map(Amendment::claimed).toList(),
          register.signer.list(Optional.empty()).amendments().stream()
              .map(AmendmentList.Signed::amendment)
              .toList());
    }
    try (LiveDesk desk = new LiveDesk(roll.desk(1))) {
      assertTrue(roll.board.canVote(desk.replace(latest).holder().index()));
    }
    assertFalse(roll.board.canVote(latest.index()));
  }
}
