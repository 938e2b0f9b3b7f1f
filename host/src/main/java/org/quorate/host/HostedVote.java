package org.quorate.host;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Json;
import org.quorate.base.Require;
import org.quorate.boardclient.health.CountedDeadline;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.election.SafeText;
import org.quorate.election.SetUp;
import org.quorate.election.standing.ExtensionCall;
import org.quorate.election.standing.HostAnswer;
import org.quorate.election.standing.Organisation;
import org.quorate.election.standing.OrganiserCall;
import org.quorate.election.standing.VoteRequest;
import org.quorate.host.VoteFolder.State;
import org.quorate.net.Cancel;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One vote at a running host. Whatever happens to it only asks for a review, which compares its
 * folder and the time with what runs, and mends the difference. So a restart is one more review.
 * Thread-safe.
 */
final class HostedVote implements AutoCloseable {
  static final String WAKE_PATH = "/standing/1/wake/";

  private static final Logger LOG = LoggerFactory.getLogger(HostedVote.class);

  /** Between reviews while it is awake, each of which tells the partners. */
  private static final Duration WHILE_AWAKE = Duration.ofSeconds(2);

  /** So that a clock that is set, or a machine that was suspended, is noticed. */
  private static final Duration LONGEST_SLEEP = Duration.ofMinutes(10);

  /** Until then a node that misses its partners is in no trouble. */
  private static final Duration PARTNERS_WAKE = Duration.ofSeconds(30);

  private static final Duration AFTER_A_FAULT = Duration.ofSeconds(30);
  private static final Duration WEIGH_EVERY = Duration.ofSeconds(10);

  final VoteRequest request;
  private final Premises premises;
  private final VoteFolder folder;
  private final VoteSetUp setUp;
  private final Places.Place place;
  private final Runnable onDeleted;
  private final AtomicBoolean reviewIsDue = new AtomicBoolean();

  /** Held for a review, and for a step of the set-up. It guards the fields below. */
  private final ReentrantLock lock = new ReentrantLock();

  private final Map<String, HostedNode> nodes = new LinkedHashMap<>();
  private Cancel timer = () -> {};
  private Instant weighedAt = Instant.MIN;
  private Optional<String> overQuota = Optional.empty();
  private boolean closed;

  private volatile State state;
  private volatile List<String> troubles;
  private volatile boolean awake;

  private volatile boolean isSetUp;

  HostedVote(Premises premises, VoteFolder folder, Runnable onDeleted) throws IOException {
    this.onDeleted = onDeleted;
    this.premises = premises;
    this.folder = folder;
    request = folder.request();
    state = folder.state();
    troubles = folder.troubles();
    setUp = new VoteSetUp(folder, request, premises.folder().signing);
    place = premises.places().add(folder.id(), this::reviewSoon);
  }

  State state() {
    return state;
  }

  boolean isAwake() {
    return awake;
  }

  /** Whether it waits for its turn to wake. */
  boolean isInLine() {
    return place.isInLine();
  }

  boolean hasTrouble() {
    return !troubles.isEmpty();
  }

  /** Blocks for the step. Empty if it is busy with another. */
  Optional<byte[]> answer(OrganiserCall call, Permission permission)
      throws IOException, InterruptedException {
    if (!lock.tryLock(1, TimeUnit.SECONDS)) {
      return Optional.empty();
    }
    try {
      return closed
          ? Optional.empty()
          : Optional.of(
              switch (call.step()) {
                case WITHDRAW -> withdraw();
                case EXTEND -> extend(ExtensionCall.decode(call.parts(1).getFirst()));
                default -> takeStep(call, permission).encode();
              });
    } finally {
      lock.unlock();
    }
  }

  private byte[] withdraw() throws IOException {
    if (folder.state() != State.WITHDRAWN) {
      folder.noteWithdrawn();
      LOG.info("the organiser withdraws vote {}", folder.shortId());
    }
    erase(false);
    return new byte[0];
  }

  private byte[] extend(ExtensionCall call) throws IOException {
    Instant now = premises.now();
    Optional<ExtensionCall> before = folder.extension().waiting(now);
    ExtensionCall.Answer answer = folder.extension().take(call, now);
    if (answer == ExtensionCall.Answer.WAITING && !before.equals(Optional.of(call))) {
      LOG.warn(
          "vote {}: the organiser asks for a later close, {}", folder.shortId(), call.closes());
      place.addDuty();
    }
    return answer.encode();
  }

  private HostAnswer takeStep(OrganiserCall call, Permission permission) throws IOException {
    state = folder.state();
    if (state == State.WITHDRAWN) {
      return HostAnswer.only(HostAnswer.Stage.DECLINED, HostAnswer.WITHDRAWN);
    }
    if (!folder.isSetUp()) {
      Require.that(
          premises.now().isBefore(request.sketch().closes()) || SetUp.isDefined(folder.election),
          "the closing time has passed.");
      if (folder.ending().hasBegun()) {
        return HostAnswer.only(HostAnswer.Stage.DECLINED, "");
      }
    }
    if (state == State.ASKED) {
      Optional<String> objection = permission.objection(request, folder.self);
      if (objection.isPresent()) {
        return HostAnswer.only(HostAnswer.Stage.ASKED, objection.get());
      }
      folder.decide(true);
      state = folder.state();
      LOG.info("the standing rule agrees to vote {}", folder.shortId());
    }
    if (state == State.DECLINED) {
      return HostAnswer.only(HostAnswer.Stage.DECLINED, "");
    }
    HostAnswer answer = setUp.answer(call);
    if (state == State.SETTING_UP && folder.isSetUp()) {
      LOG.info("vote {} is set up", folder.shortId());
      state = folder.state();
      // Its addresses answer before the organiser hears of it.
      var _ = openNodes();
      place.addDuty();
      var _ = place.ask();
    }
    return answer;
  }

  /**
   * Takes a partner's {@link Need}. Returns false unless the caller is one of its organisations.
   */
  boolean hear(@Nullable Pin caller, byte[] need) {
    if (folder.self.pin().equals(caller)) {
      // One of the operator's commands has changed its folder.
      reviewSoon();
    } else if (request.organisations().stream().noneMatch(one -> one.pin().equals(caller))) {
      return false;
    } else if (isSetUp) {
      place.hear(Need.decode(need));
    }
    return true;
  }

  void reviewSoon() {
    if (reviewIsDue.compareAndSet(false, true)) {
      premises.work().execute(this::review);
    }
  }

  /** Gives its nodes their addresses. All else follows in the background. */
  void open() {
    lock.lock();
    try {
      if (folder.isSetUp()) {
        var _ = openNodes();
      }
    } catch (IOException | IllegalArgumentException e) {
      LOG.debug("the review will report this", e);
    } finally {
      lock.unlock();
      reviewSoon();
    }
  }

  private void review() {
    lock.lock();
    try {
      reviewIsDue.set(false);
      if (!closed) {
        timer.cancel();
        timer = premises.network().after(mendOrReport(), this::reviewSoon);
      }
    } finally {
      lock.unlock();
    }
  }

  /** Returns the time until the next review. */
  private Duration mendOrReport() {
    List<String> found = new ArrayList<>();
    Duration next;
    try {
      next = mend(premises.now(), found);
    } catch (IOException | RuntimeException e) {
      found.add(Objects.toString(e.getMessage(), e.toString()));
      nodes.values().forEach(HostedNode::refuse);
      place.report(false);
      next = AFTER_A_FAULT;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      next = AFTER_A_FAULT;
    }
    List<String> lines = found.stream().map(SafeText::blanked).toList();
    // A cause that only counts the seconds is no news.
    if (!closed && !withoutNumbers(lines).equals(withoutNumbers(troubles))) {
      troubles = lines;
      lines.forEach(line -> LOG.warn("vote {}: {}", folder.shortId(), line));
      try {
        folder.noteTroubles(lines);
      } catch (IOException e) {
        LOG.warn("cannot note the troubles of vote {}: {}", folder.shortId(), e.toString());
      }
    }
    return next;
  }

  private static String withoutNumbers(List<String> lines) {
    return lines.toString().replaceAll("\\d+", "");
  }

  private Duration mend(Instant now, List<String> found) throws IOException, InterruptedException {
    state = folder.state();
    noteLaterClose();
    endIfDue(now, found);
    if (closed) {
      return LONGEST_SLEEP;
    }
    Duties duties =
        new Duties(
            premises.settings().lease(),
            folder.closes(),
            folder.ending().day(),
            ByteBuffer.wrap(request.id()).getLong());
    Duration asleep = Collections.min(List.of(duties.untilNext(now), LONGEST_SLEEP));
    if (!folder.isSetUp()) {
      return asleep;
    }
    found.addAll(openNodes());
    awake = place.review(duties.hasOne(now, awaitsCount()));
    Optional<Need> need = place.ownNeed();
    need.ifPresent(this::tellPartners);
    if (awake && now.isAfter(weighedAt.plus(WEIGH_EVERY))) {
      weighedAt = now;
      overQuota = weigh();
    }
    overQuota.ifPresent(found::add);
    for (var entry : nodes.entrySet()) {
      HostedNode node = entry.getValue();
      if (!awake) {
        node.sleep();
      } else if (overQuota.isPresent()) {
        node.refuse();
      } else {
        node.keepRunning(now);
      }
      node.trouble(now, place.isNeededFor(PARTNERS_WAKE))
          .ifPresent(what -> found.add("its " + entry.getKey() + ": " + what));
    }
    if (awaitsCount() && hasFinalResult()) {
      folder.noteCounted();
      state = folder.state();
      // Others may still need this counter and this replica.
      place.addDuty();
    }
    if (awake) {
      place.report(nodes.values().stream().anyMatch(HostedNode::isUnready));
    }
    return awake || need.isPresent() ? WHILE_AWAKE : asleep;
  }

  private boolean isAuthority() {
    return request.authorities().contains(folder.self);
  }

  private boolean awaitsCount() {
    return isAuthority() && state == State.RUNNING;
  }

  /** Gives each node its addresses, and returns why one could not have them. */
  private List<String> openNodes() throws IOException {
    isSetUp = true;
    List<String> roles = new ArrayList<>();
    if (request.replicas().contains(folder.self)) {
      roles.add("replica");
    }
    if (isAuthority() && state != State.ERASED) {
      roles.add("authority");
    }
    roles.removeAll(nodes.keySet());
    List<String> faults = new ArrayList<>();
    if (!roles.isEmpty()) {
      VoteNodes parts = new VoteNodes(premises, folder, place, this::reviewSoon);
      for (String role : roles) {
        try {
          nodes.put(role, role.equals("replica") ? parts.replica() : parts.authority());
        } catch (IOException | IllegalArgumentException e) {
          faults.add("its " + role + " cannot start: " + e.getMessage());
        }
      }
    }
    return faults;
  }

  private void tellPartners(Need need) {
    byte[] body = need.encode();
    for (Organisation partner : request.organisations()) {
      if (!partner.equals(folder.self)) {
        var _ =
            premises
                .network()
                .send(partner.endpoint(), Request.post(WAKE_PATH + folder.id(), body), WHILE_AWAKE);
      }
    }
  }

  /** An organiser who has since been forbidden has no limit, since her votes were agreed to. */
  private Optional<String> weigh() throws IOException {
    int most =
        premises
            .folder()
            .permission(request.organiser().key())
            .map(Permission::mostDiskMb)
            .orElse(Integer.MAX_VALUE);
    return folder.bytes() > most * 1_000_000L
        ? Optional.of(
            "it takes over %d MB, so its nodes have stopped. Raise --most-disk with `quorate host allow`."
                .formatted(most))
        : Optional.empty();
  }

  private boolean hasFinalResult() {
    return askAuthority("/result", Outcome.class)
        .filter(outcome -> outcome.state() == Outcome.State.FINAL)
        .isPresent();
  }

  private <T> Optional<T> askAuthority(String path, Class<T> form) {
    return Optional.ofNullable(nodes.get("authority"))
        .flatMap(authority -> authority.ask(path))
        .filter(answer -> answer.status() == 200)
        .map(answer -> Json.read(answer.body(), form));
  }

  private void noteLaterClose() throws IOException {
    Optional<Instant> logged =
        askAuthority(CountedDeadline.PATH, CountedDeadline.class).map(CountedDeadline::deadline);
    if (logged.isPresent() && logged.get().isAfter(folder.closes())) {
      folder.noteCloses(logged.get());
      LOG.info("vote {} now closes at {}", folder.shortId(), logged.get());
    }
  }

  private void endIfDue(Instant now, List<String> found) throws IOException {
    Ending ending = folder.ending();
    switch (ending.due(now)) {
      case NONE -> {}
      case AWAIT_RESULT ->
          found.add(
              "erasing is overdue, since its authority has no final result. Its secrets are kept for the count. If it will never be counted, run `quorate host erase %s`."
                  .formatted(folder.shortId()));
      case ERASE -> erase(true);
      case ERASE_WITHOUT_RESULT -> erase(false);
      case DELETE -> {
        close();
        ending.delete();
        onDeleted.run();
        LOG.info("vote {} is deleted", folder.shortId());
      }
    }
  }

  private void erase(boolean needsResult) throws IOException {
    HostedNode authority = nodes.remove("authority");
    if (authority != null) {
      authority.close();
    }
    try {
      folder.ending().erase(needsResult);
      LOG.info("vote {} has no secrets here any more", folder.shortId());
    } catch (IllegalStateException noResult) {
      if (state != State.COUNTED || !needsResult) {
        throw noResult;
      }
      // The counter's folder has lost what it showed, so it counts again.
      folder.forgetCounted();
      place.addDuty();
    }
    state = folder.state();
  }

  @Override
  public void close() {
    lock.lock();
    try {
      closed = true;
      place.leave();
      timer.cancel();
      List.copyOf(nodes.values()).reversed().forEach(HostedNode::close);
    } finally {
      lock.unlock();
    }
  }
}
