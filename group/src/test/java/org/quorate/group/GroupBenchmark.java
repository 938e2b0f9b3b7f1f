package org.quorate.group;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Prints what each operation costs on one core, as the best and the median of many short rounds.
 * The optional argument is a pattern for the names to run.
 *
 * <pre>
 * java --add-modules=jdk.incubator.vector -cp group/target/classes:group/target/test-classes \
 *     org.quorate.group.GroupBenchmark
 * </pre>
 */
final class GroupBenchmark {
  private static final long WARM_NANOS = 700_000_000;
  private static final long ROUND_NANOS = 5_000_000;
  private static final int ROUNDS = 60;

  private final Random random = new Random(1);
  private final Pattern filter;

  @SuppressWarnings("unused") // Keeps results alive.
  private volatile Object sink;

  private GroupBenchmark(Pattern filter) {
    this.filter = filter;
  }

  public static void main(String[] args) {
    long start = System.nanoTime();
    Group.warmUp();
    System.out.printf("%s, warm in %.2f s%n", Group.backend(), (System.nanoTime() - start) / 1e9);
    GroupBenchmark benchmark = new GroupBenchmark(Pattern.compile(args.length > 0 ? args[0] : ""));
    benchmark.field(Group.active());
    benchmark.points();
    benchmark.combinations();
    benchmark.signatures();
  }

  private <E> void field(Backend<E> backend) {
    Field<E> field = backend.field;
    E a = field.create();
    field.copy(a, backend.d);
    Edwards<E> edwards = new Edwards<>(backend);
    Extended<E> point = new Extended<>(backend);
    edwards.prepare(point);
    repeat("field multiply", field.lanes, () -> field.multiply(a, a, backend.d));
    repeat("field square", field.lanes, () -> field.square(a, a));
    repeat("curve add", field.lanes, () -> edwards.addAffine(point));
    repeat("curve double", 4 * field.lanes, () -> edwards.doubleRepeatedly(point, 4));
    Scalar[] s = {Scalar.random(), Scalar.random()};
    repeat("scalar multiply", 1, () -> s[0] = s[0].multiply(s[1]));
    repeat("scalar random", 1, () -> s[0] = Scalar.random());
  }

  private void points() {
    Point[] pair = points(2);
    time("point add", 1, () -> pair[0].add(pair[1]));
    for (int count : new int[] {1, 8, 256}) {
      Point[] points = points(count);
      List<byte[]> encodings = List.of(Point.encodeAll(points));
      Scalar secret = Scalar.random();
      time("decode x" + count, count, () -> Point.decodeAll(encodings));
      time(
          "encode x" + count,
          count,
          () -> Point.encodeAll(Arrays.stream(points).map(Point::negate).toList()));
      time("multiply x" + count, count, () -> Point.multiplyAll(secret, points));
    }
  }

  private void combinations() {
    FixedBase[] bases = Arrays.stream(points(37)).map(FixedBase::of).toArray(FixedBase[]::new);
    for (int[] shape : new int[][] {{1, 1}, {64, 1}, {64, 3}, {1, 37}}) {
      Sums sums = new Sums();
      for (int i = 0; i < shape[0]; i++) {
        Sums.Sum sum = sums.next();
        IntStream.range(0, shape[1]).forEach(term -> sum.add(Scalar.random(), bases[term]));
      }
      time("fixed term, " + shape[0] + " sums of " + shape[1], shape[0] * shape[1], sums::evaluate);
    }
    for (int count : new int[] {8, 21, 42, 210, 1260, 50_000}) {
      Point[] points = points(count);
      MultiScalar sum = new MultiScalar();
      for (int i = 0; i < count; i++) {
        sum.add(i % 2 == 0 ? Scalar.random() : Scalar.random128(), points[i]);
      }
      time("multi-scalar term, half short, x" + count, count, sum::evaluate);
    }
  }

  private void signatures() {
    for (int count : new int[] {1, 2, 4, 8, 64}) {
      List<SigningKey> keys =
          IntStream.range(0, count).mapToObj(_ -> SigningKey.generate()).toList();
      List<byte[]> messages = Collections.nCopies(count, new byte[100]);
      byte[][] signatures = SigningKey.signAll(keys, "label", messages);
      List<Schnorr.Claim> claims = new ArrayList<>();
      for (int i = 0; i < count; i++) {
        claims.add(
            new Schnorr.Claim(keys.get(i).verifyingKey(), "label", messages.get(i), signatures[i]));
      }
      time("sign x" + count, count, () -> SigningKey.signAll(keys, "label", messages));
      time("verify x" + count, count, () -> Schnorr.verifyAll(claims));
    }
  }

  /** Returns points as they come off the wire. */
  private Point[] points(int count) {
    List<Point> points = new ArrayList<>(List.of(Point.BASE.multiply(Scalar.random(random))));
    while (points.size() < count) {
      points.add(points.getLast().add(Point.BASE));
    }
    return Point.decodeAll(List.of(Point.encodeAll(points)));
  }

  private void repeat(String name, int items, Runnable operation) {
    int times = 1000;
    time(
        name,
        items * times,
        () -> {
          for (int i = 0; i < times; i++) {
            operation.run();
          }
          return operation;
        });
  }

  private void time(String name, int items, Supplier<Object> operation) {
    if (filter.matcher(name).find()) {
      nanosPerCall(operation, WARM_NANOS);
      double[] rounds = new double[ROUNDS];
      Arrays.setAll(rounds, _ -> nanosPerCall(operation, ROUND_NANOS) / items);
      Arrays.sort(rounds);
      System.out.printf("%-40s %10.1f %10.1f ns%n", name, rounds[0], rounds[ROUNDS / 2]);
    }
  }

  private double nanosPerCall(Supplier<Object> operation, long duration) {
    long start = System.nanoTime();
    long elapsed;
    int calls = 0;
    do {
      sink = operation.get();
      calls++;
      elapsed = System.nanoTime() - start;
    } while (elapsed < duration);
    return (double) elapsed / calls;
  }
}
