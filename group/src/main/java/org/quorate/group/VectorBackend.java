package org.quorate.group;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Decides whether vectors pay on this machine, and gets the vector kernels compiled. */
final class VectorBackend {
  static final Backend<double[]> INSTANCE = new Backend<>(name(), new VectorField());

  /** Two lanes are no faster than the scalar back end. */
  private static final int MIN_LANES = 4;

  /** Ample for the compiler on a crowded machine. After it, the scalar back end stays. */
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /** Calls after which HotSpot normally queues a method for its optimising compiler. */
  private static final int EAGER_CALLS = 7_000;

  private static final int CALLS_PER_ROUND = 100;
  private static final Duration PAUSE = Duration.ofMillis(5);

  private VectorBackend() {}

  private static String name() {
    boolean x86 = List.of("amd64", "x86_64").contains(System.getProperty("os.arch"));
    return !x86 || VectorField.LANES < MIN_LANES
        ? "vector"
        : VectorField.LANES == MIN_LANES ? "avx2" : "avx512";
  }

  /** Says whether there are wide vectors, fused multiply-add and a compiler that uses them. */
  static boolean suitsThisMachine() {
    HotSpotDiagnosticMXBean vm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    return VectorField.LANES >= MIN_LANES
        && vm != null
        && vm.getVMOption("UseFMA").getValue().equals("true")
        && vm.getVMOption("UseCompiler").getValue().equals("true")
        && vm.getVMOption("TieredStopAtLevel").getValue().equals("4");
  }

  /**
   * Runs each kernel until it is compiled, and says whether all were. Until then a kernel allocates
   * an object for every vector, and afterwards nothing, which is a surer sign than any timing.
   */
  static boolean compile() {
    return compile(kernels(INSTANCE));
  }

  static boolean compile(List<Runnable> kernels) {
    ThreadMXBean thread = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    if (thread == null || thread.getCurrentThreadAllocatedBytes() < 0) {
      return false;
    }
    List<Runnable> cold = new ArrayList<>(kernels);
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    for (int calls = 0; !cold.isEmpty(); calls += CALLS_PER_ROUND) {
      if (System.nanoTime() - deadline > 0) {
        return false;
      }
      if (calls > EAGER_CALLS) {
        LockSupport.parkNanos(PAUSE.toNanos());
      }
      cold.removeIf(kernel -> runsWithoutAllocating(kernel, thread));
    }
    return true;
  }

  private static boolean runsWithoutAllocating(Runnable kernel, ThreadMXBean thread) {
    long before = thread.getCurrentThreadAllocatedBytes();
    for (int i = 0; i < CALLS_PER_ROUND; i++) {
      kernel.run();
    }
    return thread.getCurrentThreadAllocatedBytes() == before;
  }

  /** Returns a call of every method that uses the Vector API, but for ML-KEM's. */
  private static <E> List<Runnable> kernels(Backend<E> backend) {
    Field<E> field = backend.field;
    E a = backend.d;
    E out = field.create();
    E other = field.create();
    E table = field.createTable(field.sharedChoices);
    long[] bits = new long[field.lanes];
    E even = field.createWeights();
    E odd = field.createWeights();
    VectorSha512 hash = new VectorSha512();
    return List.of(
        hash::extend,
        hash::compress,
        () -> field.multiply(out, a, a),
        () -> field.square(out, a),
        () -> field.combine(out, 1, a, -1, a),
        () -> field.butterfly(out, other, 1, a, a),
        () -> field.select(out, 1, a, a),
        () -> field.zerosAndOdds(a),
        () -> field.weigh(even, odd, backend.one, 0),
        () -> field.lookUp(out, table, 0, even),
        () -> field.lookUpShared(out, other, out, table, bits, 0, 1));
  }
}
