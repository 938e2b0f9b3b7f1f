package org.quorate.authority;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.quorate.base.DataFolder;
import org.quorate.base.RepeatedTask;
import org.quorate.boardclient.reading.HeadFile;
import org.quorate.boardclient.reading.SavedRecord;
import org.quorate.net.Handler;
import org.quorate.net.Response;
import org.quorate.tlog.Policy;
import org.quorate.tlog.SignedHead;

/**
 * The highest head in the receipts that this process's servers have relayed, or that workers have
 * shown them. A board that starts asks for it, so that an authority remembers the log even while
 * its counter is down. A thread of its own saves it, and no member waits for that. Thread-safe.
 */
final class RelayedHead implements AutoCloseable {
  static final String FILE = "relayed-head";
  private static final String PATH = "/" + SavedRecord.CHECKPOINT;
  private static final Duration SAVE_EVERY = Duration.ofSeconds(1);

  private final Policy policy;
  private final HeadFile file;
  private final List<Supplier<Optional<SignedHead>>> servers = new CopyOnWriteArrayList<>();
  private final RepeatedTask saving;

  RelayedHead(DataFolder data, Policy policy, Consumer<Throwable> onFatal) throws IOException {
    this.policy = policy;
    file = new HeadFile(data.path(), FILE, policy);
    saving = new RepeatedTask("save-relayed-head", SAVE_EVERY, this::save, onFatal);
  }

  /** Takes what gives one server's highest head. */
  void follow(Supplier<Optional<SignedHead>> server) {
    servers.add(server);
  }

  private Optional<SignedHead> highest() {
    return Stream.concat(Stream.of(file.highest()), servers.stream().map(Supplier::get))
        .flatMap(Optional::stream)
        .max(Comparator.comparingLong(SignedHead::size));
  }

  private void save() throws IOException {
    Optional<SignedHead> head = highest();
    if (head.isPresent()) {
      file.raise(head.get());
    }
    file.scrub();
  }

  /** Answers for the saved head with the higher of this one and that of a counter in the routes. */
  Handler around(Handler routes) {
    return request ->
        request.method().equals("GET") && request.path().equals(PATH)
            ? routes.handle(request).thenApply(this::orHigher)
            : routes.handle(request);
  }

  private Response orHigher(Response counters) {
    Optional<SignedHead> own = highest();
    return switch (counters.status()) {
      case 200 ->
          own.filter(head -> head.size() > policy.verify(counters.body()).size())
              .map(head -> Response.ok(head.note()))
              .orElse(counters);
      case 404 ->
          own.map(head -> Response.ok(head.note()))
              .orElseGet(
                  () ->
                      file.isDamaged()
                          ? Response.text(503, "the head in " + FILE + " cannot be read")
                          : Response.text(404, "no certified head seen yet"));
      default -> counters;
    };
  }

  @Override
  public void close() throws IOException {
    saving.close();
    save();
  }
}
