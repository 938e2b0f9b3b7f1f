package org.quorate.voter.visit;

import static org.quorate.boardclient.health.UnfinishedStatus.PROCESSES_AT_ONCE;
import static org.quorate.voter.visit.MemberTimes.ACK;
import static org.quorate.voter.visit.MemberTimes.FIRST_GAP;
import static org.quorate.voter.visit.MemberTimes.LIGHTS_LAG;
import static org.quorate.voter.visit.MemberTimes.LONGEST_GAP;
import static org.quorate.voter.visit.MemberTimes.LOOK_UP;
import static org.quorate.voter.visit.MemberTimes.QUICK_STEP;
import static org.quorate.voter.visit.MemberTimes.STEP;
import static org.quorate.voter.visit.Try.NEVER;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.protocol.lights.LightView;
import org.quorate.protocol.line.Ticket;
import org.quorate.voter.visit.Observer.Delay;
import org.quorate.voter.visit.Try.Way;

/**
 * A member's way to a ballot. She connects near the end of the paper, once a server calls her, and
 * has a ballot sealed while she reviews. The task gives up only one ballot, and only once she has
 * pressed Cast.
 *
 * <p>Her sealer is the first of her own random order that works. Nothing that an authority says of
 * itself moves it forward, since receipt-freeness rests on that.
 */
public final class SealTask extends Task {
  private enum Need {
    NOTHING,
    HELLO,
    SESSION
  }

  private final KnownHours hours;
  private final Sessions sessions = new Sessions(this);
  private final Set<Integer> sayUnrecognised = new HashSet<>(0);
  private Need need = Need.NOTHING;
  private long needSince;
  private long checkAgainAt;
  private boolean isNearEnd;
  private boolean hasSeenLights;
  private boolean wantsCheck;
  private boolean isChecked;

  /** The authority that first greeted her, or 0. */
  private int greeter;

  private int unansweredTries;

  public SealTask(Surroundings outside, Kept kept, LightView lights) {
    super(outside, kept, lights);
    hours = new KnownHours(outside, kept, lights);
  }

  /** Two questions are left. */
  public void nearEnd() {
    wantSession();
    proceed();
  }

  /** She is shown these answers. She may still change them. */
  public void review(boolean[] shown) {
    wantSession();
    sessions.review(shown, false);
    proceed();
  }

  /** The same in a device check. Each call brings a new {@link Surroundings#marked} session. */
  public void check(boolean[] shown) {
    wantSession();
    sessions.review(shown, true);
    proceed();
  }

  /** She presses Cast. Nothing changes her answers afterwards. */
  public void cast(boolean[] chosen) {
    wantSession();
    sessions.cast(chosen);
    proceed();
  }

  /** She wants to know now whether her code has voted, however busy the servers are. */
  public void lookUp() {
    wantsCheck = true;
    proceed();
  }

  /** An answer has brought this ticket, which is hers. Call it before {@link #answered}. */
  public void ticketed(Ticket ticket) {
    if (hours.ticketed(ticket, outside.now())) {
      kept.sealers.refund();
    }
    outside.greeted(ticket);
  }

  /** An answer says that the board was asked, and has no ballot of hers. Call it likewise. */
  public void foundNoBallot() {
    if (!isChecked) {
      isChecked = true;
      outside.foundNoBallot();
    }
  }

  boolean isChecked() {
    return isChecked;
  }

  @Override
  public void end() {
    super.end();
    sessions.leaveAllBut(null);
  }

  /** She opens where she was greeted, or where her latest hello has its place in the line. */
  private void wantSession() {
    if (isNearEnd) {
      return;
    }
    isNearEnd = true;
    tries.stream().filter(one -> one.to.isAuthority()).forEach(one -> putFirst(one.to.number()));
    boolean saidHello = leave(_ -> true);
    if (greeter != 0) {
      putFirst(greeter);
    }
    if (kept.since == NEVER) {
      kept.since = outside.now();
      if (saidHello || greeter != 0) {
        kept.sealers.startAfresh();
      }
    }
  }

  private void putFirst(int authority) {
    kept.sealers.putFirst(authority);
  }

  @Override
  long update(long now) {
    sessions.sweep();
    SealSession sealed = sessions.sealed().orElse(null);
    if (sealed != null && sessions.isCast()) {
      kept.carriers.putLast(sealed.masks.lacking());
      kept.carriers.putLast(sessions.sealers());
      end();
      outside.made(sealed.ballot, sealed.sealer);
      return NEVER;
    }
    long markAt = sessions.showMark(now);
    Need before = need;
    if (isNearEnd && !sessions.isOneReady()) {
      need = Need.SESSION;
    } else {
      boolean wantsHello =
          (wantsCheck && !isChecked && now >= checkAgainAt) || hours.wantsHello(now);
      need = wantsHello && !sessions.isCast() ? Need.HELLO : Need.NOTHING;
    }
    if (need != before) {
      needSince = now;
      leave(one -> !one.isHeard && !one.hasLanded);
    }
    long checkAt = wantsCheck && !isChecked && now < checkAgainAt ? checkAgainAt : NEVER;
    return Math.min(Math.min(markAt, checkAt), hours.ticketAt(now));
  }

  @Override
  boolean hasNeed() {
    return need != Need.NOTHING;
  }

  @Override
  boolean keepsWatch() {
    return isNearEnd;
  }

  @Override
  Rotation rotationOf(Peer node) {
    return node.isAuthority() ? kept.sealers : kept.replicas;
  }

  /**
   * Only the lights that she finds on arrival decide her hello, or all readers would come at once.
   */
  @Override
  void sawLights(long now) {
    hours.sawLights(now);
    wantsCheck |= !hasSeenLights && (lights.isQuiet(now) || !lights.isFresh(now));
    hasSeenLights = true;
    if (need == Need.SESSION && isCrowded(now)) {
      long left = lights.provenWait(now) - (now - kept.since);
      outside.delayed(Delay.IN_LINE, (int) Math.max(0, left));
    }
  }

  @Override
  long dueAt(Try sent, long now) {
    if (sent.ackedAt != NEVER) {
      return sent.ackedAt + STEP;
    }
    long allowed =
        switch (sent.ask) {
          case Ask.Open open when !open.ahead() -> way(sent.way) + ACK;
          case Ask.Hello _, Ask.LookUp _ -> way(sent.way) + LOOK_UP;
          case Ask.Open _ when !sent.isHeard && lights.isFresh(now) -> way(sent.way) + LOOK_UP;
          case Ask.Commit _, Ask.Respond _ when sessions.isCast() ->
              way(sent.way) + Math.clamp(2L * sessions.slowest(sent), QUICK_STEP, STEP);
          default -> way(sent.way) + STEP;
        };
    if (lights.isFresh(now)) {
      boolean awaitsLights = !sent.isHeard && (!sessions.isCast() || isSecondSilence(sent, now));
      allowed = awaitsLights ? Math.max(allowed, LIGHTS_LAG) : allowed;
    } else if (!sent.isHeard) {
      // With no lights her own wait is her only measure of the line. She allows 3/5 of it on top.
      long waited = Math.max(0, sent.sentAt - needSince);
      allowed = Math.max(allowed, Math.min((5 * allowed + 3 * waited) / 2, LONGEST_GAP));
    }
    return sent.sentAt + allowed;
  }

  /**
   * Two servers that are silent since Cast may be a crowd that the lights do not show yet. More
   * tries would feed it.
   */
  private boolean isSecondSilence(Try sent, long now) {
    return tries.subList(0, tries.indexOf(sent)).stream()
        .filter(one -> one.ask instanceof Ask.Open open && !open.ahead())
        .anyMatch(one -> !one.isHeard && !lights.isOut(one.to.number(), now));
  }

  /** While she needs a ticket, she leaves herself the time to reach an honest server. */
  @Override
  long latestDueAt(Try sent, long now) {
    long left = hours.msLeft(now) + now - sent.sentAt;
    return left > 0 && mustHurry(now)
        ? sent.sentAt + Math.max(way(sent.way) + ACK, left / election.enough())
        : NEVER;
  }

  @Override
  long tryAnother(long now) {
    if (now < kept.sealers.nextTryAt()) {
      return kept.sealers.nextTryAt();
    }
    boolean hasStarted = (need == Need.SESSION && askHelper(now)) || askReplica(now) || ask(now);
    if (hasStarted && kept.sealers.isPastQuick() && !isCrowded(now) && !hours.isRefused()) {
      blame(Delay.TOO_FEW_AUTHORITIES, now);
    }
    return hasStarted ? now : NEVER;
  }

  /** Each honest helper brings the mask or is one more witness, so liars cannot stop her. */
  private boolean askHelper(long now) {
    SealSession session = sessions.lackingMasks().orElse(null);
    if (session == null) {
      return false;
    }
    SessionMasks masks = session.masks;
    List<Integer> helpers = kept.sealers.among(j -> masks.couldHelp(j) && !lights.isOut(j, now));
    if (helpers.isEmpty()) {
      kept.sealers.putLast(masks.lacking());
      sessions.leave(session);
      return askHelper(now);
    }
    int helper = helpers.stream().min(Comparator.comparingInt(masks::rankAsHelper)).orElseThrow();
    sessions.fetch(session, spendOn(helper, now));
    return true;
  }

  /** The authorities may have been switched off. Any one replica can prove the close. */
  private boolean askReplica(long now) {
    List<Integer> replicas = kept.replicas.among(r -> !awaitsWordOf(false, r));
    boolean isDue =
        hours.seemsClosed()
            ? unansweredTries >= election.enough()
            : unansweredTries >= election.authorities() && !lights.isFresh(now);
    if (!isDue || replicas.isEmpty()) {
      return false;
    }
    unansweredTries = 0;
    Peer worker = turnToWorker(replicas.getFirst());
    kept.sealers.spend(now, outside::draw);
    start(new Try(worker, new Ask.LookUp(), Way.IN_LINE, false));
    return true;
  }

  private boolean ask(long now) {
    leave(one -> one.isSibling && !one.hasLanded);
    List<Integer> order = kept.sealers.among(j -> !awaitsWordOf(true, j) && !sessions.isLiar(j));
    OptionalInt called = lights.called(order, need == Need.SESSION ? kept.since : needSince, now);
    if (called.isEmpty() && mustHurry(now)) {
      called = order.stream().mapToInt(j -> j).findFirst();
    }
    if (called.isEmpty()) {
      kept.hasWaited |= need == Need.SESSION && isCrowded(now);
      return false;
    }
    boolean searches = !lights.isFresh(now) && kept.sealers.isUnanswered(called.getAsInt());
    Peer server = spendOn(called.getAsInt(), now);
    if (need == Need.SESSION) {
      kept.hasWaited |= kept.sealers.isPastQuick();
      sessions.resendReleased();
      sessions.begin(server, sessions.isCast() && !kept.hasWaited ? Way.FIRST : Way.IN_LINE);
    } else {
      start(new Try(server, new Ask.Hello(!isChecked), Way.IN_LINE, !isChecked));
    }
    if (searches) {
      greetSiblings(server);
    }
    return true;
  }

  /** With no lights, only their answers can show which of a silent authority's servers run. */
  private void greetSiblings(Peer first) {
    int servers = outside.servers(first.number()).size();
    for (int i = 1; i < Math.min(servers, PROCESSES_AT_ONCE); i++) {
      Peer sibling = Peer.server(first.number(), (first.index() + i) % servers);
      kept.sealers.turnTo(sibling, false);
      start(new Try(sibling, new Ask.Hello(false), Way.IN_LINE, false)).isSibling = true;
    }
  }

  /** An honest server that has had a line in the last minute will want no ticket. */
  private boolean mustHurry(long now) {
    return hours.needsTicket(now)
        && !(lights.agreedWait(now) >= LIGHTS_LAG && hours.areLightsOfLastMinute(now));
  }

  private Peer spendOn(int authority, long now) {
    Peer server = turnToServer(authority, kept.sealers, now);
    kept.sealers.spend(now, outside::draw);
    unansweredTries++;
    return server;
  }

  @Override
  void take(Try ended, @Nullable Answer answer) {
    int from = ended.to.number();
    if (answer instanceof Answer.Greeted || answer instanceof Answer.Masks) {
      unansweredTries = 0;
    }
    boolean isNewWord = false;
    switch (answer) {
      case Answer.Settled(Verdict verdict) -> {
        settle(verdict);
        return;
      }
      case Answer.Refused(Verdict.Closed closed) -> {
        settle(closed);
        return;
      }
      case Answer.Greeted _ -> {
        greeter = greeter == 0 ? from : greeter;
        // The board is slow, and another server would find it so too.
        checkAgainAt = outside.now() + FIRST_GAP;
        if (ended.isSibling && need == Need.SESSION) {
          sessions.begin(ended.to, Way.CONNECTED);
        }
      }
      case Answer.NoBallot _ -> {
        foundNoBallot();
        isNewWord = true;
      }
      case Answer.OutOfHours(boolean early) when ended.to.isAuthority() ->
          isNewWord = hours.refusedBy(from, early);
      case Answer.Unrecognised _ when ended.to.isAuthority() -> {
        if (sayUnrecognised.add(from) && sayUnrecognised.size() >= election.threshold()) {
          outside.delayed(Delay.CODE_NOT_RECOGNISED, Observer.NO_QUOTE);
        }
      }
      case null, default -> {}
    }
    if (!(ended.ask instanceof Ask.Hello || ended.ask instanceof Ask.LookUp)) {
      isNewWord |= sessions.take(ended, answer);
    }
    if (isNewWord) {
      kept.sealers.refund();
    }
  }
}
