package org.quorate.authority.closing;

import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.counting.CountedPrefix;
import org.quorate.authority.counting.CounterWitnesses;
import org.quorate.authority.identity.Authority;
import org.quorate.base.Futures;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.closing.SignatureList;
import org.quorate.boardclient.closing.Willingness;
import org.quorate.boardclient.health.BoardClocks;
import org.quorate.boardclient.reading.CertifiedLog;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.protocol.entries.CloseSignature;
import org.quorate.protocol.entries.Extension;
import org.quorate.protocol.entries.ExtensionSignature;
import org.quorate.protocol.entries.Stance;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes {@link LaterDeadlines} to the board, and signs the close. It is willing to once a ready
 * quorum is past every deadline that holds the close back, and it has then heard the other
 * counters, so an extension that was agreed during an outage wins when the board returns. It signs
 * once t are willing together. For the counter's thread alone.
 */
public final class DeadlineSigner {
  private static final Logger LOG = LoggerFactory.getLogger(DeadlineSigner.class);
  private static final Duration POST_TIMEOUT = Duration.ofSeconds(2);

  private final Authority self;
  private final Clock clock;
  private final Network network;
  private final Supplier<AddressBook> books;
  private final BoardClocks clocks;
  private final LaterDeadlines later;
  private final OwnSignings signings;
  private final CounterWitnesses witnesses;

  /** The time at which the close is due, once this counter's clock is past it. */
  private @Nullable Instant waitedAt;

  /** Null once it has heard the other counters for that time. */
  private CounterWitnesses.@Nullable Wait wait;

  private long findings;
  private @Nullable Willingness willing;
  private @Nullable CloseSignature signed;
  private int turn;

  public DeadlineSigner(
      Authority self,
      Clock clock,
      Network network,
      LaterDeadlines later,
      CounterWitnesses witnesses) {
    this.self = self;
    this.clock = clock;
    this.network = network;
    this.books = Directory.books(network, self.definition());
    this.clocks = new BoardClocks(self.definition(), books, network::send);
    this.later = later;
    this.signings = new OwnSignings(self);
    this.witnesses = witnesses;
  }

  /** Takes whichever step is due. It is willing only once it has counted that whole log. */
  public void advance(CountedPrefix ledger, CertifiedLog log) {
    if (ledger.count().closing().isPresent() || self.definition().version() == 1) {
      return;
    }
    Instant deadline = ledger.rule().deadline();
    signings.hear(later.held().after(deadline));
    // A hold is stored before its time is signed, so the hold that is read next covers all these.
    var known = signings.after(deadline);
    later.load();
    turn++;
    passOn(deadline);
    if (ledger.size() < log.size() || !isWilling()) {
      willing = null;
      return;
    }
    if (willing == null || !willing.deadline().equals(deadline)) {
      willing = new Willingness(self.definition(), self.number(), books, network, deadline);
    }
    // Also once it has signed, since the others may yet need to learn of it.
    willing.tell();
    if (willing.isShared()) {
      if (signed == null || !signed.deadline().equals(deadline)) {
        signed =
            CloseSignature.sign(
                self.manifest(), self.number(), self.secrets(), deadline, log.head().head());
        LOG.info("the deadline of {} has passed, and this authority signs the close", deadline);
      }
      Optional<Instant> passed = Optional.ofNullable(waitedAt);
      CloseAssembly assembly = new CloseAssembly(self.manifest(), log, deadline);
      List<Stance> waivers = signings.waive(known);
      new ClosePost(
              signed,
              waivers,
              () -> due().equals(passed),
              later,
              signings,
              assembly,
              network,
              workers())
          .begin();
    }
  }

  private boolean isWilling() {
    Instant due = due().orElse(null);
    if (due == null || !isPast(due)) {
      waitedAt = null;
      return false;
    }
    if (!due.equals(waitedAt)) {
      waitedAt = due;
      wait = witnesses.waitForCounters();
    }
    clocks.poll(due);
    // Operators may sign in any outage, so the wait goes on only while the board has a quorum.
    long found = clocks.findings();
    if (wait != null && found > findings && clocks.hasPassed(due) && wait.isOver()) {
      wait = null;
    }
    findings = found;
    // Meanwhile its own clock may have been set back, and another counter may have told of more.
    return clocks.hasPassed(due)
        && wait == null
        && due().filter(due::equals).isPresent()
        && isPast(due);
  }

  private Optional<Instant> due() {
    return later.holdsUntil().map(time -> time.plus(self.definition().grace()));
  }

  /** An agreed extension goes whole, since a worker may have dropped a liar's part of it. */
  private void passOn(Instant deadline) {
    Optional<Extension> agreed = later.held().complete(deadline);
    agreed.ifPresent(extension -> send(workers(), SignatureList.WHOLE, extension.encode()));
    Instant covered = agreed.map(Extension::deadline).orElse(deadline);
    for (ExtensionSignature part : later.held().backedAfter(covered)) {
      send(workers(), SignatureList.PATH, part.encode());
    }
    later
        .ownDeadline()
        .filter(time -> !isPast(time.plus(self.definition().grace())))
        .map(time -> signings.standBy(time, clock.instant()))
        .ifPresent(stance -> send(workers(), SignatureList.STANCES, stance.encode()));
  }

  private boolean isPast(Instant time) {
    return !clock.instant().isBefore(time);
  }

  /** One of every replica, and another in each round. */
  private List<Endpoint> workers() {
    return IntStream.rangeClosed(1, self.definition().replicas().size())
        .mapToObj(r -> books.get().publicPort(r, turn))
        .toList();
  }

  private void send(List<Endpoint> workers, String path, byte[] body) {
    Request post = Request.post(path, body);
    workers.forEach(to -> Futures.then(network.send(to, post, POST_TIMEOUT), (_, _) -> {}));
  }
}
