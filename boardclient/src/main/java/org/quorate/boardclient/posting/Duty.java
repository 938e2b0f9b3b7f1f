package org.quorate.boardclient.posting;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Require;

/**
 * A worker's answer to a ping: where its replica wants ballots. Each worker that has ballots sends
 * a batch at every beat, and a batch costs all replicas much the same whatever its size. So a
 * replica names few workers. It is only advice: every worker takes any ballot.
 *
 * @param cores of the worker that answers
 * @param beatMs the time between its batches, or 0 if ballots do not wait for each other
 * @param workers those on duty, from 0, or none if it has not been told yet
 */
public record Duty(int cores, int beatMs, List<Integer> workers) {
  public static final int MOST_WORKERS = 1024;

  /** Ballots a second for one worker on duty: enough to fill the vector lanes at each beat. */
  private static final int RATE_PER_WORKER = 2000;

  /**
   * A small worker takes this many for each of its cores, since it also sends each ten times. One
   * core is left for its peers' batches, or half of the only one. See
   * journal/thousand-machines-again.md.
   */
  private static final int RATE_PER_CORE = 500;

  private static final int MOST_IN_A_BYTE = 255;

  public Duty {
    Require.that(cores > 0 && beatMs >= 0, "a worker has cores, and a beat is not negative");
    workers = List.copyOf(workers);
  }

  /** How many ballots a second a worker of this size is meant to take. */
  public static int rateFor(int cores) {
    return Math.clamp((cores - 1L) * RATE_PER_CORE, RATE_PER_CORE / 2, RATE_PER_WORKER);
  }

  /**
   * The worker, from 0, that has this rank in a healthy replica's order of duty. A batch goes to
   * each peer's worker with its origin's number, so replicas must begin at different numbers. The
   * step between ranks shares no factor with the number of workers, so each worker has one rank.
   */
  public static int worker(int rank, int replica, int replicas, int workers) {
    int step = replicas + 1;
    while (gcd(step, workers) > 1) {
      step++;
    }
    return (rank * step + replica - 1) % workers;
  }

  private static int gcd(int a, int b) {
    return b == 0 ? a : gcd(b, a % b);
  }

  public byte[] encode() {
    return new ByteWriter()
        .u8(Math.min(cores, MOST_IN_A_BYTE))
        .u8(Math.min(beatMs, MOST_IN_A_BYTE))
        .countedList(workers, (worker, out) -> out.u16(worker))
        .bytes();
  }

  /** Decodes untrusted bytes, or throws {@link IllegalArgumentException}. */
  public static Duty decode(byte[] bytes) {
    return ByteReader.whole(
        bytes, in -> new Duty(in.u8(), in.u8(), in.countedList(MOST_WORKERS, ByteReader::u16)));
  }
}
