package org.quorate.desk.control;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.quorate.base.CpuUse;
import org.quorate.base.Futures;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.roll.Credential;
import org.quorate.voter.casting.SiteLights;
import org.quorate.voter.casting.VotingClient;
import org.quorate.voter.visit.Verdict;

/**
 * Members who come at a steady rate, each with the real client and her own connections, and cast
 * random answers at once. Each wait counts from the moment that she was due.
 */
record RehearsalCrowd(Manifest manifest, SiteLights lights, Duration patience) {
  /**
   * What they met.
   *
   * @param offered members a second
   * @param perSecond receipts a second, from the first arrival to the last receipt
   * @param medianMs of the waits that ended with a receipt, as is the 99th percentile
   * @param ownBusy the percentage of its cores that this process used while they came
   */
  record Figures(
      double offered,
      int came,
      int receipts,
      double perSecond,
      long medianMs,
      long p99Ms,
      int ownBusy) {}

  Figures run(List<String> codes, double perSecond) throws IOException, InterruptedException {
    int cores = Runtime.getRuntime().availableProcessors();
    Queue<Long> waits = new ConcurrentLinkedQueue<>();
    AtomicLong lastReceipt = new AtomicLong();
    List<CompletableFuture<?>> visits = new ArrayList<>();
    try (HttpNetwork sockets = HttpNetwork.client(cores);
        VotingClient client = new VotingClient(manifest, sockets, cores)) {
      CpuUse cpu = new CpuUse();
      long began = System.nanoTime();
      for (String code : codes) {
        long due = began + (long) (visits.size() * 1e9 / perSecond);
        Thread.sleep(Duration.ofNanos(due - System.nanoTime()));
        Network own = sockets.withOwnConnections();
        Credential credential = Credential.parse(manifest, code);
        visits.add(
            client
                .atHome(own)
                .readingLights(lights)
                .vote(credential, randomAnswers(credential))
                .whenComplete(
                    (verdict, _) -> {
                      if (verdict instanceof Verdict.Receipt) {
                        waits.add((System.nanoTime() - due) / 1_000_000);
                        lastReceipt.accumulateAndGet(System.nanoTime() - began, Math::max);
                      }
                      own.close();
                    }));
      }
      int busy = (int) Math.round(100 * cpu.share());
      Futures.awaitAll(visits, patience);
      long[] sorted = waits.stream().mapToLong(Long::longValue).sorted().toArray();
      int served = sorted.length;
      return served == 0
          ? new Figures(perSecond, codes.size(), 0, 0, 0, 0, busy)
          : new Figures(
              perSecond,
              codes.size(),
              served,
              served * 1e9 / Math.max(1, lastReceipt.get()),
              sorted[served / 2],
              sorted[(int) (served * 0.99)],
              busy);
    }
  }

  private boolean[] randomAnswers(Credential credential) {
    boolean[] answers = manifest.parameters().shape(credential.member()).layout().unmarked();
    for (int i = 0; i < answers.length; i++) {
      answers[i] = ThreadLocalRandom.current().nextBoolean();
    }
    return answers;
  }
}
