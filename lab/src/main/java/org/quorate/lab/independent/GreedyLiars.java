package org.quorate.lab.independent;

import static org.quorate.lab.drill.workload.Lie.ENDLESS_BEATS;
import static org.quorate.lab.drill.workload.Lie.JUNK_BATCHES;
import static org.quorate.lab.drill.workload.Lie.LARGE_ANSWERS;
import static org.quorate.lab.drill.workload.Lie.MANY_SERVERS;
import static org.quorate.lab.drill.workload.Lie.TRICKLE;
import static org.quorate.lab.independent.LiveElection.both;

import java.io.IOException;
import java.util.List;
import org.quorate.lab.drill.workload.Lie;
import org.quorate.lab.independent.Launcher.Ran;

/**
 * A scenario in which three authorities and three of ten replicas are after the others' time,
 * memory and disks. Every node and command has the least heap.
 */
final class GreedyLiars {
  private static final long EXTENSION_MS = 600_000;

  /** What authorities 2, 4 and 6 and replicas 2, 5 and 8 do, in turn. */
  private static final List<List<Lie>> ROUNDS =
      List.of(
          each(ENDLESS_BEATS, ENDLESS_BEATS),
          each(TRICKLE, TRICKLE),
          each(LARGE_ANSWERS, LARGE_ANSWERS),
          each(MANY_SERVERS, JUNK_BATCHES),
          List.of(ENDLESS_BEATS, TRICKLE, LARGE_ANSWERS, ENDLESS_BEATS, TRICKLE, LARGE_ANSWERS));

  private GreedyLiars() {}

  private static List<Lie> each(Lie authority, Lie replica) {
    return List.of(authority, authority, authority, replica, replica, replica);
  }

  /** The last lies go on through the close and the count. */
  static void play(LiveElection e) throws Exception {
    e.voters.arriving(false);
    e.recruit(liars(e));
    long deadline = e.manifest.definition().closes().toEpochMilli();
    for (List<Lie> round : ROUNDS) {
      tell(e, round);
      // Members come only while they are watched, or the roll would run out.
      e.voters.arriving(true);
      Thread.sleep(3000);
      e.awaitReceipts("among the lies " + round);
      e.awaitVoters();
      // Liars that answer nobody use up the margin. Those that send junk answer as honest nodes do.
      StatusExit best = round.contains(JUNK_BATCHES) ? StatusExit.WELL : StatusExit.NO_MARGIN;
      e.expectStatus(e.status(), StatusExit.NO_MARGIN, best, "among the lies " + round);
      succeeds(e, "audit election --replicas");
      deadline += EXTENSION_MS;
      e.seen.deadlines.add(deadline);
      Closings.extend(e, e.authorities(1, 3, 5, 7), deadline);
      e.note("extended");
    }
    e.voters.arriving(true);
    e.close();
    e.awaitVoters();
    for (Machine honest : e.authorities(1, 3, 5, 7)) {
      e.await(
          honest + " has the result among liars",
          () -> e.headPoller.field(honest, "/result", "state").equals("final"));
    }
    // Their logs are compared with the others'.
    e.each(liars(e), Machine::lie);
    for (Machine reformed : e.authorities(2, 4, 6)) {
      e.await(
          reformed + " has added its opening, so that the log is whole",
          () -> e.headPoller.field(reformed, "/status", "opened").equals("true"));
    }
  }

  private static List<Machine> liars(LiveElection e) {
    return both(e.authorities(2, 4, 6), e.replicas(2, 5, 8));
  }

  private static void tell(LiveElection e, List<Lie> round) throws IOException {
    for (int i = 0; i < round.size(); i++) {
      liars(e).get(i).lie(round.get(i));
    }
  }

  /** The board loses its quorum, and an honest replica restores it while the liars go on. */
  static void restore(LiveElection e) throws Exception {
    tell(e, ROUNDS.getLast());
    e.kill(e.replicas(10));
    succeeds(e, "mirror election --replicas --saved --out saved");
    succeeds(
        e,
        "replica restore%s --data replica-1/new --from saved --without registrar,%s"
            .formatted(
                e.replicas(1).getFirst().own(),
                "replica-2,replica-5,replica-8,replica-10,authority-2,authority-4,authority-6"));
  }

  private static void succeeds(LiveElection e, String words)
      throws IOException, InterruptedException {
    Ran ran = e.run(words);
    e.note("`%s` exited with %d".formatted(words, ran.status()));
    e.expect(ran.status() == 0, "`%s` failed among liars: %s".formatted(words, ran));
  }
}
