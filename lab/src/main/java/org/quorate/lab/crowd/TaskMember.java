package org.quorate.lab.crowd;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.lab.crowd.Counts.Count;
import org.quorate.protocol.lights.LightFile;
import org.quorate.protocol.lights.LightView;
import org.quorate.protocol.line.Ticket;
import org.quorate.voter.member.Answer;
import org.quorate.voter.member.Ask;
import org.quorate.voter.member.World;
import org.quorate.voter.visit.Kept;
import org.quorate.voter.visit.MemberTimes;
import org.quorate.voter.visit.PostTask;
import org.quorate.voter.visit.SealTask;
import org.quorate.voter.visit.Surroundings;
import org.quorate.voter.visit.Task;
import org.quorate.voter.visit.Try;

/** A member under the new front door, who runs the product's tasks. */
final class TaskMember extends CrowdMember implements Surroundings {
  private static final int BALLOT_BYTES = 3_000;

  /** Of her reading, the share that is left for the last two of eighteen questions. */
  private static final double LAST_QUESTIONS = 2 / 18.0;

  private final class Tried extends CrowdRequest {
    final Try request;
    long arrival;

    Tried(Try request) {
      super(request.to, request.question);
      this.request = request;
    }

    @Override
    boolean goesFirst() {
      return request.way != Try.Way.IN_LINE;
    }

    @Override
    boolean looksUp() {
      return request.looksUp;
    }

    @Override
    void sent() {
      task.sent(request);
    }

    @Override
    void acked(boolean working) {
      task.acked(request, working);
    }

    @Override
    void landed(HeldCall call) {
      arrival = call.arrival;
      task.landed(request);
    }

    @Override
    void answered(@Nullable Answer answer) {
      if (answer == null) {
        task.lost(request);
        return;
      }
      boolean hasRiders =
          answer instanceof Answer.Greeted
              || (answer instanceof Answer.Masks && question instanceof Ask.Open);
      if (hasRiders && task instanceof SealTask sealing) {
        sealing.ticketed(new Ticket(to.number(), arrival, Board.NO_BYTES));
        if (request.looksUp) {
          sealing.foundNoBallot();
        }
      }
      task.answered(request, answer);
    }
  }

  private final Kept kept;
  private LightView lights;
  private Task task;

  TaskMember(Crowd crowd, int member, Story story) {
    super(crowd, member, story);
    kept = new Kept(election(), this::draw);
    lights = newLights();
    task = new SealTask(this, kept, lights);
  }

  @Override
  void arrive() {
    if (story.castAt == now()) {
      cast();
      return;
    }
    task.wake();
    long nearEnd = story.reviewAt - (long) ((story.reviewAt - now()) * LAST_QUESTIONS);
    at(nearEnd, () -> ((SealTask) task).nearEnd());
    at(story.reviewAt, () -> ((SealTask) task).review(ANSWERS));
    at(story.castAt, this::cast);
  }

  private void cast() {
    ((SealTask) task).cast(ANSWERS);
    if (crowd.random.nextDouble() < crowd.setting.reloadShare) {
      at(now() + RELOAD_EVERY, this::reload);
    }
  }

  private void reload() {
    task.end();
    List.copyOf(connections).forEach(this::hangUp);
    lights = newLights();
    if (hasBallot) {
      post(null);
    } else {
      SealTask sealing = new SealTask(this, kept, lights);
      task = sealing;
      sealing.cast(ANSWERS);
    }
    at(now() + RELOAD_EVERY, this::reload);
  }

  private void post(@Nullable Peer sealer) {
    task = PostTask.through(this, kept, lights, BALLOT_BYTES, sealer);
    wakeAt(now());
  }

  private LightView newLights() {
    return new LightView(Crowd.SIZES.threshold(), kept.place, this::servers);
  }

  /** Chromium finishes a handshake that the page has left. */
  @Override
  void hangUp(Connection connection) {
    if (connection.up) {
      super.hangUp(connection);
    } else {
      connection.awaited = null;
      connections.remove(connection);
    }
  }

  @Override
  void shookHands(Connection connection) {
    if (connections.contains(connection)) {
      super.shookHands(connection);
    } else {
      hangUp(connection);
    }
  }

  @Override
  public void send(Try request) {
    send(new Tried(request));
  }

  @Override
  public void cancel(Try request) {
    asks.removeIf(one -> ((Tried) one).request.equals(request));
    for (Connection connection : List.copyOf(connections)) {
      if (connection.awaited != null
          && ((Tried) connection.awaited.request).request.equals(request)) {
        if (connection.up) {
          hangUp(connection);
        }
        connection.awaited = null;
      }
    }
  }

  @Override
  public void readLights() {
    Task reader = task;
    crowd.counts.add(Count.LIGHT_READS, 1);
    LightFile file = crowd.site.read(member, kept.place);
    at(now() + roundTrip(), () -> reader.lightsRead(file, true));
  }

  @Override
  public void wakeAt(long time) {
    // No run lasts until an alarm for a deadline that it does not have.
    setAlarm(Math.min(time, now() + MemberTimes.HEARD_LIFE), () -> task.wake());
  }

  @Override
  public void made(byte[] ballot, Peer sealer) {
    countBallot();
    post(sealer);
  }

  @Override
  public void marked(Peer sealer, int session) {
    throw new IllegalStateException("she checks no device");
  }

  @Override
  public Election election() {
    World.Sizes sizes = Crowd.SIZES;
    return new Election(
        sizes.authorities(),
        sizes.threshold(),
        sizes.maxAbsent(),
        sizes.replicas(),
        sizes.faults(),
        0,
        crowd.setting.grace);
  }

  @Override
  public List<Integer> servers(int authority) {
    return crowd.serverNumbers(authority);
  }

  @Override
  public int draw(int bound) {
    return crowd.random.nextInt(bound);
  }
}
