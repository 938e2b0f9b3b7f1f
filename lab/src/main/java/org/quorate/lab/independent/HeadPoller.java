package org.quorate.lab.independent;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;
import tools.jackson.databind.json.JsonMapper;

/** A reader who keeps asking every node for its head, and every authority for the result. */
final class HeadPoller implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final int BUNDLE = 256;

  private final Network network;
  private final Definition definition;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  HeadPoller(Definition definition, List<Machine> machines, Network network) {
    this.definition = definition;
    this.network = network;
    machines.forEach(machine -> threads.execute(() -> watch(machine)));
  }

  /** Its status is 0 if no reply came. */
  Response ask(Machine machine, Request request) {
    byte[] pin =
        machine.role.equals("replica")
            ? definition.replica(machine.number).pin()
            : definition.authority(machine.number).pin();
    return network
        .send(
            new Endpoint(machine.address(), Pin.of(pin)),
            request.allowingAnswerOf(Request.LONGEST_ANSWER),
            PATIENCE)
        .exceptionally(_ -> Response.text(0, ""))
        .join();
  }

  Response get(Machine machine, String path) {
    return ask(machine, Request.get(path));
  }

  /** A field of a reply in JSON, as text. It is empty if there is none. */
  String field(Machine machine, String path, String name) {
    Response reply = get(machine, path);
    return reply.status() == 200
        ? JsonMapper.shared().readTree(reply.body()).path(name).asString("")
        : "";
  }

  /** The size of its latest head, or 0. */
  int size(Machine machine) {
    Response head = get(machine, "/checkpoint");
    return head.status() == 200 ? Integer.parseInt(head.text().split("\n", -1)[1]) : 0;
  }

  /** A replica's whole log, or nothing if it does not serve all of it now. */
  Optional<List<byte[]>> log(Machine replica) {
    List<byte[]> entries = new ArrayList<>();
    int size = size(replica);
    for (int from = 0; from < size; from += BUNDLE) {
      Response bundle = get(replica, "/entries/" + from + "/" + Math.min(size, from + BUNDLE));
      if (bundle.status() != 200) {
        return Optional.empty();
      }
      for (ByteBuffer in = ByteBuffer.wrap(bundle.body()); in.hasRemaining(); ) {
        entries.add(ManifestFacts.takeSized(in));
      }
    }
    return size == 0 ? Optional.empty() : Optional.of(entries);
  }

  private void watch(Machine machine) {
    try {
      for (int last = 0; ; Thread.sleep(250)) {
        int size = size(machine);
        if (machine.role.equals("authority")) {
          get(machine, "/result");
        } else if (last > 0 && size > last) {
          get(machine, "/consistency/" + last + "/" + size);
        }
        last = Math.max(last, size);
      }
    } catch (InterruptedException _) {
      // The election is over.
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }
}
