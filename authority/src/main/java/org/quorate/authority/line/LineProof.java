package org.quorate.authority.line;

import static org.quorate.protocol.line.CastingLimits.LONG_HOLD;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.line.Waiting.Kind;

/**
 * Proves to a held member that other authorities keep members waiting too, so that she stays. It
 * keeps this server's own statements and the latest of each other authority. Thread-safe.
 *
 * @param <S> a signed statement
 */
public final class LineProof<S> {
  /** How often a server signs anew while it keeps members waiting. */
  private static final int SIGNS_EVERY = 1_000;

  /** How often it checks one authority's statement of a kind, however many that sends. */
  private static final int CHECKS_EVERY = 500;

  /** A sealer shows no statement that is older. A member allows more, for her clock's error. */
  public static final int SHOWN_FOR = 10_000;

  /** A request that may come to need the proof. */
  public interface Doubter<S> {
    /** Whether it has been answered, or its member has left. */
    boolean isOver();

    void show(List<S> statements);
  }

  private record Dated<T>(T value, long at) {}

  /** All that concerns one kind of request. */
  private final class Topic {
    final Map<Integer, Dated<S>> heard = new HashMap<>();
    final Map<Integer, Long> checkedAt = new HashMap<>();

    /** Those that have not been shown the proof, oldest first. */
    final Queue<Dated<Doubter<S>>> unshown = new ArrayDeque<>();

    @Nullable Dated<S> own;
  }

  private final int others;
  private final Function<Kind, S> signer;
  private final Topic opens = new Topic();
  private final Topic posts = new Topic();
  private volatile Map<Kind, S> own = Map.of();

  /** A proof has {@code threshold} - 1 statements, since the sealer's beat is its own word. */
  public LineProof(int threshold, Function<Kind, S> signer) {
    this.others = threshold - 1;
    this.signer = signer;
  }

  /** The statements that this server adds to its replies to frames. */
  public Map<Kind, S> own() {
    return own;
  }

  /** Whether to check a statement of that authority's now. Asking uses up its turn. */
  public synchronized boolean takesTurn(int authority, Kind kind, long now) {
    Long last = topic(kind).checkedAt.get(authority);
    if (last != null && now - last < CHECKS_EVERY) {
      return false;
    }
    topic(kind).checkedAt.put(authority, now);
    return true;
  }

  /** Keeps another authority's statement, which the caller has checked. */
  public synchronized void hear(int authority, Kind kind, S statement, long signedAt) {
    topic(kind).heard.put(authority, new Dated<>(statement, signedAt));
  }

  /** The request is shown the proof once, as soon as it has been held long and there is one. */
  public synchronized void hold(Kind kind, Doubter<S> request, long now) {
    topic(kind).unshown.add(new Dated<>(request, now));
  }

  /** The newest statements that make a proof, or none if too few are fresh. */
  public synchronized List<S> proof(Kind kind, long now) {
    List<S> fresh =
        topic(kind).heard.values().stream()
            .filter(statement -> now - statement.at < SHOWN_FOR)
            .sorted(Comparator.comparingLong(statement -> -statement.at))
            .limit(others)
            .map(Dated::value)
            .toList();
    return fresh.size() == others ? fresh : List.of();
  }

  /**
   * Call it at every tick, from one timer.
   *
   * @param keepsWaiting whether this server is keeping members waiting at that kind of request
   */
  public void tick(Predicate<Kind> keepsWaiting, long now) {
    Map<Kind, S> signed = new EnumMap<>(Kind.class);
    for (Kind kind : Kind.values()) {
      Topic topic = topic(kind);
      if (topic.own == null || now - topic.own.at >= SIGNS_EVERY) {
        topic.own = keepsWaiting.test(kind) ? new Dated<>(signer.apply(kind), now) : null;
      }
      if (topic.own != null) {
        signed.put(kind, topic.own.value);
      }
      List<S> proof = proof(kind, now);
      takeDue(topic, !proof.isEmpty(), now).forEach(request -> request.show(proof));
    }
    own = Collections.unmodifiableMap(signed);
  }

  private synchronized List<Doubter<S>> takeDue(Topic topic, boolean hasProof, long now) {
    topic.unshown.removeIf(request -> request.value.isOver());
    List<Doubter<S>> due = new ArrayList<>();
    while (hasProof && !topic.unshown.isEmpty() && now - topic.unshown.element().at >= LONG_HOLD) {
      due.add(topic.unshown.remove().value);
    }
    return due;
  }

  private Topic topic(Kind kind) {
    return kind == Kind.OPENS ? opens : posts;
  }
}
