package org.quorate.group;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Chooses the back end that does the arithmetic. Both give the same results.
 *
 * <p>A process starts on the scalar back end, since vector code is hundreds of times slower until
 * the optimising compiler has seen it. {@link #warmUp} gets it compiled and then switches, and runs
 * in the background by itself once the process has done a fair amount of work. The system property
 * {@code quorate.group.backend} overrides the choice: {@code scalar} never switches, and {@code
 * vector} uses vectors from the start, whatever the hardware.
 */
public final class Group {
  // "scalar" rules the vector code out, at 3.7 to 5.6 times the CPU for full batches. "vector"
  // skips the warm-up of 0.3 to 0.5 s, but a cold set-up and ballot then took 0.76 s in place of
  // 0.43. Neither gains speed, so it is unset. Set it to test one back end, or if a JVM's vector
  // code is suspect. See journal/scalar-against-vector.md.
  private static final String PROPERTY = "quorate.group.backend";
  private static final String CHOICE = System.getProperty(PROPERTY, "auto");
  private static final AtomicBoolean WARMING_IN_BACKGROUND = new AtomicBoolean();

  /** A process that has decoded or encoded this many points is doing more than casting a vote. */
  private static final int POINTS_BEFORE_WARM_UP = 10_000;

  private static final AtomicLong POINTS = new AtomicLong();

  private static volatile Backend<?> active = initial();
  private static boolean warmed;

  private Group() {}

  /**
   * Prepares the fastest back end and switches to it. Call it once before long work. It blocks
   * while the compiler works, and other threads carry on with the scalar back end meanwhile.
   */
  public static synchronized void warmUp() {
    if (warmed || CHOICE.equals("scalar") || !hasVectorModule()) {
      return;
    }
    warmed = true;
    if (VectorBackend.suitsThisMachine() && VectorBackend.compile()) {
      active = VectorBackend.INSTANCE;
    }
  }

  /** Runs {@link #warmUp} on a daemon thread. */
  public static void warmUpInBackground() {
    if (!WARMING_IN_BACKGROUND.getAndSet(true)) {
      Thread.ofPlatform().name("group-warm-up").daemon().start(Group::warmUp);
    }
  }

  /** Names the back end in use: "scalar", "avx2", "avx512" or "vector" on other processors. */
  public static String backend() {
    return active.name;
  }

  static Backend<?> active() {
    return active;
  }

  /** Returns the back end for decoding or encoding, where a lone item gains nothing from lanes. */
  static Backend<?> backendFor(int items) {
    return backendFor(active, items);
  }

  static Backend<?> backendFor(Backend<?> preferred, int items) {
    if (!WARMING_IN_BACKGROUND.get() && POINTS.addAndGet(items) >= POINTS_BEFORE_WARM_UP) {
      warmUpInBackground();
    }
    return items > 1 ? preferred : Backend.SCALAR;
  }

  private static Backend<?> initial() {
    return switch (CHOICE) {
      case "auto", "scalar" -> Backend.SCALAR;
      case "vector" -> {
        if (!hasVectorModule()) {
          throw new IllegalStateException(
              "the vector back end needs java --add-modules=jdk.incubator.vector");
        }
        yield VectorBackend.INSTANCE;
      }
      default ->
          throw new IllegalStateException(
              PROPERTY + " is \"" + CHOICE + "\"; set it to auto, scalar or vector");
    };
  }

  private static boolean hasVectorModule() {
    return ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent();
  }
}
