package org.quorate.lab.independent;

import static org.quorate.lab.independent.ProofCheck.require;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Goes through a log by the specification's rule, and notes what stands where. */
final class LogReplay {
  record Change(int revoked, int activated) {}

  static final int BALLOT = 7;
  static final int OPENING = 8;
  static final int FIRST_SLOT = 2 + 37;
  static final int FRESH_SLOT_BYTES = 1 + 16 + 32 + 64;

  /** Positions, by roll index. */
  final Map<Integer, Integer> ballots = new HashMap<>();

  final Map<Integer, Integer> revocations = new HashMap<>();
  final Set<Change> changes = new HashSet<>();
  final List<Long> deadlines = new ArrayList<>();

  /** The authority of each opening. */
  final List<Integer> openers = new ArrayList<>();

  /** The close entry's position, or -1. */
  int close = -1;

  private final ManifestFacts facts;
  private final Set<Integer> activated = new HashSet<>();

  LogReplay(ManifestFacts facts) {
    this.facts = facts;
  }

  /** The roll index that a ballot names, or -1 if it is too short. */
  static int index(byte[] ballot) {
    return ballot.length < 6 ? -1 : ByteBuffer.wrap(ballot).getInt(2);
  }

  /** Whether a ballot has every authority's own mask, so that no slot is in escrow. */
  static boolean isAllFresh(byte[] ballot) {
    return IntStream.range(0, Scenario.AUTHORITIES)
        .allMatch(slot -> ballot[FIRST_SLOT + slot * FRESH_SLOT_BYTES] == 0);
  }

  static boolean isOpening(byte[] entry) {
    return entry[1] == OPENING;
  }

  /** Takes the next entry after the manifest. It throws if the rule does not allow it. */
  void add(int position, byte[] entry) {
    ByteBuffer in = ByteBuffer.wrap(entry).position(2);
    require(isOpening(entry) == (close >= 0), "it is on the wrong side of the close");
    switch (entry[1]) {
      case BALLOT -> {
        int index = in.getInt();
        require(isActive(index), "credential " + index + " is used, revoked or inactive");
        ballots.put(index, position);
      }
      case OPENING -> openers.add((int) in.get());
      case 4 -> {
        long later = in.getLong();
        require(later > deadline(), "the extension is no later than the deadline");
        deadlines.add(later);
      }
      case 5 -> amend(position, optionalIndex(in), optionalIndex(in));
      case 6 -> {
        close = position;
        boolean ordered = in.get() == 1;
        long time = in.getLong();
        require(ordered || time == deadline(), "the close names another deadline");
        require(
            !ordered || ballots.size() >= facts.minimumTurnout(),
            "the officer closed below the minimum turnout");
      }
      default -> throw new IllegalArgumentException("its kind is unknown");
    }
  }

  private void amend(int position, int revoke, int activate) {
    changes.add(new Change(revoke, activate));
    if (revoke >= 0) {
      require(isActive(revoke), "it revokes " + revoke + ", which is not active");
      revocations.put(revoke, position);
    }
    if (activate >= 0) {
      int spare = activate - facts.members();
      require(
          spare >= 0 && spare < facts.spares() && activated.add(activate),
          "it activates " + activate + ", which is no unused spare");
    }
  }

  private static int optionalIndex(ByteBuffer in) {
    return in.get() == 1 ? in.getInt() : -1;
  }

  private boolean isActive(int index) {
    return (index < facts.members() || activated.contains(index))
        && !ballots.containsKey(index)
        && !revocations.containsKey(index);
  }

  private long deadline() {
    return deadlines.isEmpty() ? facts.closes() : deadlines.getLast();
  }
}
