package org.quorate.authority.line;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;

/**
 * The ballots that a server carries for other sealers. The board may have each of them already, so
 * they wait here while it is stalled. They take no seat, since anybody can copy a ballot from the
 * log.
 *
 * @param <T> a member's post
 */
public final class CarriedPosts<T> {
  /** How many it keeps for each core, whether they wait here or for the board. */
  private static final int PER_CORE = 512;

  /**
   * One is sent this often even in a stall, which may be only a ballot that no board would take.
   */
  private static final int TRY_BOARD_EVERY = 250;

  private final int capacity;

  /** By member, oldest first. */
  private final LinkedHashMap<Integer, T> all = new LinkedHashMap<>();

  private final LinkedHashSet<T> unsent = new LinkedHashSet<>();
  private long sentAt = Long.MIN_VALUE / 2;

  /** {@code most} is how many there is memory for. */
  public CarriedPosts(int cores, int most) {
    capacity = Math.min(PER_CORE * cores, most);
  }

  /**
   * Takes a post, and gives the one that it displaces: her earlier one, or the oldest of too many.
   */
  public Optional<T> add(int member, T post) {
    T out = all.remove(member);
    if (out == null && all.size() == capacity) {
      out = all.pollFirstEntry().getValue();
    }
    unsent.remove(out);
    all.put(member, post);
    unsent.add(post);
    return Optional.ofNullable(out);
  }

  /** It has its answer, or its member has left. Harmless if it was displaced. */
  public void remove(int member, T post) {
    all.remove(member, post);
    unsent.remove(post);
  }

  /** Those that go to the board now. */
  public List<T> takeDue(boolean boardIsStalled, long now) {
    int most = !boardIsStalled ? capacity : now - sentAt >= TRY_BOARD_EVERY ? 1 : 0;
    List<T> due = new ArrayList<>();
    while (due.size() < most && !unsent.isEmpty()) {
      due.add(unsent.removeFirst());
      sentAt = now;
    }
    return due;
  }
}
