package org.quorate.authority.issuing;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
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
 * Finds out that this server was put back from a snapshot of its memory, before it gives a second
 * member a prepared session. Nothing on the machine can show that, so its peers are the witnesses.
 *
 * <p>Each round of opens has a new mark, which frames carry. A peer answers with the highest mark
 * that it had before. One that this server made and does not remember comes from a future that it
 * has lost. A member learns of her session only with the peers' notes, so those answers are read
 * first. journal/prepared-sessions.md has the limits. Thread-safe.
 */
final class SnapshotGuard {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotGuard.class);

  /** A server opens far fewer rounds than this while no peer answers. */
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

  private final LongSupplier nanos;
  private final LongSupplier sessionsOpened;
  private final Runnable forget;

  /** The highest mark of each run of each peer, least recently raised first. */
  private final Map<Pin, SequencedMap<Long, Marker>> witnessed = new HashMap<>();

  /** When each of its latest marks was made, by number. */
  private final long[] made = new long[MARKS_KEPT];

  private byte[] key;
  private long run;
  private long number;
  private long openedAtMark = -1;
  private String latest = "";

  /**
   * Starts a run under a secret, new key.
   *
   * @param forget ends every session, prepared or open
   */
  SnapshotGuard(
      byte[] key,
      Collection<Pin> peers,
      LongSupplier nanos,
      LongSupplier sessionsOpened,
      Runnable forget) {
    this.key = key;
    this.run = nameOf(key);
    this.nanos = nanos;
    this.sessionsOpened = sessionsOpened;
    this.forget = forget;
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
        return super.send(to, request.withHeader(Request.MARK, mark()), timeout)
            .thenApply(
                reply -> {
                  check(reply.headers().get(Request.MARK));
                  return reply;
                });
      }
    };
  }

  /** The witness's side, around the handler of frames. */
  Handler witnessing(Handler frames) {
    return request -> {
      String earlier = witness(request.caller().pin(), request.headers().get(Request.MARK));
      CompletableFuture<Response> reply = frames.handle(request);
      return earlier == null
          ? reply
          : reply.thenApply(one -> one.withHeader(Request.MARK, earlier));
    };
  }

  private synchronized String mark() {
    long opened = sessionsOpened.getAsLong();
    if (opened != openedAtMark) {
      openedAtMark = opened;
      long now = nanos.getAsLong();
      made[Math.floorMod(++number, MARKS_KEPT)] = now;
      latest = new Marker(run, number, now, tag(number, now)).text();
    }
    return latest;
  }

  private synchronized void check(@Nullable String answered) {
    Marker mark = Marker.parse(answered);
    if (mark == null || mark.run != run || mark.number <= number - MARKS_KEPT) {
      return;
    }
    boolean remembered =
        mark.number <= number && made[Math.floorMod(mark.number, MARKS_KEPT)] == mark.nanos;
    if (!remembered && MessageDigest.isEqual(mark.tag, tag(mark.number, mark.nanos))) {
      LOG.warn("this server was put back from a snapshot or cloned, so it drops all its sessions");
      forget.run();
      key = newKey();
      run = nameOf(key);
      openedAtMark = -1;
    }
  }

  /** Returns the highest mark that it had of the same run, if that is another. */
  private synchronized @Nullable String witness(@Nullable Pin sender, @Nullable String sent) {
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
