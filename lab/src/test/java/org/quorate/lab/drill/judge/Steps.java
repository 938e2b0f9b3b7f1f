package org.quorate.lab.drill.judge;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.quorate.audit.Mirror;
import org.quorate.base.testing.Eventually;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.reading.NodeSource;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.election.Progress;
import org.quorate.lab.drill.Background;
import org.quorate.lab.drill.LoadClock;
import org.quorate.lab.drill.LocalRig;
import org.quorate.lab.drill.Workloads;
import org.quorate.lab.drill.check.RecordFacts;
import org.quorate.lab.drill.cluster.NodeProcess;
import org.quorate.lab.drill.workload.Fault;
import org.quorate.lab.drill.workload.Target;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.net.Endpoint;
import org.quorate.tlog.Receipt;
import org.quorate.tlog.SignedHead;
import org.quorate.voter.casting.VotingClient;
import org.quorate.voter.visit.Verdict;

/** An election on real processes that a test drives step by step, at any machine's pace. */
final class Steps implements AutoCloseable {
  final LocalRig rig;
  private final VotingClient client;
  private final Map<Integer, CompletableFuture<Verdict>> verdicts = new HashMap<>();

  Steps(Path folder) throws IOException {
    Workload workload = Workloads.steady(1, 100, "");
    rig =
        LocalRig.start(
            workload, workload.questionTexts(), folder, folder.resolve("logs"), Progress.NONE);
    client = new VotingClient(rig.manifest(), rig.network(), 1);
  }

  /** Every second member says yes to the first question, and every third to the other. */
  List<CompletableFuture<Verdict>> startCasting(int from, int to) {
    for (int member = from; member < to; member++) {
      verdicts.put(
          member,
          client.vote(
              rig.election().credentials().credential(member),
              new boolean[] {member % 2 == 0, member % 3 == 0}));
    }
    return IntStream.range(from, to).mapToObj(verdicts::get).toList();
  }

  static void awaitReceipts(List<CompletableFuture<Verdict>> voters) throws Exception {
    for (CompletableFuture<Verdict> voter : voters) {
      assertInstanceOf(Verdict.Receipt.class, voter.get());
    }
  }

  void cast(int from, int to) throws Exception {
    awaitReceipts(startCasting(from, to));
  }

  Background<Boolean> orderClose() {
    var key = rig.election().officerKeys().signing();
    Officer officer = new Officer(rig.manifest(), key, rig.network(), new LoadClock(Instant.now()));
    return new Background<>(
        "officer",
        () -> {
          officer.closeAndAwaitTally(_ -> {});
          return true;
        });
  }

  Outcome awaitResult(int authority, Predicate<Outcome> wanted) {
    return await(
        "the result of authority " + authority,
        () -> Optional.ofNullable(rig.probe().results().get(authority)),
        wanted);
  }

  /** A node's crash ends the wait. */
  <T> T await(String what, Supplier<Optional<T>> look, Predicate<T> wanted) {
    return Eventually.sees(
            what,
            Duration.ofMinutes(10),
            () -> {
              assertEquals(List.of(), rig.cluster().crashes());
              return look.get();
            },
            seen -> seen.filter(wanted).isPresent())
        .orElseThrow();
  }

  /**
   * Copies the record from this replica alone, once it holds {@code openings}, and audits it. Each
   * receipt must name its member's place there, under a head of that history.
   */
  RecordFacts auditRecordOf(int replica, Set<Integer> openings, Path copy) throws Exception {
    Map<Integer, Receipt> receipts = new HashMap<>();
    for (var voter : verdicts.entrySet()) {
      var held = assertInstanceOf(Verdict.Receipt.class, voter.getValue().get());
      receipts.put(
          voter.getKey(), Receipt.verify(held.proof(), held.ballot(), rig.manifest().policy()));
    }
    long size = 2L + receipts.size() + openings.size();
    await(
        size + " entries",
        () -> Optional.ofNullable(rig.probe().heads().get(replica)).map(SignedHead::size),
        held -> held >= size);
    Endpoint worker = new AddressBook(rig.manifest().definition()).publicPort(replica, 0);
    try (PublicRecord record =
        PublicRecord.of(List.of(new NodeSource("replica " + replica, worker, rig.network())))) {
      Mirror.copy(record, copy, Optional.of(rig.manifest().idHex()), Progress.NONE);
    }
    Set<Long> sizes =
        receipts.values().stream().map(r -> r.head().size()).collect(Collectors.toSet());
    RecordFacts facts = RecordReader.read(copy, rig.manifest(), sizes);
    assertNull(facts.auditFailure());
    assertEquals(1 + receipts.size(), facts.closePosition());
    assertEquals(openings, facts.opened());
    receipts.forEach(
        (member, receipt) -> {
          assertEquals(member, facts.memberAt()[(int) receipt.index()]);
          assertEquals(receipt.head().root().base64(), facts.roots().get(receipt.head().size()));
        });
    assertEquals(List.of(), rig.cluster().crashes());
    return facts;
  }

  NodeProcess node(Target target) {
    return rig.cluster().of(target).getFirst();
  }

  void kill(Target target) throws IOException {
    node(target).begin(killing(target));
  }

  void revive(Target target) throws IOException {
    node(target).end(killing(target));
  }

  void killAuthorities(int... numbers) throws IOException {
    for (int j : numbers) {
      kill(Target.authority(j));
    }
  }

  void reviveAuthorities(int... numbers) throws IOException {
    for (int j : numbers) {
      revive(Target.authority(j));
    }
  }

  private static Fault killing(Target target) {
    return Fault.of(Fault.Kind.KILL, target);
  }

  @Override
  public void close() throws IOException {
    client.close();
    rig.close();
  }
}
