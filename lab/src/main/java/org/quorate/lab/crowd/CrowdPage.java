package org.quorate.lab.crowd;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.lab.crowd.Counts.Count;
import org.quorate.protocol.lights.LightFile;
import org.quorate.protocol.lights.LightView;
import org.quorate.voter.visit.Kept;
import org.quorate.voter.visit.MemberTimes;
import org.quorate.voter.visit.PostTask;
import org.quorate.voter.visit.SealTask;
import org.quorate.voter.visit.Surroundings;
import org.quorate.voter.visit.Task;
import org.quorate.voter.visit.Try;
import org.quorate.voter.visit.Verdict;

/** A simulated member's page, which runs the product's tasks on her device. */
final class CrowdPage implements Surroundings {
  private static final boolean[] ANSWERS = {true};
  private static final boolean[] OTHER_ANSWERS = {false};
  private static final int RELOAD_EVERY = 20_000;
  private static final int IMPATIENT_AFTER = 2_000;
  private static final int BALLOT_BYTES = 3_000;

  /** Of her reading, the share that is left for the last two of eighteen questions. */
  private static final double LAST_QUESTIONS = 2 / 18.0;

  private final Crowd crowd;
  private final CrowdMember device;
  private final CrowdMember.Story story;
  private Kept kept;
  private LightView lights;
  private Task task;

  CrowdPage(Crowd crowd, int member, CrowdMember.Story story) {
    this.crowd = crowd;
    this.story = story;
    device = new CrowdMember(crowd, member, story);
    kept = new Kept(election(), this::draw);
    lights = newLights();
    task = new SealTask(this, kept, lights);
  }

  void arrive() {
    if (story.castAt == now()) {
      cast();
      return;
    }
    task.wake();
    long nearEnd = story.reviewAt - (long) ((story.reviewAt - now()) * LAST_QUESTIONS);
    device.at(nearEnd, () -> ((SealTask) task).nearEnd());
    device.at(story.reviewAt, () -> ((SealTask) task).review(ANSWERS));
    device.at(story.castAt, this::cast);
  }

  private void cast() {
    if (crowd.has(Variant.ORDERS_AGAIN) && !device.absent.isEmpty()) {
      ((SealTask) task).review(OTHER_ANSWERS);
    }
    ((SealTask) task).cast(ANSWERS);
    if (crowd.has(Variant.NO_BUDGET)) {
      reloadEvery(IMPATIENT_AFTER);
    } else if (crowd.random.nextDouble() < crowd.setting.reloadShare) {
      reloadEvery(RELOAD_EVERY);
    }
  }

  private void reloadEvery(int gap) {
    device.at(
        now() + gap,
        () -> {
          reload();
          reloadEvery(gap);
        });
  }

  private void reload() {
    task.end();
    device.hangUp();
    kept = crowd.has(Variant.NO_BUDGET) ? new Kept(election(), this::draw) : kept;
    lights = newLights();
    if (device.hasBallot) {
      post(null);
    } else {
      SealTask sealing = new SealTask(this, kept, lights);
      task = sealing;
      sealing.cast(ANSWERS);
    }
  }

  private void postEverywhere() {
    for (int replica = 1; replica <= Crowd.SIZES.replicas(); replica++) {
      device.connect(Peer.worker(replica, 0));
    }
  }

  private void post(@Nullable Peer sealer) {
    task = PostTask.through(this, kept, lights, BALLOT_BYTES, sealer);
    wakeAt(now());
  }

  private LightView newLights() {
    return new LightView(Crowd.SIZES.threshold(), kept.place, this::servers);
  }

  @Override
  public void send(Try request) {
    device.send(new CrowdRequest(task, request));
  }

  @Override
  public void cancel(Try request) {
    device.cancel(request);
  }

  @Override
  public void forget(int session) {
    device.forget(session);
  }

  @Override
  public void settled(Verdict verdict) {
    device.settled(verdict);
  }

  @Override
  public void notVoted() {
    throw new IllegalStateException("no task of hers is a look-up");
  }

  @Override
  public void delayed(Delay delay, int quote) {}

  @Override
  public long now() {
    return crowd.now();
  }

  @Override
  public int roundTrip() {
    return device.roundTrip();
  }

  @Override
  public long deadline() {
    return crowd.setting.deadline;
  }

  @Override
  public int workers(int replica) {
    return crowd.setting.workers;
  }

  @Override
  public void readLights() {
    Task reader = task;
    crowd.counts.add(Count.LIGHT_READS, 1);
    LightFile file = crowd.site.read(device.member, kept.place);
    device.at(now() + roundTrip(), () -> reader.lightsRead(file, true));
  }

  @Override
  public void wakeAt(long time) {
    // No run lasts until an alarm for a deadline that it does not have.
    device.setAlarm(Math.min(time, now() + MemberTimes.HEARD_LIFE), () -> task.wake());
  }

  @Override
  public void made(byte[] ballot, Peer sealer) {
    device.countBallot();
    post(sealer);
    if (crowd.has(Variant.HEDGES_POSTS)) {
      device.at(now() + IMPATIENT_AFTER, this::postEverywhere);
    }
  }

  @Override
  public void marked(Peer sealer, int session) {
    throw new IllegalStateException("she checks no device");
  }

  @Override
  public Election election() {
    Crowd.Sizes sizes = Crowd.SIZES;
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
