package org.quorate.organiser.registrar;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.quorate.base.SecretDraft;
import org.quorate.protocol.entries.Amendment;

/**
 * Plays seeded commands, clerks, refusals, kills and restores against a model of each person.
 * -Dseeds=N plays more.
 */
class RegistrarModelTest {
  private static final int STEPS = 60;
  private static final int VOTE = 13;

  /** All that was confirmed about her. Only {@code name} tells her from the others. */
  private static final class Person {
    final String name;
    String id;
    String email;
    String street;

    /** Every code that was ever hers. */
    final Set<Integer> codes = new HashSet<>();

    Person(String id, String name, String email, String street) {
      this.id = id;
      this.name = name;
      this.email = email;
      this.street = street;
    }

    Holder asNewcomer(String under) {
      return new Holder(
          Amendment.NONE,
          under,
          name,
          email,
          "",
          new Details(List.of("Street", "Town", "Branch"), List.of(street, "Leeds", "North")));
    }
  }

  private interface Command {
    Amender.Report run(int registrar, Amender.Delivery delivery) throws IOException;
  }

  @TempDir Path dir;
  private final List<Person> people = new ArrayList<>();
  private final Set<Integer> voted = new HashSet<>();
  private final List<String> story = new ArrayList<>();
  private OpenRoll roll;
  private Random random;
  private Path latest;
  private byte[] snapshot;
  private int registrars;
  private int unique = 100;

  /** With 14 acts, a story also has lost disks and old copies. */
  static Stream<Arguments> seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 8))
        .boxed()
        .flatMap(seed -> Stream.of(12, 14).map(acts -> Arguments.of(seed, 1 + seed % 2, acts)));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachHasOneCodeAtHerLatestAddress(int seed, int registrarCount, int acts) throws IOException {
    random = new Random(seed);
    registrars = registrarCount;
    roll = new OpenRoll(dir, registrars, 6, STEPS);
    for (int i = 1; i <= 9; i++) {
      Person one = new Person("M" + i, "Member " + i, "m" + i + "@example.org", i + " Pear Lane");
      roll.find(one.id).ifPresent(row -> one.codes.add(row.index()));
      people.add(one);
    }
    backUp();
    for (int step = 0; step < STEPS; step++) {
      Person her = people.get(random.nextInt(people.size()));
      int drawn = random.nextInt(acts);
      int act = drawn == acts - 1 ? VOTE : drawn;
      story.add("act " + act + " for " + her.name);
      try {
        play(act, her);
      } catch (IllegalArgumentException | IllegalStateException refusal) {
        story.add(refusal.toString());
      }
      check();
    }
    assertTrue(roll.board.amendments() > 2, this::told);
    for (Person her : people) {
      assertSheIsNotStuck(her, true);
    }
  }

  /** Whatever has happened, a member whose code can vote can get another. */
  private void assertSheIsNotStuck(Person her, boolean mayStopOnce) throws IOException {
    roll.board.posts = MemoryBoard.Posts.TAKEN;
    roll.desk(1).printWaiting(OutputStream.nullOutputStream());
    check();
    if (roll.find(her.id)
        .filter(row -> row.hasCode() && roll.board.canVote(row.index()))
        .isEmpty()) {
      return;
    }
    List<Amender.NewCode> last = new ArrayList<>();
    for (int k : List.of(1, 2, 1)) {
      if (last.isEmpty()) {
        Amender amender = roll.amender(k, Amender.Action.REPLACE, Amender.Permit.NONE);
        try {
          amender.run(List.of(OpenRoll.id(her.id)), k == 1 ? last::addAll : _ -> {});
        } catch (IllegalArgumentException refusal) {
          if (mayStopOnce && refusal.toString().contains("put back")) {
            assertSheIsNotStuck(her, false);
            return;
          }
          // One registrar can finish any change that she has begun.
          assertTrue(
              registrars == 1 && refusal.toString().contains("Run that again"),
              () -> refusal + "\n" + told());
          return;
        }
      }
    }
    assertTrue(
        last.size() == 1 && roll.board.canVote(last.getFirst().holder().index()), this::told);
  }

  private void play(int act, Person her) throws IOException {
    switch (act) {
      case 0, 1, 2 -> amend(Amender.Action.REPLACE, OpenRoll.id(her.id));
      case 3, 4 -> {
        String email = "a" + unique++ + "@example.net";
        roll.correct(Holder.named(her.id, "", email));
        her.email = email;
      }
      case 5 -> {
        Holder moved = OpenRoll.id(her.id + "x").with(Map.of("Branch", "South"));
        run(
            (k, delivery) ->
                roll.amender(k, Amender.Action.REPLACE, Amender.Permit.MOVE)
                    .rename(her.id, moved, delivery));
      }
      case 6 -> amend(Amender.Action.ADD, her.asNewcomer(her.id));
      case 7 -> addWithRestore(her);
      case 8, 9 -> clerk(her);
      case 11 -> loseTheDisk();
      case 12 -> oldCopyAfterHerNewCode(her);
      case 10 -> amend(Amender.Action.REVOKE, OpenRoll.id(her.id));
      default ->
          her.codes.stream()
              .filter(roll.board::canVote)
              .filter(voted::add)
              .forEach(roll.board::vote);
    }
  }

  /**
   * Tries her under a second id. The first registrar's disk may then be lost, and its backup put
   * back.
   */
  private void addWithRestore(Person her) throws IOException {
    Path backup = dir.resolve("backup" + unique++);
    Files.copy(roll.secret(1), backup);
    amend(Amender.Action.ADD, her.asNewcomer("N" + unique++));
    if (registrars == 1 && random.nextInt(3) == 0) {
      story.add("restore");
      restore(backup);
    }
  }

  private void backUp() throws IOException {
    latest = dir.resolve("backup" + unique++);
    RegisterBackup.make(roll.secret(1), latest, _ -> {});
    snapshot = Files.readAllBytes(roll.secret(1));
  }

  private void restore(Path copy) throws IOException {
    Files.copy(copy, roll.secret(1), StandardCopyOption.REPLACE_EXISTING);
    backUp();
  }

  /** Nothing that was confirmed may be lost, since the latest backup is kept. */
  private void loseTheDisk() throws IOException {
    if (random.nextBoolean()) {
      restore(latest);
    } else {
      Files.write(roll.secret(1), snapshot);
    }
  }

  private void oldCopyAfterHerNewCode(Person her) throws IOException {
    Path old = Files.copy(roll.secret(1), dir.resolve("old" + unique++));
    amend(Amender.Action.REPLACE, OpenRoll.id(her.id));
    if (registrars == 1) {
      restore(old);
    }
  }

  /** Asks for a new street, or approves the request that waits. */
  private void clerk(Person her) throws IOException {
    try (LiveDesk desk = new LiveDesk(roll.desk(1))) {
      Holder seen = desk.find(her.id).orElseThrow(IllegalStateException::new);
      var waiting =
          desk.proposals().stream().filter(one -> one.member().id().equals(her.id)).findFirst();
      if (waiting.isPresent()) {
        desk.correct(waiting.get(), seen);
        her.street = waiting.get().member().details().street();
      } else {
        Holder wanted =
            OpenRoll.id(her.id)
                .with(Map.of("Street", unique++ + " Elm Road"))
                .over(seen, desk.banding);
        desk.propose(DeskProposal.change("carl", DeskProposal.Kind.CORRECTION, seen, wanted));
      }
    }
  }

  private void amend(Amender.Action action, Holder member) {
    run(
        (k, delivery) ->
            roll.amender(k, action, Amender.Permit.NONE).run(List.of(member), delivery));
  }

  /** Each registrar runs it in turn, and any run may be refused, or killed at any step. */
  private void run(Command command) {
    try {
      for (int k : registrars == 1 ? List.of(1) : List.of(1, 2, 1)) {
        int fault = random.nextInt(14);
        story.add("registrar " + k + ", fault " + fault);
        roll.board.posts =
            switch (fault) {
              case 1 -> MemoryBoard.Posts.LOST;
              case 2 -> MemoryBoard.Posts.TAKEN_UNANSWERED;
              case 3 -> MemoryBoard.Posts.OVER_LIMIT;
              default -> MemoryBoard.Posts.TAKEN;
            };
        if (command.run(k, delivery(k, fault == 4, fault == 5)).requested().isEmpty() && k == 1) {
          return;
        }
      }
    } catch (IOException killed) {
      story.add(killed.toString());
    }
  }

  private Amender.Delivery delivery(int registrar, boolean diesBefore, boolean diesAfter) {
    return new Amender.Delivery() {
      @Override
      public void deliver(List<Amender.NewCode> codes, SecretDraft.Step leaving)
          throws IOException {
        if (!diesBefore) {
          leaving.run();
          deliver(codes);
        }
        if (diesBefore || diesAfter) {
          throw new IOException("killed");
        }
      }

      @Override
      public void deliver(List<Amender.NewCode> codes) {
        for (Amender.NewCode code : codes) {
          Person her = personIn(code.holder());
          her.codes.add(code.holder().index());
          assertTrue(registrar == 2 || her.email.equals(code.holder().email()), () -> told());
        }
      }
    };
  }

  private Person personIn(Holder row) {
    return people.stream().filter(one -> one.name.equals(row.name())).findFirst().orElseThrow();
  }

  private void check() throws IOException {
    try (Register register = roll.desk(1).open()) {
      register.forEachMember(
          row -> {
            if (row.hasCode()) {
              Person her = personIn(row);
              her.id = row.id();
              her.codes.add(row.index());
              assertEquals(
                  List.of(her.email, her.street),
                  List.of(row.email(), row.details().street()),
                  this::told);
            }
          });
    }
    Set<Integer> owned = new HashSet<>();
    for (Person her : people) {
      assertTrue(her.codes.stream().allMatch(owned::add), this::told);
      assertTrue(
          her.codes.stream()
                  .filter(code -> voted.contains(code) || roll.board.canVote(code))
                  .count()
              <= 1,
          this::told);
    }
  }

  private String told() {
    return String.join("\n", story);
  }
}
