package org.quorate.replica.sequencer;

import static org.quorate.replica.sequencer.SimChecker.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.quorate.consensus.Signatures;
import org.quorate.consensus.Timing;
import org.quorate.replica.acks.BatchAcker;
import org.quorate.replica.acks.BatchCertifier;

/**
 * One node's workers: the real {@link BatchCertifier} and {@link BatchAcker}, with simulated disks,
 * proofs and links. They stop and start with their node. A batch is just its header here.
 */
final class SimWorkers implements BatchAcker<BatchHeader> {
  static final int COUNT = 2;

  /** The ballots of members from this one on have false proofs. */
  static final int FIRST_INVALID = 900_000;

  private static final int ACK_TIMEOUT_MS = 2000;

  /** A worker of this node that answers nothing, or -1. */
  int silentWorker = -1;

  /** How many batches it has been asked to verify. */
  int verified;

  private final Simulation world;
  private final SimNode node;
  private BatchCertifier<BatchHeader> certifier;
  private long wakeAt;
  private int lane;

  SimWorkers(Simulation world, SimNode node) {
    this.world = world;
    this.node = node;
  }

  void restart() {
    wakeAt = Timing.NEVER;
    certifier =
        new BatchCertifier<>(
            node.replica, Collections.nCopies(world.members.size(), COUNT), FakeKeys::checkAcks);
  }

  /** Sends off entries that voters have posted here. */
  void send(List<Item> items) {
    if (node.isUp()) {
      BatchHeader header = new BatchHeader(node.replica, lane++ % 60, items);
      step(certifier, () -> certifier.start(header, header, world.now));
    }
  }

  /**
   * As a liar: gets what acks it can for a false ballot, adds the liars' own, and passes them on.
   */
  void sendInvalid() {
    BatchHeader header =
        new BatchHeader(node.replica, 0, List.of(LocalBoard.ballot(FIRST_INVALID + lane++)));
    List<Ack> acks = new ArrayList<>();
    for (int replica = 1; replica <= world.members.size(); replica++) {
      int signer = replica;
      boolean verify = world.random.nextInt(4) == 0;
      Consumer<byte[]> take =
          signature -> {
            if (signature != null) {
              boolean passesAsVerified =
                  FakeKeys.ack(signer, header.digest(), true)
                      .equals(new Ack(signer, true, signature));
              acks.add(new Ack(signer, passesAsVerified, signature));
            }
          };
      if (world.replica(replica).isHonest()) {
        call(replica, 0, header, verify, take);
      } else {
        acks.add(FakeKeys.ack(replica, header.digest(), true));
      }
    }
    world.after(
        100,
        () -> {
          Envelope gossip =
              new Envelope(List.of(new Certificate(header, acks)), List.of(), List.of());
          for (int peer : world.members.others(node.replica)) {
            world.transmit(node, peer, gossip);
          }
        });
  }

  private void step(
      BatchCertifier<BatchHeader> ofThisRun, Supplier<BatchCertifier.Actions<BatchHeader>> step) {
    if (!node.isUp() || ofThisRun != certifier) {
      return;
    }
    if (world.now < node.pausedUntil) {
      world.at(node.pausedUntil, () -> step(ofThisRun, step));
      return;
    }
    certifier.drop(header -> header.items().stream().allMatch(world.checker::isSettled));
    BatchCertifier.Actions<BatchHeader> actions = step.get();
    for (Certificate certificate : actions.certificates()) {
      check(FakeKeys.isValid(world.members, certificate), "a worker submits a false certificate");
      world.checker.gathered(certificate);
      node.submit(certificate);
    }
    for (BatchCertifier.Ask<BatchHeader> ask : actions.asks()) {
      call(
          ask.replica(),
          ask.worker(),
          ask.batch(),
          ask.verify(),
          signature -> step(ofThisRun, () -> ofThisRun.answered(ask, signature, world.now)));
    }
    if (actions.wakeAt() < wakeAt) {
      long time = Math.max(actions.wakeAt(), world.now + 1);
      wakeAt = time;
      world.at(time, () -> step(ofThisRun, () -> tick(time)));
    }
  }

  private BatchCertifier.Actions<BatchHeader> tick(long armedFor) {
    wakeAt = wakeAt == armedFor ? Timing.NEVER : wakeAt;
    return certifier.tick(world.now);
  }

  /** Ends once, with a signature, or with null after a refusal, a refused connection or silence. */
  private void call(
      int replica, int worker, BatchHeader batch, boolean verify, Consumer<byte[]> end) {
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    world.after(ACK_TIMEOUT_MS, () -> once(reply, null, end));
    if (replica == node.replica) {
      whenDone(
          storeAndSign(batch, true),
          alsoToSequencer(batch, true, signature -> once(reply, signature, end)));
      return;
    }
    SimNode to = world.replica(replica);
    Consumer<byte[]> back = signature -> world.carry(to, node, () -> once(reply, signature, end));
    world.carry(node, to, () -> to.workers.receive(worker, batch, verify, back));
  }

  private static void once(
      CompletableFuture<byte[]> reply, byte[] signature, Consumer<byte[]> end) {
    if (reply.complete(signature)) {
      end.accept(signature);
    }
  }

  /** Runs the action as an event of its own, so that the future does not swallow its failure. */
  private <T> void whenDone(CompletableFuture<T> future, Consumer<T> action) {
    var _ = future.thenAccept(value -> world.after(0, () -> action.accept(value)));
  }

  private Consumer<byte[]> alsoToSequencer(
      BatchHeader batch, boolean verified, Consumer<byte[]> toOrigin) {
    return signature -> {
      if (signature != null) {
        Ack ack = new Ack(node.replica, verified, signature);
        if (node.isHonest()) {
          world.checker.acked(batch, ack);
        }
        node.acked(batch, ack);
      }
      toOrigin.accept(signature);
    };
  }

  private void receive(int worker, BatchHeader batch, boolean verify, Consumer<byte[]> toOrigin) {
    Consumer<byte[]> back = alsoToSequencer(batch, verify, toOrigin);
    if (!node.isUp()) {
      back.accept(null);
    } else if (worker == silentWorker || (node.lie == SimLiar.STALL && verify)) {
      world.note(node, () -> "leaves a batch unanswered");
    } else if (node.lie == SimLiar.FORGE) {
      back.accept(new byte[Signatures.BYTES]);
    } else if (!node.isHonest()) {
      back.accept(FakeKeys.ack(node.replica, batch.digest(), verify).signature());
    } else {
      whenDone(
          answer(batch, verify),
          answer -> back.accept(answer.refusal().isEmpty() ? answer.signature() : null));
    }
  }

  @Override
  public Optional<Refusal> screen(BatchHeader batch) {
    return Optional.empty();
  }

  @Override
  public CompletableFuture<Optional<Refusal>> verify(BatchHeader batch) {
    verified++;
    boolean invalid = batch.items().stream().anyMatch(item -> item.key() >= FIRST_INVALID);
    return later(() -> Optional.of(new Refusal(true, "a false proof")).filter(_ -> invalid));
  }

  @Override
  public CompletableFuture<byte[]> storeAndSign(BatchHeader batch, boolean asVerified) {
    return later(
        () -> {
          if (node.isHonest()) {
            world.checker.stored(node.replica, batch.digest());
          }
          return FakeKeys.ack(node.replica, batch.digest(), asVerified).signature();
        });
  }

  /** Work that takes a while, and never ends if the node crashes first. */
  private <T> CompletableFuture<T> later(Supplier<T> work) {
    CompletableFuture<T> done = new CompletableFuture<>();
    BatchCertifier<BatchHeader> ofThisRun = certifier;
    world.at(
        Math.max(world.now, node.pausedUntil) + world.random.nextInt(node.slownessMs + 1),
        () -> {
          if (node.isUp() && ofThisRun == certifier) {
            done.complete(work.get());
          }
        });
    return done;
  }
}
