package org.quorate.protocol.masking;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.definition.Parameters;

/**
 * A sealer's prepared sessions, or its kits. Each suits one shape of ballot, and is made before
 * anyone asks. So the stock starts with each shape in proportion to its members, and then replaces
 * what is taken. It never fills with items that nobody wants, and none is thrown away. Thread-safe.
 */
public final class Stock<T> {
  /** Steps of this fraction of the roll spread evenly over it. */
  private static final double GOLDEN = (Math.sqrt(5) - 1) / 2;

  private final Parameters parameters;
  private final Function<List<BallotShape>, List<T>> maker;
  private final Map<BallotShape, Deque<T>> ready = new HashMap<>();
  private final Deque<BallotShape> toReplace = new ArrayDeque<>();
  private double place;
  private int size;
  private volatile boolean forgotten;

  /** {@code maker} makes one item of each shape. */
  public Stock(Parameters parameters, Function<List<BallotShape>, List<T>> maker) {
    this.parameters = parameters;
    this.maker = maker;
  }

  public void prepare(int count) {
    List<BallotShape> shapes = Stream.generate(this::nextShape).limit(count).toList();
    List<T> made = maker.apply(shapes);
    synchronized (this) {
      for (int i = 0; i < count; i++) {
        ready.computeIfAbsent(shapes.get(i), _ -> new ArrayDeque<>()).add(made.get(i));
      }
      size += count;
    }
  }

  /** Ends every session that came from it, or ever will. */
  synchronized void forget() {
    forgotten = true;
    ready.clear();
  }

  boolean isForgotten() {
    return forgotten;
  }

  public synchronized int size() {
    return size;
  }

  /** Takes one out, if it has any of this shape. */
  public synchronized Optional<T> poll(BallotShape shape) {
    Deque<T> own = ready.get(shape);
    if (own == null || own.isEmpty()) {
      return Optional.empty();
    }
    size--;
    toReplace.add(shape);
    return Optional.of(own.remove());
  }

  private synchronized BallotShape nextShape() {
    if (!toReplace.isEmpty()) {
      return toReplace.remove();
    }
    place = (place + GOLDEN) % 1;
    return parameters.shape((int) (place * parameters.voters()));
  }
}
