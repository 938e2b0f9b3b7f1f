package org.quorate.replica.acks;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Waves;
import org.quorate.consensus.Digest;
import org.quorate.consensus.Membership;
import org.quorate.consensus.Signatures;
import org.quorate.consensus.Timing;
import org.quorate.replica.sequencer.Ack;
import org.quorate.replica.sequencer.BatchHeader;
import org.quorate.replica.sequencer.Certificate;
import org.quorate.replica.sequencer.Item;
import org.quorate.replica.sequencer.OwnReplicas;

/**
 * Carries one worker's own batches to certificates, and repeats each step until the log has decided
 * them. It is deterministic, with no clock, thread or socket, so the simulator runs this very code.
 *
 * <p>Every replica is asked to store a batch. This one and f others are asked to verify it too.
 * Nobody is waited for: once an answer is late, another replica is asked to verify, and other
 * workers of that replica to store, in {@link Waves}, and later batches are planned without the
 * late one.
 *
 * <p>While enough {@link OwnReplicas} have room, those that keep up are the first verifiers, which
 * spares every counter the work. An origin that is not one of them then signs only that it has
 * stored.
 *
 * <p>A crash forgets everything. Nobody holds a receipt for these batches, and voters post again.
 *
 * @param <B> a batch with its entries
 */
public final class BatchCertifier<B> {
  /** A worker that failed or refused is asked again after this. */
  private static final long RETRY_MS = 100;

  private static final long RESUBMIT_MS = 500;

  /** Behind any replica that answers, however many faults that has had. */
  private static final int AWAY_RANK = 100;

  /** Checks acks on one batch, and says for each whether it is valid. */
  public interface AckChecker {
    boolean[] check(Digest batch, List<Ack> acks);
  }

  /** What the host must do: send these, submit those, and call {@link #tick} by {@code wakeAt}. */
  public record Actions<B>(
      List<Ask<B>> asks, List<Certificate> certificates, long wakeAt, OptionalLong certifiedInMs) {}

  /** A request to one worker. Until its batch is dropped, the host owes one {@link #answered}. */
  public static final class Ask<B> {
    private final Flight<B> flight;
    private final int replica;
    private final int worker;
    private final boolean verify;
    private final long sentAt;
    private boolean late;
    private boolean isTrial;
    private boolean isStored;
    private long failedAt = Timing.NEVER;

    private Ask(Flight<B> flight, int replica, int worker, boolean verify, long sentAt) {
      this.flight = flight;
      this.replica = replica;
      this.worker = worker;
      this.verify = verify;
      this.sentAt = sentAt;
    }

    public B batch() {
      return flight.batch;
    }

    public int replica() {
      return replica;
    }

    /** Its place among that replica's workers, from 0. For this replica it has no meaning. */
    public int worker() {
      return worker;
    }

    public boolean verify() {
      return verify;
    }

    /** Whether that worker has just acknowledged the batch, and so need not be sent it again. */
    public boolean isStored() {
      return isStored;
    }
  }

  private static final class Flight<B> {
    final B batch;
    final BatchHeader header;
    final long startedAt;

    /** All of them, in the order in which to choose this batch's verifiers. */
    final List<Integer> replicas;

    /** Anything but ballots may rightly be refused for a while, and is judged by everyone. */
    final boolean ballots;

    /** Those that are unanswered, or failed less than a retry ago. */
    final List<Ask<B>> asks = new ArrayList<>();

    /** Workers that were late with this batch, and have not signed since. None is waited for. */
    final Set<WorkerRecord> wereLate = new HashSet<>();

    /**
     * For each worker that has signed, failed or been late, whether signing was the last of those.
     */
    final Map<WorkerRecord, Boolean> signed = new HashMap<>();

    final @Nullable Ack[] acks;
    @Nullable Certificate certificate;
    long wakeAt;

    /** The own replicas among which its verifiers are to be, or none. */
    List<Integer> preferred = List.of();

    /** Whether the origin's ack is one of the verified ones. */
    boolean originVerifies = true;

    Flight(B batch, BatchHeader header, List<Integer> replicas, long now) {
      this.batch = batch;
      this.header = header;
      this.replicas = replicas;
      startedAt = now;
      ballots = header.items().stream().allMatch(item -> item.kind() == Item.Kind.BALLOT);
      acks = new Ack[replicas.size() + 1];
    }
  }

  private final int self;
  private final Membership members;
  private final OwnReplicas own;
  private final AckChecker checker;

  private final VerifierTurns turns;

  private final List<List<WorkerRecord>> records = new ArrayList<>();
  private final List<OwedAcks> owed = new ArrayList<>();
  private final List<VerifyWait> waits = new ArrayList<>();
  private final Set<Flight<B>> flights = new LinkedHashSet<>();
  private List<Ask<B>> asks = new ArrayList<>();
  private List<Certificate> certificates = new ArrayList<>();
  private OptionalLong certifiedInMs = OptionalLong.empty();
  private long certifiedAt = Long.MIN_VALUE;

  private final AckPatience patience = new AckPatience();

  /** Takes how many workers each replica has, replica 1 first. */
  public BatchCertifier(int self, List<Integer> workerCounts, AckChecker checker) {
    this(self, workerCounts, OwnReplicas.NONE, checker);
  }

  public BatchCertifier(int self, List<Integer> workerCounts, OwnReplicas own, AckChecker checker) {
    this.own = own;
    this.self = self;
    this.checker = checker;
    members = new Membership(workerCounts.size());
    turns = new VerifierTurns(members.others(self));
    workerCounts.forEach(_ -> records.add(new ArrayList<>()));
    workerCounts.forEach(_ -> owed.add(new OwedAcks()));
    workerCounts.forEach(_ -> waits.add(new VerifyWait()));
    resize(workerCounts);
  }

  /** Takes in workers that replicas have added. */
  public void resize(List<Integer> workerCounts) {
    for (int replica = 1; replica <= members.size(); replica++) {
      List<WorkerRecord> workers = records.get(replica - 1);
      while (workers.size() < (replica == self ? 1 : workerCounts.get(replica - 1))) {
        workers.add(new WorkerRecord());
      }
    }
  }

  public double usualMs() {
    return patience.usualMs();
  }

  /** The shortest recent wait for a certificate. */
  public double bestMs() {
    return patience.roundTripMs();
  }

  /** Whether ballots wait for a certificate, and asking twice over has brought none. */
  public boolean lacksAcks(long now) {
    long since = now - 2 * patience.lateMs() - RETRY_MS / 2;
    return certifiedAt < since
        && flights.stream()
            .anyMatch(one -> one.ballots && one.certificate == null && one.startedAt < since);
  }

  /** Starts on a batch whose entries this worker has verified. */
  public Actions<B> start(B batch, BatchHeader header, long now) {
    return start(batch, header, OptionalLong.empty(), now);
  }

  /** The same. Origins that give one common turn ask the same replicas to verify. */
  public Actions<B> start(B batch, BatchHeader header, OptionalLong commonTurn, long now) {
    List<Integer> replicas = new ArrayList<>(turns.next());
    List<Integer> preferred = preferred(now);
    commonTurn.ifPresent(
        turn -> replicas.sort(Comparator.comparingInt(peer -> placeAt(turn, peer, preferred))));
    replicas.sort(Comparator.comparing(peer -> !preferred.contains(peer)));
    replicas.addFirst(self);
    Flight<B> flight = new Flight<>(batch, header, replicas, now);
    flight.preferred = preferred;
    flight.originVerifies = !flight.ballots || preferred.isEmpty() || preferred.contains(self);
    flights.add(flight);
    ask(flight, now);
    for (int replica : members.others(self)) {
      // A lane's own worker always gets the batch. That keeps its store whole, and tests it.
      int owner = header.lane() % records.get(replica - 1).size();
      if (isFree(flight, replica, owner, false)) {
        askToStore(flight, replica, owner, now);
      }
    }
    return actions(flight.wakeAt);
  }

  /**
   * The own replicas that have room, if a certificate's verifiers can vouch for a batch and none
   * need verify over two batches in three. Otherwise none, since every receipt would wait for the
   * same few.
   */
  private List<Integer> preferred(long now) {
    int verifiers = members.faults() + 1;
    List<Integer> able = own.replicas().stream().filter(r -> hasRoom(r, now)).toList();
    return own.threshold() <= verifiers && 2 * able.size() >= 3 * verifiers ? able : List.of();
  }

  /** Counters can wait for idle cores, and receipts cannot. */
  private boolean hasRoom(int replica, long now) {
    return !isAway(replica, now) && waits.get(replica - 1).usualMs(now) <= patience.unqueuedMs();
  }

  private boolean isAway(int replica, long now) {
    return replica != self && owed.get(replica - 1).isAwaySince(now - patience.awayMs());
  }

  /** Whether a certificate may be planned on that worker. Any other must pass trials first. */
  private static boolean isTrusted(Flight<?> flight, WorkerRecord worker) {
    return flight.preferred.isEmpty() ? worker.isQuick() : worker.keepsUp();
  }

  /** A turn goes round the preferred among themselves, so that they share the work evenly. */
  private int placeAt(long turn, int peer, List<Integer> preferred) {
    return preferred.contains(peer)
        ? Math.floorMod(preferred.indexOf(peer) - turn, preferred.size())
        : Math.floorMod(peer - turn, members.size());
  }

  /** Takes a signature, unchecked, or null for a refusal, a failure or a time-out. */
  public Actions<B> answered(Ask<B> ask, byte @Nullable [] signature, long now) {
    Flight<B> flight = ask.flight;
    boolean signed = signature != null && signature.length == Signatures.BYTES;
    if (signed) {
      owed.get(ask.replica - 1).signed(ask.sentAt);
    } else if (flight.ballots) {
      owed.get(ask.replica - 1).refused(ask.sentAt);
    }
    if (signed && ask.verify && flight.ballots) {
      record(ask.replica, ask.worker).verifiedIn(now - ask.sentAt);
      if (ask.replica != self) {
        waits.get(ask.replica - 1).add(now - ask.sentAt, patience.roundTripMs(), now);
      }
    }
    boolean late = !signed || now - ask.sentAt > patience.lateMs();
    if (flight.ballots && !ask.late) {
      record(ask.replica, ask.worker).note(ask.verify, late);
    }
    if (late) {
      blame(ask, now);
    } else if (ask.verify && now - ask.sentAt > patience.slowMs()) {
      record(ask.replica, ask.worker).verifiedSlowly(ask.sentAt, now);
    } else if (ask.verify) {
      record(ask.replica, ask.worker).verifiedPromptly(now);
    }
    if (flight.certificate != null || !flights.contains(flight)) {
      return actions(Timing.NEVER);
    }
    flight.signed.put(record(ask.replica, ask.worker), signed);
    if (signature != null && signed) {
      flight.asks.remove(ask);
      flight.wereLate.remove(record(ask.replica, ask.worker));
      if (ask.verify || flight.acks[ask.replica] == null) {
        flight.acks[ask.replica] = new Ack(ask.replica, ask.verify, signature);
      }
      certify(flight, now);
    } else {
      ask.failedAt = now;
      ask(flight, now);
    }
    return actions(flight.wakeAt);
  }

  public Actions<B> tick(long now) {
    long wakeAt = Timing.NEVER;
    for (Flight<B> flight : flights) {
      if (now >= flight.wakeAt && flight.certificate != null) {
        submit(flight, flight.certificate, now);
      } else if (now >= flight.wakeAt) {
        ask(flight, now);
      }
      wakeAt = Math.min(wakeAt, flight.wakeAt);
    }
    return actions(wakeAt);
  }

  /** Forgets the batches that the log has decided. */
  public void drop(Predicate<BatchHeader> decided) {
    flights.removeIf(flight -> decided.test(flight.header));
  }

  /** When the oldest undecided batch of ballots was started, or {@link Timing#NEVER}. */
  public long oldestStart() {
    return flights.stream()
        .filter(flight -> flight.ballots)
        .mapToLong(flight -> flight.startedAt)
        .findFirst()
        .orElse(Timing.NEVER);
  }

  private Actions<B> actions(long wakeAt) {
    Actions<B> actions = new Actions<>(asks, certificates, wakeAt, certifiedInMs);
    certifiedInMs = OptionalLong.empty();
    asks = new ArrayList<>();
    certificates = new ArrayList<>();
    return actions;
  }

  /** Asks whoever is needed beside those who have answered, or may still answer in time. */
  private void ask(Flight<B> flight, long now) {
    flight.asks.removeIf(ask -> now >= ask.failedAt + RETRY_MS);
    for (Ask<B> ask : flight.asks) {
      if (isAwaited(ask) && now - ask.sentAt > patience.lateMs()) {
        ask.late = true;
        if (flight.ballots) {
          record(ask.replica, ask.worker).note(ask.verify, true);
        }
        flight.wereLate.add(record(ask.replica, ask.worker));
        flight.signed.put(record(ask.replica, ask.worker), false);
        blame(ask, now);
      }
    }
    int verifiers = 0;
    List<Integer> others = new ArrayList<>();
    for (int replica : flight.replicas) {
      if (counts(flight, replica, true)) {
        verifiers++;
      } else {
        others.add(replica);
      }
    }
    others.sort(Comparator.comparingInt(replica -> rank(flight, replica, now)));
    for (int replica : others) {
      boolean verify = verifiers <= members.faults() && mayVerify(flight, replica);
      verify = replica == self ? flight.originVerifies : verify || !flight.ballots;
      int worker = freeWorker(flight, replica, verify);
      if (worker >= 0 && (verify || !counts(flight, replica, false))) {
        if (verify) {
          var _ = send(flight, replica, worker, true, now);
          verifiers++;
        } else {
          askToStore(flight, replica, worker, now);
        }
        askRestOfWave(flight, replica, now);
      }
    }
    flight.wakeAt =
        flight.asks.stream()
            .filter(BatchCertifier::isAwaited)
            .mapToLong(ask -> ask.sentAt + patience.lateMs() + 1)
            .min()
            .orElse(now + RETRY_MS);
  }

  /**
   * Whether one more may be asked to verify ballots. Of 2f + 1 who have been, f + 1 are honest, so
   * if those are all late the board is behind, and to ask others would put it further behind. A
   * replica has one of those places, however many workers it has.
   */
  private boolean mayVerify(Flight<B> flight, int replica) {
    Set<Integer> engaged = new HashSet<>();
    flight.asks.stream()
        .filter(ask -> ask.verify && !ask.isTrial && ask.failedAt == Timing.NEVER)
        .forEach(ask -> engaged.add(ask.replica));
    for (Ack ack : flight.acks) {
      if (ack != null && ack.verified()) {
        engaged.add(ack.replica());
      }
    }
    if (engaged.size() > 2 * members.faults() || engaged.contains(replica)) {
      return false;
    }
    int missing = missing(flight, replica);
    if (flight.acks[replica] != null || missing == 0) {
      return true;
    }
    // None of its workers has shown that it is alive, so it gets a place only for a likely one.
    int next = freeWorker(flight, replica, true);
    return missing == 1 && next >= 0 && isTrusted(flight, record(replica, next));
  }

  private void askToStore(Flight<B> flight, int replica, int worker, long now) {
    WorkerRecord record = record(replica, worker);
    boolean trial =
        replica != self && !isTrusted(flight, record) && record.takesTrial(now, patience.lateMs());
    send(flight, replica, worker, trial, now).isTrial = trial;
  }

  /** These only show which worker is alive, so they are not asked to verify ballots. */
  private void askRestOfWave(Flight<B> flight, int replica, long now) {
    for (int left = Waves.after(missing(flight, replica)) - 1; left > 0; left--) {
      int worker = freeWorker(flight, replica, false);
      if (worker < 0) {
        return;
      }
      var _ = send(flight, replica, worker, !flight.ballots, now);
    }
  }

  /** How many of the replica's workers have failed this batch or are late with it. */
  private int missing(Flight<B> flight, int replica) {
    int missing = 0;
    for (WorkerRecord worker : records.get(replica - 1)) {
      missing += flight.signed.getOrDefault(worker, true) ? 0 : 1;
    }
    return missing;
  }

  private static boolean isAwaited(Ask<?> ask) {
    return !ask.late && ask.failedAt == Timing.NEVER;
  }

  /** Whether the replica has given such an ack, or may still give it in time. */
  private boolean counts(Flight<B> flight, int replica, boolean verified) {
    Ack ack = flight.acks[replica];
    if (ack != null && (ack.verified() || !verified)) {
      return true;
    }
    for (Ask<B> ask : flight.asks) {
      if (ask.replica == replica && isAwaited(ask) && (ask.verify || !verified)) {
        return true;
      }
    }
    return false;
  }

  /** Orders would-be verifiers: this replica, those that have stored the batch, the quick. */
  private int rank(Flight<B> flight, int replica, long now) {
    if (replica == self) {
      return -2;
    }
    int worker = freeWorker(flight, replica, true);
    if (worker < 0) {
      return Integer.MAX_VALUE;
    }
    WorkerRecord record = record(replica, worker);
    int rank = missing(flight, replica) == 0 && isTrusted(flight, record) ? 0 : record.rank();
    if (flight.acks[replica] == null && isAway(replica, now)) {
      return AWAY_RANK + rank;
    }
    if (rank == 0 && flight.acks[replica] != null) {
      return -1;
    }
    return Math.max(rank, owed.get(replica - 1).isSilentSince(now - patience.doubtMs()) ? 1 : 0);
  }

  /**
   * The best worker that may be asked, from the lane's own on, or -1. Once one has let this batch
   * down, those that have signed it come first and those that have let it down last. Among equals a
   * quick one is better.
   */
  private int freeWorker(Flight<B> flight, int replica, boolean verify) {
    int count = records.get(replica - 1).size();
    boolean searching = missing(flight, replica) > 0;
    int best = -1;
    int leastDoubt = Integer.MAX_VALUE;
    for (int skip = 0; skip < count && leastDoubt > 0; skip++) {
      int worker = (flight.header.lane() + skip) % count;
      WorkerRecord record = record(replica, worker);
      Boolean signed = flight.signed.get(record);
      int byThisBatch = !searching ? 0 : signed == null ? 1 : signed ? 0 : 2;
      int doubt = 2 * byThisBatch + (isTrusted(flight, record) ? 0 : 1);
      if (doubt < leastDoubt && isFree(flight, replica, worker, verify)) {
        best = worker;
        leastDoubt = doubt;
      }
    }
    return best;
  }

  /** A worker is not asked what it is being asked already, nor anything just after it failed. */
  private boolean isFree(Flight<B> flight, int replica, int worker, boolean verify) {
    for (Ask<B> ask : flight.asks) {
      if (ask.replica == replica
          && ask.worker == worker
          && (ask.verify || !verify || !isAwaited(ask))) {
        return false;
      }
    }
    return true;
  }

  private Ask<B> send(Flight<B> flight, int replica, int worker, boolean verify, long now) {
    Ask<B> ask = new Ask<>(flight, replica, worker, verify, now);
    ask.late = flight.wereLate.contains(record(replica, worker));
    ask.isStored = flight.signed.getOrDefault(record(replica, worker), false);
    flight.asks.add(ask);
    asks.add(ask);
    if (flight.ballots) {
      owed.get(replica - 1).asked(now);
    }
    if (verify && replica != self) {
      turns.asked(replica, record(replica, worker).turnLength());
    }
    return ask;
  }

  private void blame(Ask<B> ask, long now) {
    if (ask.flight.ballots) {
      record(ask.replica, ask.worker).failed(ask.sentAt, ask.verify, now);
    }
  }

  /** Checks signatures only once they would make a certificate, so that one batched check does. */
  private void certify(Flight<B> flight, long now) {
    List<Ack> chosen = new ArrayList<>();
    for (Ack ack : flight.acks) {
      if (ack != null) {
        chosen.add(ack.verified() ? 0 : chosen.size(), ack);
      }
    }
    if (chosen.size() < members.quorum()) {
      return;
    }
    Certificate certificate = new Certificate(flight.header, chosen.subList(0, members.quorum()));
    if (!certificate.hasEnoughAcks(members)) {
      return;
    }
    boolean[] valid = checker.check(certificate.digest(), certificate.acks());
    boolean allValid = true;
    for (int i = 0; i < valid.length; i++) {
      if (!valid[i]) {
        allValid = false;
        disown(flight, chosen.get(i).replica(), now);
      }
    }
    if (allValid) {
      if (flight.ballots) {
        patience.certifiedIn(now - flight.startedAt, now);
      }
      certifiedInMs = OptionalLong.of(now - flight.startedAt);
      certifiedAt = now;
      flight.certificate = certificate;
      flight.asks.clear();
      submit(flight, certificate, now);
    } else {
      certify(flight, now);
      if (flight.certificate == null) {
        ask(flight, now);
      }
    }
  }

  /** A false signature counts as a failure of all that replica's workers. */
  private void disown(Flight<B> flight, int replica, long now) {
    flight.acks[replica] = null;
    for (int worker = 0; worker < records.get(replica - 1).size(); worker++) {
      Ask<B> failed = new Ask<>(flight, replica, worker, true, flight.startedAt);
      failed.failedAt = now;
      flight.asks.add(failed);
      record(replica, worker).disown();
      blame(failed, now);
    }
  }

  private void submit(Flight<B> flight, Certificate certificate, long now) {
    certificates.add(certificate);
    flight.wakeAt = now + RESUBMIT_MS;
  }

  private WorkerRecord record(int replica, int worker) {
    return records.get(replica - 1).get(worker);
  }
}
