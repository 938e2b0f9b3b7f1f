package org.quorate.authority.issuing;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteWriter;
import org.quorate.group.Entropy;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Handler;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.encoding.Hashes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out that this server was put back from a snapshot of its memory, before it uses a session a
 * second time. Nothing on the machine can show that, so its peers are the witnesses.
 *
 * <p>Frames carry a mark, which is new once a session has been used. A peer answers with its own
 * run, and the highest mark that it had before. One that this server made and does not remember
 * comes from a future that it has lost. It then drops its sessions, as it does when no peer that
 * would remember answers ({@link MarkWitnesses}). A member learns of her session only with the
 * peers' notes, so all that is settled first. journal/bugs/B661.md has the limits. Thread-safe.
 */
final class SnapshotGuard {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotGuard.class);

  /** A peer whose highest mark is older than so many is no witness. */
  private static final int MARKS_KEPT = 16_384;

  /** For each authority: far more than it has servers. */
  private static final int RUNS_KEPT = 1024;

  /**
   * One mark.
   *
   * @param run names the key of its tag
   * @param nanos when it was made, which tells two futures of one snapshot apart
   * @param tag keeps a peer from inventing a mark
   */
  private record Marker(long run, long number, long nanos, byte[] tag) {
    static final int TAG_BYTES = 12;
    static final int BYTES = 3 * Long.BYTES + TAG_BYTES;

    static @Nullable Marker parse(@Nullable String text) {
      try {
        ByteBuffer in = ByteBuffer.wrap(Base64.getDecoder().decode(text == null ? "" : text));
        return in.remaining() != BYTES
            ? null
            : new Marker(
                in.getLong(),
                in.getLong(),
                in.getLong(),
                Arrays.copyOfRange(in.array(), BYTES - TAG_BYTES, BYTES));
      } catch (IllegalArgumentException notBase64) {
        return null;
      }
    }

    byte[] bytes() {
      return ByteBuffer.allocate(BYTES)
          .putLong(run)
          .putLong(number)
          .putLong(nanos)
          .put(tag)
          .array();
    }

    String text() {
      return Base64.getEncoder().encodeToString(bytes());
    }
  }

  private record Sent(long number, String text) {}

  private final LongSupplier nanos;
  private final LongSupplier sessionUses;
  private final Runnable forget;
  private final MarkWitnesses witnesses;

  /** The highest mark of each run of each peer, least recently raised first. */
  private final Map<Pin, SequencedMap<Long, Marker>> witnessed = new HashMap<>();

  /** When each of its latest marks was made, by number. */
  private final long[] made = new long[MARKS_KEPT];

  private byte[] key;
  private long run;
  private long number;
  private long drops;
  private long usesAtMark = -1;
  private Sent latest = new Sent(0, "");

  /**
   * Starts a run under a secret, new key.
   *
   * @param peersNeeded how many other authorities' notes a ballot takes
   * @param forget ends every session, prepared or open
   */
  SnapshotGuard(
      byte[] key,
      Collection<Pin> peers,
      int peersNeeded,
      LongSupplier nanos,
      LongSupplier sessionUses,
      Runnable forget) {
    this.key = key;
    this.run = nameOf(key);
    this.nanos = nanos;
    this.sessionUses = sessionUses;
    this.forget = forget;
    witnesses = new MarkWitnesses(peersNeeded);
    peers.forEach(peer -> witnessed.put(peer, new LinkedHashMap<>()));
  }

  static byte[] newKey() {
    return Entropy.bytes(32);
  }

  /** The sender's side: it marks each frame, and reads the answer's mark before its caller can. */
  Network marking(Network network) {
    return new ForwardingNetwork(network) {
      @Override
      public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
        if (!request.path().contains(AuthorityLinks.PATH)) {
          return super.send(to, request, timeout);
        }
        Sent sent = mark();
        return super.send(to, request.withHeader(Request.MARK, sent.text), timeout)
            .thenCompose(
                reply -> {
                  String answer = reply.headers().getOrDefault(Request.MARK, "");
                  if (reply.status() != 200) {
                    return reply.now();
                  }
                  CompletableFuture<Void> usable = read(to, sent.number, answer);
                  release();
                  return usable.thenApply(_ -> reply);
                });
      }
    };
  }

  /** The witness's side, around the handler of frames. */
  Handler witnessing(Handler frames) {
    return request -> {
      String answer = answerTo(request.caller().pin(), request.headers().get(Request.MARK));
      return frames.handle(request).thenApply(reply -> reply.withHeader(Request.MARK, answer));
    };
  }

  /**
   * Completes once peers have answered a mark that is newer than this call, and any sessions that
   * their answers put in doubt have ended.
   */
  synchronized CompletableFuture<Void> askPeers() {
    renewMark();
    return witnesses.whenAnswered(number + 1);
  }

  /** How often it has ended every session. */
  synchronized long drops() {
    return drops;
  }

  /** Call it at each of the server's ticks. */
  void tick() {
    synchronized (this) {
      if (witnesses.hasNewcomer()) {
        renewMark();
      }
      if (witnesses.givesUp()) {
        LOG.info("no peer that remembers this server answers it, so it drops all its sessions");
        dropSessions();
      }
    }
    release();
  }

  private void release() {
    List<CompletableFuture<Void>> due;
    synchronized (this) {
      due = witnesses.takeDue();
    }
    due.forEach(wait -> wait.complete(null));
  }

  private void renewMark() {
    usesAtMark = -1;
  }

  private synchronized Sent mark() {
    long uses = sessionUses.getAsLong();
    if (uses != usesAtMark) {
      usesAtMark = uses;
      long now = nanos.getAsLong();
      made[Math.floorMod(++number, MARKS_KEPT)] = now;
      latest = new Sent(number, new Marker(run, number, now, tag(number, now)).text());
    }
    return latest;
  }

  /** Takes a peer's answer to a mark. The result completes when its notes may be used. */
  private synchronized CompletableFuture<Void> read(Endpoint peer, long sent, String answer) {
    String[] parts = answer.split(" ", 2);
    Marker earlier = parts.length == 2 ? Marker.parse(parts[1]) : null;
    boolean tooOld = false;
    if (earlier != null && earlier.run == run && madeButForgot(earlier)) {
      tooOld = earlier.number <= number - MARKS_KEPT;
      if (!tooOld) {
        LOG.warn(
            "this server was put back from a snapshot or cloned, so it drops all its sessions");
        dropSessions();
        key = newKey();
        run = nameOf(key);
        renewMark();
      }
    }
    if (witnesses.isWitness(peer, parts[0]) && !tooOld) {
      witnesses.confirm(sent);
    } else {
      witnesses.meet(peer, parts[0], number + 1);
      if (witnesses.hasNoWitness()) {
        dropSessions();
      }
    }
    return witnesses.answered(peer.pin(), sent);
  }

  private boolean madeButForgot(Marker mark) {
    boolean remembered =
        mark.number <= number && made[Math.floorMod(mark.number, MARKS_KEPT)] == mark.nanos;
    return !remembered && MessageDigest.isEqual(mark.tag, tag(mark.number, mark.nanos));
  }

  private void dropSessions() {
    drops++;
    forget.run();
    witnesses.startAfresh(number);
  }

  private synchronized String answerTo(@Nullable Pin sender, @Nullable String sent) {
    String earlier = witness(sender, sent);
    return Long.toHexString(run) + (earlier == null ? "" : " " + earlier);
  }

  /** Returns the highest mark that it had of the same run, if that is another. */
  private @Nullable String witness(@Nullable Pin sender, @Nullable String sent) {
    SequencedMap<Long, Marker> runs = witnessed.get(sender);
    Marker mark = Marker.parse(sent);
    if (runs == null || mark == null) {
      return null;
    }
    Marker earlier = runs.get(mark.run);
    if (earlier == null || earlier.number < mark.number) {
      runs.putLast(mark.run, mark);
      if (runs.size() > RUNS_KEPT) {
        runs.pollFirstEntry();
      }
    }
    return earlier == null || Arrays.equals(earlier.tag, mark.tag) ? null : earlier.text();
  }

  private byte[] tag(long of, long madeAt) {
    byte[] fields = new Marker(run, of, madeAt, new byte[0]).bytes();
    return Arrays.copyOf(Hashes.hash(new ByteWriter().raw(key).raw(fields)), Marker.TAG_BYTES);
  }

  private static long nameOf(byte[] key) {
    return ByteBuffer.wrap(Hashes.hash(new ByteWriter().raw(key))).getLong();
  }
}
