package org.quorate.protocol.batch;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Malformed;
import org.quorate.group.Bisection;
import org.quorate.group.MultiScalar;
import org.quorate.group.Point;
import org.quorate.group.Schnorr;
import org.quorate.group.Sums;

/**
 * Independent items that pass through the same stages together. The code of a stage speaks of one
 * item, while its curve arithmetic is done once for all of them, which fills the vector lanes.
 *
 * <p>A stage refuses an item by throwing {@link Malformed}. That item keeps its place and its
 * cause, and takes no part in later stages.
 */
public final class StagedBatch<T> {
  private final List<Result<T>> items;

  private StagedBatch(List<Result<T>> items) {
    this.items = items;
  }

  public static <T> StagedBatch<T> of(List<T> values) {
    return new StagedBatch<>(values.stream().map(Result::of).toList());
  }

  public List<Result<T>> results() {
    return items;
  }

  /** Returns every value, for stages that cannot refuse. */
  public List<T> values() {
    return items.stream().map(Result::value).toList();
  }

  /** The items that no stage has refused. */
  public List<T> left() {
    List<T> left = new ArrayList<>(items.size());
    for (Result<T> item : items) {
      if (item.ok()) {
        left.add(item.value());
      }
    }
    return left;
  }

  /** Applies a stage to each item that is left. */
  public <U> StagedBatch<U> each(Function<T, U> stage) {
    List<Result<U>> next = new ArrayList<>(items.size());
    for (Result<T> item : items) {
      next.add(
          item.ok() ? attempt(stage, item.value()) : Result.refused(item.refusal(), item.cause()));
    }
    return new StagedBatch<>(next);
  }

  /** Computes one value per item that is left in a single call, and hands each item its own. */
  public <V, U> StagedBatch<U> together(
      Function<List<T>, List<V>> compute, BiFunction<T, V, U> then) {
    List<T> left = left();
    Iterator<V> computed = (left.isEmpty() ? List.<V>of() : compute.apply(left)).iterator();
    return each(item -> then.apply(item, computed.next()));
  }

  /**
   * Gathers any number of inputs from each item, maps them all in a single call, and hands each
   * item its own outputs. {@code inputs} must not throw.
   */
  public <I, O, U> StagedBatch<U> pooled(
      Function<T, List<I>> inputs,
      Function<List<I>, List<O>> compute,
      BiFunction<T, List<O>, U> then) {
    return pooled(inputs, _ -> null, (pool, _) -> compute.apply(pool), then);
  }

  /** A pooled stage that decodes one point for each input, and may be given their roots. */
  public interface Decoding<I, O> {
    List<O> apply(List<I> inputs, byte @Nullable [] roots);
  }

  /**
   * The same, where items may have {@link Roots}. Those are used, and hold true ones afterwards.
   */
  public <I, O, U> StagedBatch<U> pooled(
      Function<T, List<I>> inputs,
      Function<T, @Nullable Roots> roots,
      Decoding<I, O> compute,
      BiFunction<T, List<O>, U> then) {
    return together(
        left -> {
          List<I> pool = new ArrayList<>();
          List<@Nullable Roots> each = new ArrayList<>(left.size());
          int[] ends = new int[left.size()];
          for (int i = 0; i < ends.length; i++) {
            pool.addAll(inputs.apply(left.get(i)));
            each.add(roots.apply(left.get(i)));
            ends[i] = pool.size();
          }
          return slices(Roots.pooled(each, ends, joined -> compute.apply(pool, joined)), ends);
        },
        then);
  }

  /** Decodes each item's points, and refuses an item with one that is not canonical. */
  public <U> StagedBatch<U> decode(
      Function<T, List<byte[]>> encoded, BiFunction<T, List<Point>, U> then) {
    return pooled(
        encoded,
        all -> decodeAll(all, null),
        (item, points) -> then.apply(item, points.stream().map(Result::value).toList()));
  }

  /** Decodes points, and refuses each one that is not canonical. */
  public static List<Result<Point>> decodeAll(List<byte[]> encoded, byte @Nullable [] roots) {
    List<Result<Point>> points = new ArrayList<>(encoded.size());
    for (@Nullable Point point : Point.decodeAll(encoded, roots)) {
      points.add(
          point == null
              ? Result.refused(Refusal.MALFORMED, "a point is not canonical")
              : Result.of(point));
    }
    return points;
  }

  /**
   * Evaluates each item's linear combinations in constant time. {@code terms} takes a new sum from
   * its supplier for each combination, and must not throw. The points come with their encodings.
   */
  public <U> StagedBatch<U> combine(
      BiConsumer<T, Supplier<Sums.Sum>> terms, BiFunction<T, List<Point>, U> then) {
    return together(
        left -> {
          Sums sums = new Sums();
          int[] ends = new int[left.size()];
          int[] count = {0};
          for (int i = 0; i < ends.length; i++) {
            terms.accept(
                left.get(i),
                () -> {
                  count[0]++;
                  return sums.next();
                });
            ends[i] = count[0];
          }
          return slices(List.of(sums.evaluateAndEncode()), ends);
        },
        then);
  }

  /**
   * Checks each item's equations in one multi-scalar multiplication, and refuses those that fail.
   * {@code equations} must give every equation a fresh random coefficient of its own.
   */
  public StagedBatch<T> check(
      BiConsumer<T, MultiScalar> equations, Function<T, Refusal.Refused> refusal) {
    return keep(
        left ->
            Bisection.check(
                left.size(),
                (from, to) -> {
                  MultiScalar sum = new MultiScalar();
                  left.subList(from, to).forEach(item -> equations.accept(item, sum));
                  return sum.isIdentity();
                }),
        refusal);
  }

  /** Checks one signature for each item, and refuses those that fail. */
  public StagedBatch<T> verify(
      Function<T, Schnorr.Claim> claim, Supplier<Refusal.Refused> refusal) {
    return keep(left -> Schnorr.verifyAll(left.stream().map(claim).toList()), _ -> refusal.get());
  }

  private StagedBatch<T> keep(
      Function<List<T>, boolean[]> test, Function<T, Refusal.Refused> refusal) {
    return together(
        left -> {
          boolean[] passed = test.apply(left);
          return IntStream.range(0, passed.length).mapToObj(i -> passed[i]).toList();
        },
        (item, passed) -> {
          if (!passed) {
            throw refusal.apply(item);
          }
          return item;
        });
  }

  private static <O> List<List<O>> slices(List<O> all, int[] ends) {
    List<List<O>> slices = new ArrayList<>(ends.length);
    int from = 0;
    for (int end : ends) {
      // A copy, so that an item that lives long does not keep its whole batch alive.
      slices.add(List.copyOf(all.subList(from, end)));
      from = end;
    }
    return slices;
  }

  private static <T, U> Result<U> attempt(Function<T, U> stage, T item) {
    try {
      return Result.of(stage.apply(item));
    } catch (Refusal.Refused e) {
      return Result.refused(e.refusal(), String.valueOf(e.getMessage()));
    } catch (Malformed e) {
      return Result.refused(Refusal.MALFORMED, String.valueOf(e.getMessage()));
    }
  }
}
