package org.quorate.group;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Looks for timing that depends on a secret scalar. It times each operation on the scalar 1 and on
 * random scalars, in random order, and prints Welch's t for the faster 90% of the samples. A value
 * beyond about 4.5 suggests a leak. The last line is a control that must leak. Run it like {@link
 * GroupBenchmark}.
 */
final class TimingProbe {
  private static final int SAMPLES = 100_000;

  @SuppressWarnings("unused") // Keeps results alive.
  private static volatile Object sink;

  private TimingProbe() {}

  public static void main(String[] args) {
    Group.warmUp();
    System.out.println(Group.backend());
    Point[] points = {Point.BASE, Point.BASE.negate()};
    probe("scalar arithmetic", s -> s.square().add(s).negate().encode());
    probe("fixed base, encoded", s -> FixedBase.BASE.multiply(s).encode());
    probe("two variable bases, encoded", s -> Point.encodeAll(Point.multiplyAll(s, points)));
    VectorKem lanes = new VectorKem();
    List<byte[]> key = List.of(new MlKem(new Random(1)).publicKey());
    probe("ML-KEM in lanes, by its message", s -> lanes.encapsulate(key, List.of(s.encode())));
    probe("control: variable time", s -> new MultiScalar().add(s, Point.BASE).evaluate());
  }

  private static void probe(String name, Function<Scalar, Object> operation) {
    Random random = new Random(1);
    boolean[] fixed = new boolean[SAMPLES];
    Scalar[] inputs = new Scalar[SAMPLES];
    for (int i = 0; i < SAMPLES; i++) {
      fixed[i] = random.nextBoolean();
      inputs[i] = Scalar.select(fixed[i] ? 1 : 0, Scalar.random(random), Scalar.ONE);
    }
    double[] nanos = new double[SAMPLES];
    for (int pass = 0; pass < 2; pass++) {
      for (int i = 0; i < SAMPLES; i++) {
        long start = System.nanoTime();
        sink = operation.apply(inputs[i]);
        nanos[i] = (double) (System.nanoTime() - start);
      }
    }
    double cutoff = Arrays.stream(nanos).sorted().toArray()[SAMPLES * 9 / 10];
    Summary one = summarise(nanos, cutoff, fixed, true);
    Summary any = summarise(nanos, cutoff, fixed, false);
    double t = (one.mean - any.mean) / Math.sqrt(one.squaredError + any.squaredError);
    System.out.printf("%-30s %9.1f ns %9.1f ns   t = %.1f%n", name, one.mean, any.mean, t);
  }

  private record Summary(double mean, double squaredError) {}

  private static Summary summarise(double[] nanos, double cutoff, boolean[] fixed, boolean wanted) {
    double[] kept =
        IntStream.range(0, nanos.length)
            .filter(i -> fixed[i] == wanted && nanos[i] <= cutoff)
            .mapToDouble(i -> nanos[i])
            .toArray();
    double mean = Arrays.stream(kept).average().orElseThrow();
    double variance = Arrays.stream(kept).map(x -> (x - mean) * (x - mean)).average().orElseThrow();
    return new Summary(mean, variance / kept.length);
  }
}
