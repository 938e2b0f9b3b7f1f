package org.quorate.authority.issuing;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.quorate.authority.identity.Authority;
import org.quorate.base.CpuUse;
import org.quorate.base.HeapShare;
import org.quorate.base.MachineUse;
import org.quorate.group.Entropy;
import org.quorate.net.Metrics;
import org.quorate.protocol.masking.Sealer;
import org.quorate.protocol.scheme.BallotScheme;

/**
 * Keeps a sealer stocked with prepared sessions and kits, by the {@link StockRule}. They are made
 * on a thread of their own, so no waiting voter pays for them. When the stock runs out, an open
 * prepares its own.
 */
final class SessionStock implements AutoCloseable {
  /** Nobody waits for a deeper stock, so it takes a quarter of the cores at most. */
  private static final int RESTS_PER_WORK =
      Math.ceilDiv(4, Runtime.getRuntime().availableProcessors()) - 1;

  private static final long PERIOD = TimeUnit.MILLISECONDS.toNanos(StockRule.PERIOD);

  private final Sealer sealer;
  private final VotingHours hours;
  private final StockRule rule;
  private final Thread thread;

  SessionStock(Authority self, VotingHours hours, Metrics metrics) {
    this.hours = hours;
    sealer =
        BallotScheme.of(self.manifest()).sealer(self.number(), self.election(), self.secrets());
    int servers = self.listing().servers().size();
    long heap = HeapShare.bytes();
    rule = StockRule.of(self.parameters(), servers, heap, sealer.kitBytes());
    metrics.gauge("quorate.booth.prepared", "Sessions prepared and unused", sealer::prepared);
    metrics.gauge("quorate.booth.kits", "Kits for escrow slots, prepared and unused", sealer::kits);
    thread = Thread.ofPlatform().daemon().name("cast-stock").unstarted(this::refill);
    if (self.definition().makesBallots()) {
      thread.start();
    }
  }

  Sealer sealer() {
    return sealer;
  }

  /** Call it after sessions have been opened. */
  void used() {
    if (sealer.prepared() + StockRule.BULK <= StockRule.LEAST) {
      LockSupport.unpark(thread);
    }
  }

  /** Drops every secret that an earlier run from the same memory may have used. */
  void forget() {
    Entropy.discardBuffers();
    sealer.forgetSessions();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void refill() {
    CpuUse cpu = new CpuUse();
    MachineUse machine = new MachineUse();
    long start = System.nanoTime();
    long made = 0;
    while (!Thread.currentThread().isInterrupted()) {
      long now = System.nanoTime();
      int prepared = sealer.prepared();
      long millis = TimeUnit.NANOSECONDS.toMillis(now - start);
      double busy = Math.max(cpu.share(), machine.share());
      StockRule.Duty duty = rule.next(prepared, made - prepared, sealer.kits(), busy, millis);
      if (duty == StockRule.Duty.REST || hours.closed() != null) {
        LockSupport.parkNanos(this, PERIOD);
        continue;
      }
      if (duty == StockRule.Duty.KITS) {
        sealer.prepareKits(StockRule.BULK);
      } else {
        sealer.prepare(StockRule.BULK);
        made += StockRule.BULK;
      }
      if (duty != StockRule.Duty.REPLACE) {
        LockSupport.parkNanos(this, Math.min(PERIOD, RESTS_PER_WORK * (System.nanoTime() - now)));
      }
    }
  }
}
