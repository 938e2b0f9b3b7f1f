package org.quorate.voter.member;

import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.protocol.line.CastingLimits;

/**
 * A ballot maker that can stop each session after its commit, so that she can check her device.
 * From then on it seals only a session whose mark she was shown before she pressed Cast.
 */
public final class CheckingMaker extends BallotMaker {
  private @Nullable BiConsumer<Peer, Integer> onMark;
  private int shown;
  private int released;

  public CheckingMaker(
      World world, Standing standing, int member, Collection<Integer> silent, MaskRule rule) {
    super(world, standing, member, silent, rule);
  }

  /** Drops any session that has had its commit, and tells of the next one's sealer and number. */
  public void check(boolean[] answers, BiConsumer<Peer, Integer> listener) {
    onMark = listener;
    dropCommitted();
    super.review(answers);
    proceed();
  }

  @Override
  public void review(boolean[] answers) {
    if (onMark != null) {
      dropCommitted();
    }
    onMark = null;
    super.review(answers);
  }

  @Override
  public void cast(boolean[] answers) {
    released = shown;
    super.cast(answers);
    // She presses Cast again if the first session that she released was lost.
    for (Sitting place : places) {
      if (isReleased(place) && place.stage == Sitting.Stage.COMMIT && place.ask == null) {
        goOn(place);
        proceed();
        return;
      }
    }
  }

  @Override
  void goOn(Sitting place) {
    BiConsumer<Peer, Integer> listener = onMark;
    if (listener == null || place.stage != Sitting.Stage.COMMIT || isReleased(place)) {
      super.goOn(place);
    } else if (place.session != shown && places.stream().noneMatch(this::isReleased)) {
      shown = place.session;
      leaveParked();
      standing.rests();
      listener.accept(place.peer, place.session);
    }
  }

  /** A session that she has only hedged with shows its mark once the released one is lost. */
  @Override
  void leave(Sitting place) {
    super.leave(place);
    if (isReleased(place)) {
      places.stream()
          .filter(other -> other.stage == Sitting.Stage.COMMIT)
          .findFirst()
          .ifPresent(this::goOn);
    }
  }

  @Override
  boolean mayPark(Sitting place) {
    return !isReleased(place);
  }

  /**
   * A new session has a new mark, which fails her check. So a lost request does not end this one.
   */
  @Override
  public boolean repeats(Ask ask) {
    return places.stream().anyMatch(place -> ask.equals(place.ask) && isReleased(place));
  }

  /**
   * She gives up the released session only for another that waits to show its mark, whatever its
   * beats.
   */
  @Override
  long failsAt(Sitting place) {
    Ask ask = place.ask;
    if (ask == null || !ask.isAwaited() || !isReleased(place)) {
      return super.failsAt(place);
    }
    boolean hasAnother =
        places.stream()
            .anyMatch(other -> !other.equals(place) && other.stage == Sitting.Stage.COMMIT);
    return hasAnother ? ask.sentAt() + CastingLimits.GIVE_UP : Ask.NEVER;
  }

  private boolean isReleased(Sitting place) {
    return onMark != null && released != 0 && place.session == released;
  }

  private void dropCommitted() {
    leaveParked();
    for (Sitting place : List.copyOf(places)) {
      if (place.committed != null) {
        place.masks.startAfresh();
        open(place);
      }
    }
  }
}
