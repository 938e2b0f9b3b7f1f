package org.quorate.boardclient.reading;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import org.quorate.base.Futures;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.tlog.EntryBundle;

/** The record as one running node serves it, over TLS pinned to the node's key. */
public final class NodeSource implements RecordSource {
  /** A node that sends nothing for this long has failed. Others are asked well before that. */
  private static final Duration SILENCE = Duration.ofSeconds(10);

  /**
   * Time for a MiB on a link of 70 kbit/s, which the smallest window of downloads shares. It ends a
   * wait for a node that only trickles.
   */
  static final Duration LONGEST = Duration.ofMinutes(2).multipliedBy(DownloadWindow.LEAST);

  /** Before a node that had no room is asked again. The pause doubles each time. */
  private static final long FIRST_PAUSE_MILLIS = 200;

  private static final long LONGEST_PAUSE_MILLIS = 2_000;

  /** A reply is held whole in memory, so long files come in ranges of at most this. */
  private static final int MIB = 1 << 20;

  private static final int FIRST_RANGE_BYTES = 16 << 10;

  private final String name;
  private final Endpoint endpoint;
  private final Network network;
  private final LongPredicate stores;
  private final Duration longest;
  private final Duration turn;
  private final AtomicLong received = new AtomicLong();

  public NodeSource(String name, Endpoint endpoint, Network network) {
    this(name, endpoint, network, _ -> true);
  }

  NodeSource(String name, Endpoint endpoint, Network network, LongPredicate stores) {
    this(name, endpoint, network, stores, LONGEST, ChronoUnit.FOREVER.getDuration());
  }

  private NodeSource(
      String name,
      Endpoint endpoint,
      Network network,
      LongPredicate stores,
      Duration longest,
      Duration turn) {
    this.turn = turn;
    this.longest = longest;
    this.name = name;
    this.endpoint = endpoint;
    this.network = network;
    this.stores = stores;
  }

  @Override
  public RecordSource within(Duration time) {
    return new NodeSource(name, endpoint, network, stores, time, turn);
  }

  @Override
  public RecordSource forTurn(Duration time) {
    return new NodeSource(name, endpoint, network, stores, longest, time);
  }

  @Override
  public long bytesReceived() {
    return received.get();
  }

  @Override
  public Object owner() {
    return endpoint.pin();
  }

  @Override
  public boolean stores(long bundle) {
    return stores.test(bundle);
  }

  @Override
  public byte[] read(String path, int maxBytes) throws IOException {
    Request request = Request.get("/" + path).allowingAnswerOf(maxBytes + 1L);
    // Heads and evidence are polled in rounds, which a busy node must not hold up.
    Response reply =
        maxBytes > Request.USUAL_ANSWER ? send(request, longest) : sendOnce(request, longest);
    return RecordSource.bounded(path, body(path, reply, 200), maxBytes);
  }

  @Override
  public InputStream open(String path, long offset) {
    return new Ranges(path, offset);
  }

  @Override
  public Optional<byte[]> readEntries(long from, long to) throws IOException {
    String path = "entries/" + from + "/" + to;
    long most = (to - from) * (Short.BYTES + EntryBundle.MAX_ENTRY_BYTES);
    Response reply = send(Request.get("/" + path).allowingAnswerOf(most), longest);
    return reply.status() == 404 ? Optional.empty() : Optional.of(body(path, reply, 200));
  }

  @Override
  public boolean servesEntries() {
    return true;
  }

  @Override
  public byte[] readRange(String path, long offset, int length) throws IOException {
    return RecordSource.bounded(
        path, body(path, send(range(path, offset, length), longest), 206), length);
  }

  private static Request range(String path, long offset, int length) {
    String wanted = "bytes=" + offset + "-" + (offset + length - 1);
    return Request.get("/" + path).withHeader("range", wanted).allowingAnswerOf(length);
  }

  /**
   * This reader's other downloads may be what fills the node, so one that has no room is asked
   * again. That may take half of the request's time, which leaves the rest for the answer.
   */
  private Response send(Request request, Duration limit) throws IOException {
    long began = System.nanoTime();
    Response reply = sendOnce(request, limit);
    long pause = FIRST_PAUSE_MILLIS;
    while (reply.saysNoRoom()) {
      Duration left = limit.minusNanos(System.nanoTime() - began).minusMillis(pause);
      if (left.compareTo(limit.dividedBy(2)) < 0) {
        break;
      }
      try {
        Thread.sleep(pause);
      } catch (InterruptedException e) {
        throw Futures.interrupted();
      }
      pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS);
      reply = sendOnce(request, left);
    }
    return reply;
  }

  private Response sendOnce(Request request, Duration limit) throws IOException {
    Request watched = request.untilStalled(SILENCE, received::addAndGet);
    try {
      return Futures.awaitIo(network.send(endpoint, watched, limit), limit);
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException e) {
      throw new IOException("cannot reach " + name + ": " + e.getMessage(), e);
    }
  }

  private byte[] body(String path, Response reply, int expected) throws IOException {
    if (reply.status() == 404) {
      throw new NoSuchFileException(path + " on " + this);
    }
    if (reply.status() != expected) {
      throw new IOException(this + " answered HTTP status " + reply.status() + " for " + path);
    }
    return reply.body();
  }

  @Override
  public String toString() {
    return name + " at " + Directory.addressOf(network, endpoint);
  }

  /**
   * A file fetched one range at a time. A node that is too slow is left between two ranges, so that
   * the reader keeps all that it has sent.
   */
  private final class Ranges extends InputStream {
    private final String path;
    private final Portion portion = new Portion(FIRST_RANGE_BYTES, MIB);
    private long offset;
    private long fetched;

    /** Of the time for this MiB. */
    private Duration left = longest;

    private Duration leftOfTurn = turn;

    private byte[] range = {};
    private int used;
    private boolean last;

    Ranges(String path, long offset) {
      this.path = path;
      this.offset = offset;
    }

    @Override
    public int read() throws IOException {
      return fill() ? Byte.toUnsignedInt(range[used++]) : -1;
    }

    @Override
    public int read(byte[] out, int at, int length) throws IOException {
      if (!fill()) {
        return -1;
      }
      int count = Math.min(length, range.length - used);
      System.arraycopy(range, used, out, at, count);
      used += count;
      return count;
    }

    private boolean fill() throws IOException {
      if (used == range.length && !last) {
        Duration limit = Collections.min(List.of(left, leftOfTurn));
        if (!limit.isPositive()) {
          throw new IOException(path + " comes too slowly from " + NodeSource.this);
        }
        int length = portion.size();
        long began = System.nanoTime();
        // A bundle that is not yet a file comes whole.
        Response reply =
            send(
                range(path, offset, length).allowingAnswerOf(EntryBundle.MAX_BYTES),
                limit.compareTo(SILENCE) > 0 ? limit : SILENCE);
        long took = System.nanoTime() - began;
        last = reply.status() == 416 || (reply.status() == 200 && offset == 0);
        range = reply.status() == 416 ? new byte[0] : body(path, reply, last ? 200 : 206);
        last |= range.length < length;
        portion.came(range.length, took);
        left = (fetched + range.length) / MIB > fetched / MIB ? longest : left.minusNanos(took);
        leftOfTurn = leftOfTurn.minusNanos(took);
        fetched += range.length;
        offset += range.length;
        used = 0;
      }
      return used < range.length;
    }
  }
}
