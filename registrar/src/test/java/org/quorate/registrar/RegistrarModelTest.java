package org.quorate.registrar;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.quorate.base.SecretDraft;
import org.quorate.net.Unreachable;
import org.quorate.protocol.entries.Amendment;
import org.quorate.registrar.changes.Amender;
import org.quorate.registrar.changes.Corrector;
import org.quorate.registrar.store.Register;
import org.quorate.registrar.store.RegisterTurns;

/**
 * Plays seeded commands, clerks, refusals, kills and losses of the registrar's, the authorities'
 * and the board's disks against a model of each person. -Dseeds=N plays more.
 */
class RegistrarModelTest {
  private static final int STEPS = 60;
  private static final int VOTE = -1;

  /** All that was confirmed about her. Only {@code name} tells her from the others. */
  private static final class Person {
    final String name;
    String id;
    String email;
    String street;

    /** The last new code that was handed out to her. */
    int latest = Amendment.NONE;

    /** Every code that was ever hers. */
    final Set<Integer> codes = new HashSet<>();

    Person(String id, String name, String email, String street) {
      this.id = id;
      this.name = name;
      this.email = email;
      this.street = street;
    }

    MemberRow asNewcomer(String under) {
      return new MemberRow(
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
  private final Map<Integer, List<byte[]>> copies = new HashMap<>();

  /** The codes whose successors have been handed out. */
  private final Set<Integer> revoked = new HashSet<>();

  /** Each puts one authority's disk back. */
  private final List<Runnable> snapshots = new ArrayList<>();

  private int registrars;
  private int unique = 100;

  /** With more than 12 acts, a story also loses disks. Seed 19 once found a bug. */
  static Stream<Arguments> seeds() {
    return IntStream.concat(IntStream.range(0, Integer.getInteger("seeds", 8)), IntStream.of(19))
        .distinct()
        .boxed()
        .flatMap(seed -> Stream.of(12, 20).map(acts -> Arguments.of(seed, 1 + seed % 2, acts)));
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
    copyEveryDisk();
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
      roll.startAuthorities();
      check();
    }
    assertTrue(roll.board.amendments() > 2, this::told);
    for (Person her : people) {
      assertSheIsNotStuck(her);
    }
  }

  /** Whatever has happened, a member whose code can vote can get another. */
  private void assertSheIsNotStuck(Person her) throws IOException {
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
        roll.correct(MemberRow.named(her.id, "", email));
        her.email = email;
      }
      case 5 -> {
        MemberRow moved = OpenRoll.id(her.id + "x").with(Map.of("Branch", "South"));
        run(
            (k, delivery) ->
                roll.amender(k, Amender.Action.REPLACE, Amender.Permit.MOVE)
                    .rename(her.id, moved, delivery));
      }
      case 6 -> amend(Amender.Action.ADD, her.asNewcomer(her.id));
      case 7 -> addWithRestore(her);
      case 8, 9 -> clerk(her);
      case 11 -> loseHerDisk();
      case 12 -> {
        amend(Amender.Action.REPLACE, OpenRoll.id(her.id));
        loseHerDisk();
      }
      case 13 -> copyEveryDisk();
      case 14 -> {
        loseAnAuthority();
        loseHerDisk();
        roll.restoreBoard();
      }
      case 15 -> loseEveryNode();
      case 16 -> {
        roll.authorities.stop(1 + random.nextInt(OpenRoll.AUTHORITIES));
        amend(Amender.Action.REPLACE, OpenRoll.id(her.id));
        loseHerDisk();
      }
      case 17 -> anotherCopyCorrectsMeanwhile(her);
      case 18 -> {
        roll.board.beginAgain();
        repost();
      }
      case 10 -> amend(Amender.Action.REVOKE, OpenRoll.id(her.id));
      default ->
          her.codes.stream()
              .filter(roll.board::canVote)
              .filter(voted::add)
              .forEach(roll.board::vote);
    }
  }

  /** Tries her under a second id. A registrar's disk may then be lost. */
  private void addWithRestore(Person her) throws IOException {
    amend(Amender.Action.ADD, her.asNewcomer("N" + unique++));
    if (random.nextInt(3) == 0) {
      loseHerDisk();
    }
  }

  private void copyEveryDisk() throws IOException {
    for (int k = 1; k <= registrars; k++) {
      copies.computeIfAbsent(k, _ -> new ArrayList<>()).add(Files.readAllBytes(roll.secret(k)));
    }
    snapshots.add(roll.authorities.snapshot(1 + random.nextInt(OpenRoll.AUTHORITIES)));
  }

  private byte[] anyCopyOf(int registrar) {
    List<byte[]> all = copies.get(registrar);
    return all.get(random.nextInt(all.size()));
  }

  /** Any earlier copy takes the file's place. */
  private void loseHerDisk() throws IOException {
    int registrar = 1 + random.nextInt(registrars);
    story.add("registrar " + registrar + " loses her disk");
    Files.write(roll.secret(registrar), anyCopyOf(registrar));
  }

  private void loseAnAuthority() throws IOException {
    claimEveryJournal();
    if (random.nextBoolean()) {
      roll.authorities.empty(1 + random.nextInt(OpenRoll.AUTHORITIES));
    } else {
      snapshots.get(random.nextInt(snapshots.size())).run();
    }
  }

  /** This decides any change that was cut short, and fills every authority. */
  private void claimEveryJournal() throws IOException {
    for (int k = 1; k <= registrars; k++) {
      try (RegisterTurns turns = roll.desk(k).turns()) {
        try (Register register = turns.openToAmend()) {
          register.file.requireCurrent();
        }
      }
    }
  }

  private void loseEveryNode() throws IOException {
    claimEveryJournal();
    roll.emptyAuthorities();
    roll.board.beginAgain();
    repost();
  }

  private void repost() throws IOException {
    roll.board.posts = MemoryBoard.Posts.TAKEN;
    for (int k = registrars; k >= 1; k--) {
      assertEquals(0, roll.repost(k).left(), this::told);
    }
  }

  private void anotherCopyCorrectsMeanwhile(Person her) throws IOException {
    Path copy = Files.write(roll.copyOf(1, "copy" + unique++), anyCopyOf(1));
    Corrector other = new Corrector(roll.desk(copy), null);
    String email = "a" + unique++ + "@example.net";
    Runnable correction =
        () -> {
          try {
            // A kill of the first machine does not stop this one.
            roll.authorities.intercept((_, deliver) -> deliver.get());
            var _ = other.run(MemberRow.named(her.id, "", email));
            her.email = email;
          } catch (IOException | IllegalArgumentException refusal) {
            story.add(refusal.toString());
          }
        };
    roll.board.afterStates.set(correction);
    try {
      amend(Amender.Action.REPLACE, OpenRoll.id(her.id));
    } finally {
      roll.board.afterStates.set(() -> {});
    }
  }

  /** Asks for a new street, or approves the request that waits. */
  private void clerk(Person her) throws IOException {
    try (SharedRegister desk = new SharedRegister(roll.desk(1))) {
      MemberRow seen = desk.find(her.id).orElseThrow(IllegalStateException::new);
      var waiting =
          desk.proposals().stream().filter(one -> one.member().id().equals(her.id)).findFirst();
      if (waiting.isPresent()) {
        desk.correct(waiting.get(), seen);
        her.street = waiting.get().member().details().street();
      } else {
        MemberRow wanted =
            OpenRoll.id(her.id)
                .with(Map.of("Street", unique++ + " Elm Road"))
                .over(seen, desk.banding);
        desk.propose(DeskProposal.change("carl", DeskProposal.Kind.CORRECTION, seen, wanted));
      }
    }
  }

  private void amend(Amender.Action action, MemberRow member) {
    run(
        (k, delivery) ->
            roll.amender(k, action, Amender.Permit.NONE).run(List.of(member), delivery));
  }

  /** Each registrar runs it in turn, and any run may be refused, or killed at any step. */
  private void run(Command command) {
    try {
      for (int k : registrars == 1 ? List.of(1) : List.of(1, 2, 1)) {
        int fault = random.nextInt(16);
        story.add("registrar " + k + ", fault " + fault);
        roll.board.posts =
            switch (fault) {
              case 1 -> MemoryBoard.Posts.LOST;
              case 2 -> MemoryBoard.Posts.TAKEN_UNANSWERED;
              case 3 -> MemoryBoard.Posts.OVER_LIMIT;
              default -> MemoryBoard.Posts.TAKEN;
            };
        if (fault >= 14) {
          dieAtARequest(fault == 14);
        }
        if (command.run(k, delivery(k, fault == 4, fault == 5)).requested().isEmpty() && k == 1) {
          return;
        }
        roll.authorities.intercept((_, deliver) -> deliver.get());
      }
    } catch (IOException killed) {
      story.add(killed.toString());
    } finally {
      roll.authorities.intercept((_, deliver) -> deliver.get());
    }
  }

  /** From some request on, the authorities give no answer. They may have stored the first few. */
  private void dieAtARequest(boolean isStored) {
    AtomicInteger left = new AtomicInteger(random.nextInt(8 * OpenRoll.AUTHORITIES));
    roll.authorities.intercept(
        (_, deliver) -> {
          int before = left.getAndDecrement();
          if (before > 0) {
            return deliver.get();
          }
          if (isStored && before > -OpenRoll.AUTHORITIES) {
            var _ = deliver.get();
          }
          return CompletableFuture.failedFuture(Unreachable.refusal("killed"));
        });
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
          her.latest = code.holder().index();
          her.codes.stream().filter(earlier -> earlier != her.latest).forEach(revoked::add);
          assertTrue(registrar == 2 || her.email.equals(code.holder().email()), () -> told());
        }
      }
    };
  }

  private Person personIn(MemberRow row) {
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
    List<String> log = OpenRoll.hex(roll.board.entries());
    List<byte[]> stored = roll.stored();
    assertTrue(OpenRoll.hex(stored).containsAll(log), this::told);
    revoked.forEach(code -> assertFalse(roll.board.canVote(code), this::told));
    Set<Integer> owned = new HashSet<>();
    for (Person her : people) {
      assertTrue(her.codes.stream().allMatch(owned::add), this::told);
      if (her.latest != Amendment.NONE) {
        assertTrue(
            voted.contains(her.latest)
                || roll.board.canVote(her.latest)
                || stored.stream().anyMatch(one -> Amendment.claimed(one).revoke() == her.latest),
            () -> "the last code of " + her.name + " is lost\n" + told());
      }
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
