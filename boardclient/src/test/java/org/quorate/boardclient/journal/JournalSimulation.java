package org.quorate.boardclient.journal;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.lab.fixture.MemoryJournals;
import org.quorate.net.Response;
import org.quorate.net.Unreachable;
import org.quorate.protocol.journal.JournalReply;

/**
 * Three copies of a register write and read through the real classes, on one thread. Any message
 * may be where its sender is killed, or where another copy does a whole command. Copies are put
 * back from snapshots, and their clocks are wrong. It checks that all copies ever hold one chain,
 * and that each command which ends well leaves its copy with all that was confirmed before it.
 */
final class JournalSimulation {
  enum Trouble {
    /** Any message is lost, late or unanswered, and authorities are emptied. */
    LOSSES,
    /** Three authorities lie, go silent or are put back from snapshots. No change may fail. */
    LIARS
  }

  enum PlantedFault {
    NONE,
    EMPTY_IS_A_WITNESS,
    ANSWERS_BEFORE_SYNC,
    ALL_GO_BACK
  }

  private static final int STEPS = 60;

  private static final class Killed extends RuntimeException {}

  private record Late(int authority, Runnable delivery) {}

  private final class Copy {
    Registrars.File file = new Registrars.File();
    Registrars.File snapshot = new Registrars.File();
    JournalWriter process;

    void restart() {
      InstantSource clock = InstantSource.fixed(Instant.ofEpochSecond(random.nextInt(100)));
      process = registrars.writer(authorities, file, clock, random);
    }
  }

  private final Registrars registrars;
  private final Trouble trouble;
  private final PlantedFault planted;
  private final Random random;
  private final MemoryJournals authorities;
  private final List<Copy> copies = List.of(new Copy(), new Copy(), new Copy());
  private final Set<Copy> busy = new HashSet<>();
  private final List<byte[]> chain = new ArrayList<>();
  private final List<String> confirmed = new ArrayList<>();
  private final List<Late> late = new ArrayList<>();
  private final List<Runnable> liarsSnapshots = new ArrayList<>();
  private final List<Response> saidBefore = new ArrayList<>();
  private final Set<Integer> silent = new HashSet<>();
  private boolean calm = true;
  private boolean disturbed;
  private int lines;

  JournalSimulation(Registrars registrars, Trouble trouble, PlantedFault planted, long seed) {
    this.registrars = registrars;
    this.trouble = trouble;
    this.planted = planted;
    random = new Random(seed);
    authorities = registrars.authorities();
    authorities.intercept(this::send);
    copies.forEach(Copy::restart);
  }

  /** Returns how many changes were confirmed, or throws AssertionError. */
  int run() throws IOException {
    copies.getFirst().process.claim();
    List<Runnable> atFirst = all().map(authorities::snapshot).toList();
    calm = false;
    for (int step = 0; step < STEPS; step++) {
      if (planted == PlantedFault.ALL_GO_BACK && oneIn(4)) {
        atFirst.forEach(Runnable::run);
      }
      Copy copy = copies.get(random.nextInt(copies.size()));
      if (trouble == Trouble.LOSSES) {
        loseThings();
      }
      if (oneIn(8)) {
        copy.snapshot = copy.file.copy();
      } else if (oneIn(6)) {
        copy.file = copy.snapshot.copy();
        copy.restart();
      }
      disturbed = false;
      boolean done = command(copy);
      boolean mayFail = disturbed || trouble == Trouble.LOSSES || planted != PlantedFault.NONE;
      assertTrue(done || mayFail, "a command failed for no cause");
    }
    calm = true;
    for (Copy copy : copies) {
      assertTrue(command(copy), "a command failed after the faults had ended");
    }
    return confirmed.size();
  }

  private boolean oneIn(int tries) {
    return random.nextInt(tries) == 0;
  }

  /** Often those who know most are the ones that go silent. */
  private void loseThings() {
    while (oneIn(2) && all().filter(j -> state(j).isWitness()).count() > 4) {
      int authority = 1 + random.nextInt(7);
      authorities.empty(authority);
      late.removeIf(one -> one.authority() == authority);
    }
    silent.clear();
    if (oneIn(2)) {
      all().sorted(Comparator.comparingLong(j -> -state(j).size())).limit(3).forEach(silent::add);
    } else {
      random.ints(random.nextInt(5), 1, 8).forEach(silent::add);
    }
  }

  private static Stream<Integer> all() {
    return IntStream.rangeClosed(1, 7).boxed();
  }

  private JournalReply state(int authority) {
    return authorities.state(authority, 1);
  }

  private boolean command(Copy copy) {
    List<String> before = List.copyOf(confirmed);
    busy.add(copy);
    try {
      if (oneIn(4)) {
        copy.process.refresh();
      } else {
        String line = "line " + lines++;
        copy.process.claim();
        copy.process.append(Registrars.line(line));
        assertEquals(line, copy.file.lines().getLast());
        confirmed.add(line);
      }
      assertTrue(copy.file.lines().containsAll(before), "a confirmed change is lost");
      return true;
    } catch (Killed e) {
      copy.restart();
      return false;
    } catch (JournalWriter.Diverged e) {
      return fail("a stored transaction was replaced");
    } catch (IOException e) {
      return false;
    } finally {
      busy.remove(copy);
      requireOneChain(copy.file);
    }
  }

  private void requireOneChain(Registrars.File file) {
    for (int i = 0; i < file.size(); i++) {
      if (i == chain.size()) {
        chain.add(file.transaction(i + 1));
      }
      assertArrayEquals(chain.get(i), file.transaction(i + 1), "two copies differ");
    }
  }

  private CompletableFuture<Response> send(
      int authority, Supplier<CompletableFuture<Response>> deliver) {
    if (calm) {
      return deliver.get();
    }
    if (oneIn(80)) {
      disturbed = true;
      throw new Killed();
    }
    Copy other = copies.get(random.nextInt(copies.size()));
    if (oneIn(30) && busy.size() < 2 && !busy.contains(other)) {
      disturbed = true;
      command(other);
    }
    if (trouble == Trouble.LOSSES) {
      return overBadLink(authority, deliver);
    }
    return authority % 2 == 0 ? lie(authority, deliver) : deliver.get();
  }

  private CompletableFuture<Response> overBadLink(
      int authority, Supplier<CompletableFuture<Response>> deliver) {
    if (!late.isEmpty() && oneIn(6)) {
      late.remove(random.nextInt(late.size())).delivery().run();
    }
    if (silent.contains(authority) || oneIn(20)) {
      if (oneIn(4)) {
        late.add(new Late(authority, () -> deliver.get().join()));
      }
      return silence();
    }
    Runnable undo =
        planted == PlantedFault.ANSWERS_BEFORE_SYNC ? authorities.snapshot(authority) : () -> {};
    CompletableFuture<Response> answer = deliver.get();
    if (oneIn(3)) {
      undo.run();
    }
    return oneIn(20) ? silence() : answer.thenApply(this::withPlantedFault);
  }

  private Response withPlantedFault(Response honest) {
    if (planted != PlantedFault.EMPTY_IS_A_WITNESS) {
      return honest;
    }
    JournalReply reply = JournalReply.decode(registrars.key.author(), honest.body());
    return Response.ok(
        new JournalReply(reply.result(), true, reply.claim(), reply.last(), reply.transactions())
            .encode());
  }

  private CompletableFuture<Response> lie(
      int authority, Supplier<CompletableFuture<Response>> deliver) {
    if (oneIn(10)) {
      liarsSnapshots.add(authorities.snapshot(authority));
    }
    if (!liarsSnapshots.isEmpty() && oneIn(6)) {
      liarsSnapshots.get(random.nextInt(liarsSnapshots.size())).run();
    }
    if (oneIn(40)) {
      authorities.empty(authority);
    }
    Response honest = deliver.get().join();
    saidBefore.add(honest);
    return switch (random.nextInt(10)) {
      case 0 -> silence();
      case 1 -> saidBefore.get(random.nextInt(saidBefore.size())).now();
      case 2 -> {
        byte[] altered = honest.body().clone();
        altered[random.nextInt(altered.length)] ^= 1;
        yield Response.ok(altered).now();
      }
      default -> honest.now();
    };
  }

  private static CompletableFuture<Response> silence() {
    return CompletableFuture.failedFuture(new Unreachable("no answer", true));
  }
}
