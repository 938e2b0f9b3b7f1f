package org.quorate.replica.restoring;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.quorate.base.Futures;
import org.quorate.base.Require;
import org.quorate.net.Endpoint;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.replica.sequencer.RestoredLog;
import org.quorate.replica.sequencer.SequencerStanding;
import org.quorate.replica.worker.HeadSurvey;
import org.quorate.replica.worker.SequencerPaths;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.TreeHead;

/**
 * The board that a restore replaces. Every receipt was signed by a quorum, each after committing
 * it. A restored quorum holds an honest one of them, which retired its old folder before it checked
 * that the copy holds its log. So no receipt is lost unless that replica's disk is too.
 */
final class OldBoard {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** A node has seen a log that the copy does not hold. */
  static final class HeadNotHeld extends IllegalArgumentException {
    final transient TreeHead head;

    HeadNotHeld(TreeHead head, String message) {
      super(message);
      this.head = head;
    }
  }

  private final Definition definition;
  private final SequencerPaths paths;
  private final int self;
  private final HeadSurvey survey;
  private final ExtendedLog copy;
  private final long copied;
  private final long round;

  /**
   * @param copy the log to restore, which ends with any amendments that were put back
   * @param copied its size without those
   * @param round the one that it would be restored to
   */
  OldBoard(
      Manifest manifest, int self, HeadSurvey survey, ExtendedLog copy, long copied, long round) {
    this.copied = copied;
    this.definition = manifest.definition();
    this.paths = new SequencerPaths(manifest);
    this.self = self;
    this.survey = survey;
    this.copy = copy;
    this.round = round;
  }

  /**
   * Retires this replica's old sequencer, and checks again. Nobody may retire another's, or one
   * liar could stop any board.
   *
   * @param standings what {@link #check} gave
   */
  void retireOwn(Map<String, SequencerStanding> standings, boolean withSequencer)
      throws IOException {
    SequencerStanding own = standings.get(name(self));
    // A worker may be restored after its sequencer has been started on its own new folder.
    if (own == null || (!withSequencer && own.restoredRound() == round)) {
      return;
    }
    Request order = Request.post(paths.of(SequencerPaths.RETIRE), new byte[0]);
    Response reply =
        Futures.awaitIo(survey.network().send(sequencer(self), order, TIMEOUT), TIMEOUT);
    if (reply.status() != 200) {
      throw new IOException("this replica's sequencer did not retire: " + reply.text());
    }
    try {
      check();
    } catch (IllegalArgumentException | IllegalStateException e) {
      throw new IllegalStateException(
          "this replica's old folder is now retired, and the board changed meanwhile: "
              + e.getMessage(),
          e);
    }
  }

  /** Throws unless the copy may replace this board. Returns what its sequencers said. */
  Map<String, SequencerStanding> check() throws IOException {
    Map<String, Long> workersClaim = new TreeMap<>();
    survey.run(
        new HeadSurvey.Check() {
          @Override
          public void accept(String node, SignedHead head) throws IOException {
            requireHeld(node, head);
          }

          @Override
          public void claims(String node, long size) {
            workersClaim.merge(node, size, Math::max);
          }
        });
    Map<String, SequencerStanding> standings = standings();
    requireNoQuorum(standings.values());
    for (var one : standings.entrySet()) {
      TreeHead committed = one.getValue().committed();
      if (survey.believes(one.getKey()) && !copy.holds(committed)) {
        throw new HeadNotHeld(committed, lacks(one.getKey(), committed.size()));
      }
    }
    for (var one : workersClaim.entrySet()) {
      // A worker gives only a size, and only its sequencer's root shows that the amendments which
      // were put back are what it has past the copy.
      SequencerStanding its = standings.get(one.getKey());
      long held = its == null ? copied : Math.max(copied, its.committed().size());
      if (survey.believes(one.getKey()) && one.getValue() > held) {
        throw new IllegalArgumentException(lacks(one.getKey(), one.getValue()));
      }
    }
    for (var one : standings.entrySet()) {
      TreeHead shown = one.getValue().witnessed();
      if (survey.believes(one.getKey()) && !copy.holds(shown)) {
        throw new HeadNotHeld(
            shown,
            "%s says that it has been shown a log of %d entries, which this copy of %d does not hold. They may have receipts. Use a newer copy, from a mirror or from a replica that is down. If the nodes that are down saved no such log, it lies: name it in --disbelieve."
                .formatted(one.getKey(), shown.size(), copied));
      }
    }
    requireNewRounds(standings);
    return standings;
  }

  private Map<String, SequencerStanding> standings() throws IOException {
    Map<Endpoint, String> sequencers = new LinkedHashMap<>();
    for (int r = 1; r <= definition.replicas().size(); r++) {
      sequencers.put(sequencer(r), name(r));
    }
    Map<String, SequencerStanding> standings = new TreeMap<>();
    survey.ask(
        () -> sequencers,
        () -> Request.get(paths.of(SequencerPaths.STANDING)),
        (node, reply) -> {
          try {
            Require.that(reply.status() == 200, "it gives no standing");
            standings.put(node, SequencerStanding.decode(reply.body()));
            return true;
          } catch (IllegalArgumentException noAnswer) {
            return false;
          }
        });
    return standings;
  }

  /** Going on from an older head would drop receipted ballots, and be a fork for every counter. */
  private void requireHeld(String node, SignedHead head) throws IOException {
    if (!copy.holds(head.head())) {
      throw new HeadNotHeld(
          head.head(),
          "%s knows a certified log of %d entries, which this copy of %d does not hold. Restoring it would lose ballots that have receipts. If the board still has a quorum, start this replica on an empty folder instead. If not, use a newer copy: `quorate mirror --replicas --saved` reads any replica that still runs."
              .formatted(node, head.size(), copied));
    }
  }

  private void requireNoQuorum(Collection<SequencerStanding> all) {
    long ready = all.stream().filter(SequencerStanding::ready).count();
    if (ready >= definition.quorum()) {
      throw new IllegalStateException(
          "%d replicas are ready, so the board can still take ballots, and a restore would lose them. Start this replica on an empty folder: it rebuilds from the others. If the board has gone back, or no worker has some of its ballots, stop the sequencers of %d replicas first. Then bring the copy up to date, and name those in --without."
              .formatted(ready, definition.faults() + 1));
    }
  }

  private String lacks(String node, long size) {
    return "%s says that it has committed a log of %d entries, which this copy of %d does not hold. They may have receipts. Use a newer copy, from `quorate mirror --replicas --saved`. If that gets no more from it, they are lost or it lies: name it in --disbelieve."
        .formatted(node, size, copied);
  }

  /** Votes of an earlier run in the same rounds would let one liar split the restored board. */
  private void requireNewRounds(Map<String, SequencerStanding> standings) {
    long own =
        Optional.ofNullable(standings.get(name(self))).map(SequencerStanding::round).orElse(0L);
    long honest =
        standings.values().stream()
            .map(SequencerStanding::round)
            .sorted(Comparator.reverseOrder())
            .skip(definition.faults())
            .findFirst()
            .orElse(0L);
    long reached = Math.max(own, honest);
    // A restored replica waits in the next round until a quorum is up, and never votes for a block
    // in it.
    if (reached > round + 1) {
      throw new IllegalArgumentException(
          "the board has run since an earlier restore, in the rounds that this one would use. Every operator must add the same era, of at least: --era "
              + RestoredLog.eraBeyond(reached, copy.size()));
    }
  }

  private Endpoint sequencer(int replica) {
    Definition.Replica node = definition.replica(replica);
    return new Endpoint(node.sequencer(), Pin.of(node.pin()));
  }

  private static String name(int replica) {
    return "replica-" + replica;
  }
}
