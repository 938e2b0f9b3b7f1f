package org.quorate.voter.visit;

import static org.quorate.voter.visit.MemberTimes.CHECKED_RESPOND;
import static org.quorate.voter.visit.MemberTimes.SEARCH_GAP;
import static org.quorate.voter.visit.Try.NEVER;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.voter.visit.SealSession.Stage;
import org.quorate.voter.visit.Try.Way;

/**
 * Takes a member's sessions through their steps. It never chooses a node.
 *
 * <ul>
 *   <li>Every session that has had a commit holds her latest answers.
 *   <li>The first seal ends all other sessions, and nothing but its own failure ends one before.
 *   <li>In a device check one session at a time shows its mark, and only that one is sealed, once
 *       she has pressed Cast since.
 * </ul>
 */
final class Sessions {
  private final SealTask task;
  private final List<SealSession> all = new ArrayList<>(1);
  private final Set<Integer> maskLiars = new HashSet<>(0);
  private final Set<Integer> lyingSealers = new HashSet<>(0);
  private final Set<Integer> sealers = new HashSet<>(2);
  private boolean @Nullable [] answers;
  private boolean isCast;
  private boolean isChecking;
  private int opened;

  Sessions(SealTask task) {
    this.task = task;
  }

  boolean isCast() {
    return isCast;
  }

  /** All that she has tried. Any but the one that seals her ballot has failed her. */
  Set<Integer> sealers() {
    return sealers;
  }

  boolean isLiar(int authority) {
    return maskLiars.contains(authority) || lyingSealers.contains(authority);
  }

  /** She is shown these answers. A check begins or ends only with a new commit. */
  void review(boolean[] shown, boolean checks) {
    if (!isCast) {
      boolean mustRenew = checks || isChecking;
      isChecking = checks;
      choose(shown, mustRenew);
    }
  }

  /** In a device check she presses Cast again if the session that she first cast was lost. */
  void cast(boolean[] chosen) {
    if (!isCast) {
      isCast = true;
      choose(chosen, false);
    }
    for (SealSession session : all) {
      session.isReleased = session.isShown;
      session.releasedAt = task.outside.now();
    }
    resendReleased();
  }

  private void choose(boolean[] chosen, boolean mustRenew) {
    answers = chosen;
    List<SealSession> stale = new ArrayList<>(all);
    stale.removeIf(
        one -> one.committed == null || (!mustRenew && Arrays.equals(one.committed, chosen)));
    stale.stream().skip(1).forEach(this::leave);
    if (!stale.isEmpty()) {
      stale.getFirst().masks.forgetWitnesses();
      open(stale.getFirst(), Way.CONNECTED);
    }
    List.copyOf(all).stream().filter(one -> one.stage == Stage.ALL_MASKS).forEach(this::goOn);
  }

  /** Whether a session has come as far as it can until she does something. */
  boolean isOneReady() {
    return find(one ->
            one.stage == Stage.SEALED
                || (one.stage == Stage.ALL_MASKS && answers == null)
                || (one.stage == Stage.COMMITTED && isChecking && !one.isReleased))
        .isPresent();
  }

  Optional<SealSession> sealed() {
    return find(one -> one.stage == Stage.SEALED);
  }

  /** The latest session that lacks a mask which she may not go without. */
  Optional<SealSession> lackingMasks() {
    return all.reversed().stream().filter(one -> one.stage == Stage.SOME_MASKS).findFirst();
  }

  void begin(Peer sealer, Way way) {
    sealers.add(sealer.number());
    all.add(new SealSession(sealer, new SessionMasks(task.election, sealer.number(), maskLiars)));
    open(all.getLast(), way);
  }

  private void open(SealSession session, Way way) {
    Set<Integer> unwanted = session.masks.unwanted();
    if (unwanted.size() > task.election.maxAbsent() || unwanted.contains(session.sealer.number())) {
      leave(session);
      return;
    }
    forget(session);
    session.number = ++opened;
    session.stage = Stage.NOTHING;
    session.committed = null;
    session.isShown = false;
    session.isReleased = false;
    ask(session, session.sealer, new Ask.Open(opened, unwanted, task.kept.ticket, !isCast), way);
  }

  /** It takes the place of the last helper, since a session takes masks from one at a time. */
  void fetch(SealSession session, Peer helper) {
    session.masks.asks(helper.number());
    ask(session, helper, new Ask.Fetch(session.number, session.masks.needed()), Way.FIRST);
  }

  private void ask(SealSession session, Peer to, Ask ask, Way way) {
    task.leave(one -> one.equals(session.request));
    boolean looksUp = ask instanceof Ask.Open && !isCast && !task.isChecked();
    Try request = new Try(to, ask, way, looksUp);
    request.isHeard = way == Way.CONNECTED;
    session.request = request;
    task.start(request);
  }

  /** Takes a session's answer, or null. It says whether she has collected a word that she needs. */
  boolean take(Try ended, @Nullable Answer answer) {
    SealSession session = find(one -> ended.equals(one.request)).orElseThrow();
    if (ended.ask instanceof Ask.Fetch fetch) {
      // A helper's failure costs her only that helper.
      if (answer instanceof Answer.Masks masks) {
        session.masks.take(ended.to.number(), fetch.wanted(), masks);
        haveMasks(session);
      }
      return answer instanceof Answer.Masks;
    }
    long took = task.outside.now() - ended.sentAt - task.way(ended.way);
    session.slowest = (int) Math.max(session.slowest, took);
    switch (answer) {
      case Answer.Masks masks when ended.ask instanceof Ask.Open open -> {
        switch (session.masks.opened(open.without(), masks)) {
          case GO_ON -> haveMasks(session);
          case OPEN_AGAIN -> open(session, Way.CONNECTED);
          case LEAVE -> leave(session);
        }
      }
      case Answer.WrongMasks(Set<Integer> liars) when maskLiars.addAll(liars) ->
          open(session, Way.CONNECTED);
      case Answer.Committed _ -> reach(session, Stage.COMMITTED);
      case Answer.Sealed(byte[] ballot) -> {
        session.ballot = ballot;
        session.stage = Stage.SEALED;
        leaveAllBut(session);
      }
      case null, default -> {
        // A second mark would fail an honest device, so a cast session outlives a lost request.
        if (answer != null || !session.isReleased) {
          leave(session);
        }
      }
    }
    return answer instanceof Answer.SealerLied && lyingSealers.add(session.sealer.number());
  }

  /** The longest that this request's sealer has taken over an answer, beyond the way. */
  int slowest(Try request) {
    return find(one -> request.equals(one.request)).orElseThrow().slowest;
  }

  private void haveMasks(SealSession session) {
    reach(session, session.masks.needed().isEmpty() ? Stage.ALL_MASKS : Stage.SOME_MASKS);
  }

  private void reach(SealSession session, Stage stage) {
    session.stage = stage;
    goOn(session);
  }

  private void goOn(SealSession session) {
    if (session.stage == Stage.ALL_MASKS && answers != null && session.committed == null) {
      session.committed = answers;
      ask(session, session.sealer, new Ask.Commit(session.number, answers, !isCast), Way.CONNECTED);
    } else if (session.stage == Stage.COMMITTED && (!isChecking || session.isReleased)) {
      ask(session, session.sealer, new Ask.Respond(session.number, !isCast), Way.CONNECTED);
    }
  }

  /** In a device check, sends the cast session's respond again if that was lost. */
  void resendReleased() {
    find(one -> one.isReleased && isIdle(one)).ifPresent(this::goOn);
  }

  /** In a device check, shows the next mark if that is due. It says when to ask again. */
  long showMark(long now) {
    SealSession next = find(one -> one.stage == Stage.COMMITTED && !one.isReleased).orElse(null);
    if (!isChecking || next == null || next.isShown) {
      return NEVER;
    }
    long keptUntil = find(one -> one.isReleased).map(cast -> keepCast(cast, now)).orElse(now);
    if (keptUntil > now) {
      return keptUntil;
    }
    next.isShown = true;
    leaveAllBut(next);
    task.outside.marked(next.sealer, next.number);
    return NEVER;
  }

  /** Goes on with the session that she has cast, and says until when at least. */
  private long keepCast(SealSession cast, long now) {
    Try respond = Objects.requireNonNull(cast.request);
    if (!isIdle(cast)) {
      return respond.sentAt == NEVER || respond.hasLanded
          ? NEVER
          : respond.sentAt + CHECKED_RESPOND;
    }
    long givenUpAt = cast.releasedAt + CHECKED_RESPOND;
    long resendAt = respond.sentAt == NEVER ? now : respond.sentAt + SEARCH_GAP;
    if (now >= givenUpAt || now < resendAt) {
      return Math.min(givenUpAt, resendAt);
    }
    goOn(cast);
    return NEVER;
  }

  /** Ends the sessions whose open was given up, as when another node spoke first. */
  void sweep() {
    List.copyOf(all).stream()
        .filter(one -> one.stage == Stage.NOTHING && isIdle(one))
        .forEach(this::leave);
  }

  void leaveAllBut(@Nullable SealSession kept) {
    List.copyOf(all).stream().filter(one -> !one.equals(kept)).forEach(this::leave);
  }

  void leave(SealSession session) {
    task.leave(one -> one.equals(session.request));
    forget(session);
    all.remove(session);
  }

  private void forget(SealSession session) {
    if (session.number != 0) {
      task.outside.forget(session.number);
    }
  }

  private boolean isIdle(SealSession session) {
    return !task.tries.contains(session.request);
  }

  private Optional<SealSession> find(Predicate<SealSession> which) {
    return all.stream().filter(which).findFirst();
  }
}
