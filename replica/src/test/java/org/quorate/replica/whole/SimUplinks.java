package org.quorate.replica.whole;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * Each replica's thin way out to the others. Its connections take turns, a packet at a time, and
 * each sends its messages in order. Nothing that is queued can be called back.
 */
final class SimUplinks {
  /** Replicas are 100 ms of round trip apart. */
  static final long DELAY_NANOS = 50_000_000;

  /** The transport allows a request that listens for beats 16 round trips of a full link. */
  static final long ALLOWED_SILENCE_NANOS = 4_000_000_000L;

  private static final int PACKET_BYTES = 1400;

  /** A message's frames and headers, and the acknowledgement of another's. */
  private static final int OVERHEAD_BYTES = 150;

  private static final class Message {
    final BooleanSupplier broken;
    final Runnable left;
    final String what;
    int bytes;

    Message(String what, int bytes, BooleanSupplier broken, Runnable left) {
      this.what = what;
      this.bytes = bytes;
      this.broken = broken;
      this.left = left;
    }
  }

  /** The bytes that have left, by route. */
  final Map<String, Long> sent = new TreeMap<>();

  private final SimThreads threads;
  private final long nanosPerByte;

  /** For each busy replica, its connections that have messages. The next to send comes first. */
  private final Map<Integer, SequencedMap<Integer, Queue<Message>>> busy = new HashMap<>();

  SimUplinks(SimThreads threads, int bitsPerSecond) {
    this.threads = threads;
    nanosPerByte = 8_000_000_000L / bitsPerSecond;
  }

  /** {@code left} runs after the last byte, or at its turn if the connection is broken by then. */
  void send(
      int replica, int connection, String route, int bytes, BooleanSupplier broken, Runnable left) {
    boolean idle = !busy.containsKey(replica);
    String what = route.replaceAll("/(peer|[0-9a-f]+)\\b", "");
    busy.computeIfAbsent(replica, _ -> new LinkedHashMap<>())
        .computeIfAbsent(connection, _ -> new ArrayDeque<>())
        .add(new Message(what, bytes + OVERHEAD_BYTES, broken, left));
    if (idle) {
      sendPacket(replica);
    }
  }

  private void sendPacket(int replica) {
    SequencedMap<Integer, Queue<Message>> connections = busy.get(replica);
    Map.Entry<Integer, Queue<Message>> next = connections.pollFirstEntry();
    if (next == null) {
      busy.remove(replica);
      return;
    }
    Queue<Message> queue = next.getValue();
    int packet = 0;
    while (packet < PACKET_BYTES && !queue.isEmpty()) {
      Message message = queue.element();
      int part = message.broken.getAsBoolean() ? 0 : Math.min(message.bytes, PACKET_BYTES - packet);
      packet += part;
      message.bytes -= part;
      sent.merge(message.what, (long) part, Long::sum);
      if (part == 0 || message.bytes == 0) {
        threads.after(packet * nanosPerByte, queue.remove().left);
      }
    }
    if (!queue.isEmpty()) {
      connections.putLast(next.getKey(), queue);
    }
    threads.after(packet * nanosPerByte, () -> sendPacket(replica));
  }
}
