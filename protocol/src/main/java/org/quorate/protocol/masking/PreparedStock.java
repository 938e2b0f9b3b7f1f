package org.quorate.protocol.masking;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;

/**
 * A sealer's prepared sessions. Each suits one shape of ballot, and is made before anyone asks. So
 * the stock starts with each shape in proportion to its members, and then replaces what is taken.
 * It never fills with sessions that nobody wants, and none is thrown away. Thread-safe.
 */
final class PreparedStock {
  /** Steps of this fraction of the roll spread evenly over it. */
  private static final double GOLDEN = (Math.sqrt(5) - 1) / 2;

  private final Parameters parameters;
  private final PreparedSession.Maker maker;
  private final Map<BallotShape, Deque<PreparedSession>> ready = new HashMap<>();
  private final Deque<BallotShape> toReplace = new ArrayDeque<>();
  private double place;
  private int size;
  private volatile boolean forgotten;

  PreparedStock(Manifest manifest, RandomGenerator random) {
    parameters = manifest.parameters();
    maker = new PreparedSession.Maker(manifest, random);
  }

  void prepare(int count) {
    List<BallotShape> shapes = Stream.generate(this::nextShape).limit(count).toList();
    List<PreparedSession> made = maker.make(shapes);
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

  synchronized int size() {
    return size;
  }

  /** Returns a session of each shape, and makes those that are not in stock. */
  List<PreparedSession.Unpacked> take(List<BallotShape> shapes) {
    List<Optional<PreparedSession>> found = shapes.stream().map(this::poll).toList();
    List<BallotShape> lacking =
        IntStream.range(0, shapes.size())
            .filter(i -> found.get(i).isEmpty())
            .mapToObj(shapes::get)
            .toList();
    Iterator<PreparedSession> made = maker.make(lacking).iterator();
    return PreparedSession.unpack(
        found.stream().map(session -> session.orElseGet(made::next)).toList());
  }

  private synchronized Optional<PreparedSession> poll(BallotShape shape) {
    Deque<PreparedSession> own = ready.get(shape);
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
