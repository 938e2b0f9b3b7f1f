package org.quorate.lab.crowd;

import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.protocol.line.Beat;
import org.quorate.voter.member.Answer;
import org.quorate.voter.member.Ask;
import org.quorate.voter.member.BallotMaker;
import org.quorate.voter.member.Carriers;
import org.quorate.voter.member.Errand;
import org.quorate.voter.member.Posting;
import org.quorate.voter.member.Standing;
import org.quorate.voter.member.World;
import org.quorate.voter.member.escrow.EscrowRule;

/** A member under the old front door, who runs the product's errands. */
final class ErrandMember extends CrowdMember implements World {
  private static final boolean[] OTHER_ANSWERS = {false};
  private static final int IMPATIENT_AFTER = 2_000;

  private final class Asked extends CrowdRequest {
    final Ask ask;

    Asked(Ask ask) {
      super(ask.to, ask.question);
      this.ask = ask;
    }

    @Override
    void sent() {
      errand.sent(ask);
    }

    @Override
    void landed(HeldCall call) {
      errand.landed(ask);
    }

    @Override
    void answered(@Nullable Answer answer) {
      errand.answered(ask, answer == null ? HeldCall.FAILED : answer);
    }

    @Override
    void beat(Beat beat) {
      errand.beat(ask, beat);
    }

    @Override
    void vouched(Set<Integer> authorities) {
      errand.vouched(ask, authorities);
    }
  }

  private Standing standing = new Standing();
  private Errand<?> errand;

  ErrandMember(Crowd crowd, int member, Story story) {
    super(crowd, member, story);
    errand = newMaker();
  }

  @Override
  public void send(Ask ask) {
    send(new Asked(ask));
  }

  @Override
  void arrive() {
    if (story.castAt == now()) {
      cast();
      return;
    }
    errand.wake();
    at(crowd.has(Variant.OPENS_ON_ARRIVAL) ? now() : story.reviewAt, () -> review(ANSWERS));
    at(story.castAt, this::cast);
  }

  @Override
  public void cancel(Ask ask) {
    asks.removeIf(one -> one instanceof Asked asked && asked.ask.equals(ask));
    for (Connection connection : List.copyOf(connections)) {
      if (connection.awaited != null && ((Asked) connection.awaited.request).ask.equals(ask)) {
        if (connection.up && ask.question instanceof Ask.Open open && open.ahead()) {
          reset(connection.awaited);
        } else {
          hangUp(connection);
        }
      }
    }
  }

  /** She may be about to renew her open, which takes no new connection. */
  private void reset(HeldCall call) {
    call.connection.awaited = null;
    call.unwanted = true;
    crowd.time.after(crowd.setting.voterDelay, () -> call.connection.port.reset(call));
  }

  @Override
  public void made(byte[] ballot, Carriers carriers) {
    countBallot();
    if (crowd.has(Variant.WARM_CARRIER)) {
      connect(carriers.others().getFirst()).up = true;
    }
    begin(Posting.through(this, standing, member, carriers));
    if (crowd.has(Variant.HEDGES_POSTS)) {
      at(now() + IMPATIENT_AFTER, this::postEverywhere);
    }
  }

  @Override
  public void wakeAt(long time) {
    setAlarm(time, () -> errand.wake());
  }

  @Override
  public Sizes sizes() {
    return Crowd.SIZES;
  }

  @Override
  public RandomGenerator random() {
    return crowd.random;
  }

  @Override
  public long votingEnds() {
    return crowd.votingEnds();
  }

  /** She learns of added servers from any answer. */
  @Override
  public int servers(int authority) {
    return knownBook == 0 ? crowd.setting.servers : crowd.listed(authority);
  }

  @Override
  public long opens() {
    return 0;
  }

  private BallotMaker newMaker() {
    return new BallotMaker(this, standing, member, List.of(), new EscrowRule(this, member));
  }

  private void review(boolean[] shown) {
    if (errand instanceof BallotMaker maker) {
      maker.review(shown);
    }
  }

  private void cast() {
    if (crowd.has(Variant.ORDERS_AGAIN) && !absent.isEmpty()) {
      review(OTHER_ANSWERS);
    }
    ((BallotMaker) errand).cast(ANSWERS);
    if (crowd.has(Variant.NO_BUDGET)) {
      reloadEvery(IMPATIENT_AFTER);
    } else if (crowd.random.nextDouble() < crowd.setting.reloadShare) {
      reloadEvery(RELOAD_EVERY);
    }
  }

  private void reloadEvery(int gap) {
    at(
        now() + gap,
        () -> {
          errand.end();
          List.copyOf(connections).forEach(this::hangUp);
          standing = crowd.has(Variant.NO_BUDGET) ? new Standing() : standing;
          if (hasBallot) {
            int replica = 1 + crowd.random.nextInt(sizes().replicas());
            begin(Posting.direct(this, standing, member, replica));
          } else {
            BallotMaker maker = newMaker();
            errand = maker;
            maker.cast(ANSWERS);
          }
          reloadEvery(gap);
        });
  }

  private void postEverywhere() {
    for (int replica = 1; replica <= sizes().replicas(); replica++) {
      connect(Peer.worker(replica, 0));
    }
  }

  private void begin(Errand<?> next) {
    errand = next;
    wakeAt(now());
  }
}
