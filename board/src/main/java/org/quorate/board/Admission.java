package org.quorate.board;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.quorate.protocol.BallotVerifier;
import org.quorate.protocol.Close;
import org.quorate.protocol.Definition;
import org.quorate.protocol.Opening;
import org.quorate.sequencer.Item;

/** Decides whether this replica vouches for an entry, whoever brought it. */
final class Admission {
  /** Ballots lately found valid. A voter who hears nothing posts hers to several replicas. */
  private static final int REMEMBERED = 1 << 16;

  /** An entry with its {@link Batch#item}. */
  record Candidate(byte[] entry, Item item) {
    static Candidate of(byte[] entry) {
      return new Candidate(entry, Batch.item(entry));
    }
  }

  /** What was decided, and why. */
  record Verdict(Kind kind, String cause) {
    static final Verdict ADMITTED = new Verdict(Kind.ADMITTED, "");

    enum Kind {
      ADMITTED,
      /** May be admitted later. */
      EARLY,
      INVALID
    }

    static Verdict invalid(String cause) {
      return new Verdict(Kind.INVALID, cause);
    }

    boolean admitted() {
      return kind == Kind.ADMITTED;
    }
  }

  private final Replica replica;
  private final LogIndex log;
  private final BallotVerifier verifier;
  private final AtomicReferenceArray<byte[]> valid = new AtomicReferenceArray<>(REMEMBERED);

  Admission(Replica replica, LogIndex log) {
    this.replica = replica;
    this.log = log;
    this.verifier = new BallotVerifier(replica.manifest(), replica.election());
  }

  /**
   * One verdict each, with all the ballots verified together. An item that the log has already
   * decided is admitted unchecked: ordering it again cannot change the log.
   */
  List<Verdict> judge(List<Candidate> candidates) {
    List<Verdict> verdicts =
        new ArrayList<>(Collections.nCopies(candidates.size(), Verdict.ADMITTED));
    List<Integer> ballots = new ArrayList<>();
    for (int i = 0; i < candidates.size(); i++) {
      Candidate candidate = candidates.get(i);
      Item item = candidate.item();
      try {
        switch (item.kind()) {
          case CLOSE -> verdicts.set(i, judgeClose(candidate));
          case OPENING -> verdicts.set(i, judgeOpening(candidate));
          case AMENDMENT, EXTENSION -> verdicts.set(i, Verdict.invalid("an unknown kind of entry"));
          case BALLOT -> {
            int member = replica.member(item.key());
            if (!log.decided(item)
                && !Arrays.equals(valid.get(member % REMEMBERED), item.leafHash())) {
              ballots.add(i);
            }
          }
        }
      } catch (IllegalArgumentException e) {
        verdicts.set(i, Verdict.invalid(String.valueOf(e.getMessage())));
      }
    }
    if (!ballots.isEmpty()) {
      var results = verifier.verify(ballots.stream().map(i -> candidates.get(i).entry()).toList());
      for (int i = 0; i < ballots.size(); i++) {
        Item item = candidates.get(ballots.get(i)).item();
        if (results.get(i).ok()) {
          valid.set(item.key() % REMEMBERED, item.leafHash());
        } else {
          verdicts.set(ballots.get(i), Verdict.invalid(results.get(i).cause()));
        }
      }
    }
    return verdicts;
  }

  /** When this replica's own clock ends the grace period. */
  Instant boardCloses() {
    Definition definition = replica.election().definition();
    return definition.closes().plus(definition.grace());
  }

  private Verdict judgeClose(Candidate close) {
    boolean due =
        Close.decode(replica.manifest(), close.entry()).byOfficer()
            || !replica.clock().instant().isBefore(boardCloses());
    return due
        ? Verdict.ADMITTED
        : new Verdict(Verdict.Kind.EARLY, "the board is open until " + boardCloses());
  }

  private Verdict judgeOpening(Candidate opening) {
    Opening.decode(replica.manifest(), opening.entry());
    return log.closePosition() != LogIndex.UNDECIDED
        ? Verdict.ADMITTED
        : new Verdict(Verdict.Kind.EARLY, "this replica has not seen the close entry");
  }
}
