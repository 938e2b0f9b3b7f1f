package org.quorate.lab.drill.load;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.posting.BallotPoster;
import org.quorate.election.Parallel;
import org.quorate.group.Group;
import org.quorate.lab.drill.Background;
import org.quorate.lab.drill.LoadClock;
import org.quorate.lab.drill.cluster.Sample;
import org.quorate.lab.drill.cluster.UsageMeter;
import org.quorate.lab.drill.distance.Distance;
import org.quorate.lab.drill.history.AttemptRecord.Kind;
import org.quorate.lab.drill.lean.ClaimedReceipt;
import org.quorate.lab.drill.lean.OpenDevice;
import org.quorate.lab.drill.workload.Arrival;
import org.quorate.lab.drill.workload.Arrival.Behaviour;
import org.quorate.lab.drill.workload.Schedule;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.memory.LocalCaster;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Response;
import org.quorate.net.TlsIdentity;
import org.quorate.net.Wire;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.voter.visit.Verdict;

/**
 * Loads the board and the counters alone. It makes a ballot beforehand for each ordinary voter of
 * its share, and posts it at her Cast, as one of an authority's sealers would.
 */
public final class Posters implements Load {
  /** It plays a sealer, with connections of its own, for so many: what one core seals. */
  private static final double PER_S_FOR_A_SEALER = 60;

  private static final int MADE_TOGETHER = 256;
  private static final Duration POLL = Duration.ofMillis(20);

  private final Workload workload;
  private final LocalElection election;
  private final Manifest manifest;
  private final int share;
  private final int sealers;
  private final List<Arrival> arrivals;
  private final byte[][] ballots;
  private final List<HttpNetwork> networks = new ArrayList<>();
  private final List<BallotPoster> posters = new ArrayList<>();
  private volatile @Nullable HistoryRecorder recording;

  /** The election must have every authority's keys. Shares are counted from 1. */
  public Posters(Workload workload, LocalElection election, int share, int shares) {
    this.workload = workload;
    this.election = election;
    this.share = share;
    manifest = election.folder().manifest();
    sealers = (int) Math.ceil(workload.peakPerS() / shares / PER_S_FOR_A_SEALER);
    arrivals =
        Schedule.draw(workload, share, shares).stream()
            .filter(arrival -> arrival.behaviour() == Behaviour.VOTE)
            .sorted(Comparator.comparingLong(Arrival::castMicros))
            .toList();
    ballots = new byte[arrivals.size()][];
  }

  /** Takes some milliseconds of CPU for each. Call it first. */
  public void makeBallots() throws IOException {
    Group.warmUp();
    List<AuthoritySecrets> secrets =
        IntStream.rangeClosed(1, Workload.AUTHORITIES)
            .mapToObj(j -> election.authorityKeys(j).secrets())
            .toList();
    ThreadLocal<LocalCaster> casters =
        ThreadLocal.withInitial(
            () ->
                new LocalCaster(
                    manifest, election.folder(), secrets, new OpenDevice(manifest).voter()));
    Parallel.forEachChunk(
        ballots.length, MADE_TOGETHER, (from, to) -> make(casters.get(), from, to));
  }

  private void make(LocalCaster caster, int from, int to) {
    int[] members = arrivals.subList(from, to).stream().mapToInt(Arrival::member).toArray();
    List<byte[]> made =
        caster.cast(
            MemberKey.derive(manifest.definition(), election.credentials().credentials(members)),
            IntStream.of(members)
                .mapToObj(member -> Visitors.bits(Schedule.answers(workload, member)))
                .toList());
    System.arraycopy(made.toArray(byte[][]::new), 0, ballots, from, made.size());
  }

  @Override
  public void connect() {
    Duration roundTrip = Duration.ofMillis(workload.roundTripMs());
    for (int played = (share - 1) * sealers; played < share * sealers; played++) {
      int site = played % Workload.AUTHORITIES + 1;
      TlsIdentity identity = election.authorityKeys(site).tls();
      Wire wire = Distance.fromSite(manifest.definition(), site, roundTrip);
      networks.add(HttpNetwork.node(identity, 1, wire));
      posters.add(new BallotPoster(manifest, networks.getLast(), played / Workload.AUTHORITIES));
    }
  }

  @Override
  public LoadSummary.WithHistory run(LoadClock clock, Consumer<String> say)
      throws InterruptedException {
    HistoryRecorder recorder = new HistoryRecorder(manifest.policy(), clock, ballots.length);
    recording = recorder;
    UsageMeter meter = new UsageMeter();
    Shortages shortages = new Shortages(LoadGenerator.name(share));
    clock.sleepUntil(0);
    meter.add(sample());
    meter.loadBegins();
    Lateness lateness = new Lateness();
    try (Background<Boolean> _ = new Background<>("shortages", shortages::watch)) {
      postAll(clock, recorder, lateness);
      Patience patience = Patience.of(workload, clock.millis());
      while (recorder.waiting() > 0
          && !patience.hasRunOut(
              clock.millis(), recorder.lastEndedMs(), recorder::earliestCastMs)) {
        Thread.sleep(POLL);
      }
    }
    meter.add(sample());
    return new LoadSummary.WithHistory(
        new LoadSummary(
            ballots.length,
            recorder.heads(),
            recorder.receipts(),
            Map.of(),
            Map.of(),
            meter.usage().getFirst(),
            lateness.bySecond(),
            shortages.found()),
        recorder.finish());
  }

  private void postAll(LoadClock clock, HistoryRecorder recorder, Lateness lateness)
      throws InterruptedException {
    for (int i = 0; i < ballots.length; i++) {
      Arrival arrival = arrivals.get(i);
      byte[] ballot = ballots[i];
      clock.sleepUntil(arrival.castMicros() / 1e6);
      lateness.note(arrival.castMicros(), clock.millis());
      BallotPoster poster = posters.get(ThreadLocalRandom.current().nextInt(sealers));
      var _ =
          recorder
              .begin(arrival, Kind.FIRST, Schedule.answers(workload, arrival.member()), null)
              .endWith(poster.post(arrival.member(), ballot).thenApply(to -> verdict(ballot, to)));
    }
  }

  /** The poster has checked the answer. */
  private static Verdict verdict(byte[] ballot, Response answer) {
    return switch (answer.status()) {
      case 200 ->
          new Verdict.Receipt(ClaimedReceipt.read(answer.body()).index(), ballot, answer.body());
      case 410 -> new Verdict.Closed(0);
      default -> new Verdict.Invalid("the board answered " + answer.status());
    };
  }

  private List<Sample> sample() {
    return List.of(LoadGenerator.sample(share, ProcessHandle.current()));
  }

  @Override
  public long receipts() {
    HistoryRecorder recorder = recording;
    return recorder == null ? 0 : recorder.receiptCount();
  }

  @Override
  public long waiting() {
    HistoryRecorder recorder = recording;
    return recorder == null ? 0 : recorder.waiting();
  }

  @Override
  public void close() {
    HistoryRecorder recorder = recording;
    if (recorder != null) {
      var _ = recorder.finish();
    }
    networks.forEach(HttpNetwork::close);
  }
}
