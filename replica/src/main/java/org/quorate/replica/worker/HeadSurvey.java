package org.quorate.replica.worker;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.quorate.base.Futures;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.boardclient.reading.LastEntries;
import org.quorate.boardclient.reading.SavedRecord;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Unreachable;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.tlog.Frontier;
import org.quorate.tlog.SignedHead;

/**
 * Asks every worker and counter for the highest head that it has saved, before an operator restores
 * the board. A node that does not answer may be the one that remembers more, so the survey fails
 * unless the operator has named it.
 */
public final class HeadSurvey {
  private static final Duration BETWEEN_TRIES = Duration.ofSeconds(3);
  private static final String REGISTRAR = "registrar";
  private static final Duration RETRY = Duration.ofMillis(200);

  /** Throws to refuse what the operator is about to do. */
  public interface Check {
    void accept(String node, SignedHead head) throws IOException;

    /** The size of the log that a worker says it has committed, which nothing proves. */
    default void claims(String node, long size) {}
  }

  /** Tells whether a reply answers the question, or throws to refuse. */
  public interface Reader {
    boolean isAnswer(String node, Response reply) throws IOException;
  }

  private record Question(String address, String method, String path, ByteBuffer body) {}

  private record Try(
      Endpoint process, Question question, String node, CompletableFuture<Response> reply) {}

  private final Manifest manifest;
  private final Network network;
  private final Set<String> without;
  private final Duration patience;
  private final Set<String> disbelieved = new HashSet<>();

  /** What named nodes have left unanswered for the whole patience. They get one try at it. */
  private final Set<Question> waitedOut = new HashSet<>();

  /**
   * Checks the names, and asks nobody yet.
   *
   * @param without nodes that need not answer, such as {@code replica-2} or {@code authority-1}.
   *     One that does is still heeded
   * @param patience how long each process gets for each question, unless it is named and refuses
   *     the connection
   */
  public HeadSurvey(
      Manifest manifest, Network network, Collection<String> without, Duration patience) {
    this.manifest = manifest;
    this.network = network;
    this.without = Set.copyOf(without);
    this.patience = patience;
    requireNodes(without.stream().filter(name -> !name.equals(REGISTRAR)).toList());
  }

  /** Names the replicas whose word on what they have committed is not to be heeded. */
  public HeadSurvey disbelieving(Collection<String> names) {
    requireNodes(names);
    disbelieved.addAll(names);
    return this;
  }

  private void requireNodes(Collection<String> names) {
    Definition definition = manifest.definition();
    for (String name : names) {
      if (!processes().containsValue(name)) {
        throw new IllegalArgumentException(
            "\"%s\" is no node. Name authority-1 to authority-%d, or replica-1 to replica-%d."
                .formatted(name, definition.authorities().size(), definition.replicas().size()));
      }
    }
  }

  /** Each process, with its node's name. Any answer may bring notices that add some. */
  private Map<Endpoint, String> processes() {
    Definition definition = manifest.definition();
    AddressBook book = Directory.books(network, definition).get();
    Map<Endpoint, String> all = counters();
    for (int r = 1; r <= definition.replicas().size(); r++) {
      for (Endpoint worker : book.publicPorts(r)) {
        all.put(worker, "replica-" + r);
      }
    }
    return all;
  }

  private Map<Endpoint, String> counters() {
    Map<Endpoint, String> all = new LinkedHashMap<>();
    for (int j = 1; j <= manifest.definition().authorities().size(); j++) {
      all.put(Endpoints.counter(manifest.definition(), j), "authority-" + j);
    }
    return all;
  }

  public Network network() {
    return network;
  }

  /** Whether the operator lets a restore go on though the register's journal may be lost. */
  public boolean goesWithoutRegistrar() {
    return goesWithout(REGISTRAR);
  }

  public boolean goesWithout(String node) {
    return without.contains(node);
  }

  /**
   * Asks each counter until it answers, and throws as {@link #run} does.
   *
   * @param isAnswer takes the authority's number and its reply
   */
  public void askCounters(Supplier<Request> question, BiPredicate<Integer, Response> isAnswer)
      throws IOException {
    Map<Endpoint, String> counters = counters();
    List<String> names = List.copyOf(counters.values());
    ask(() -> counters, question, (node, reply) -> isAnswer.test(names.indexOf(node) + 1, reply));
  }

  /** The entries that counters have kept, and prove to follow this log. */
  public List<byte[]> entriesAfter(Frontier log) throws IOException {
    return LastEntries.ask(manifest, network, log, patience);
  }

  /** Whether what this node says with no proof counts. Leave to be silent does not change that. */
  public boolean believes(String node) {
    return !disbelieved.contains(node);
  }

  /** Shows the check every saved head. Throws IllegalStateException if a node is missing. */
  public void run(Check check) throws IOException {
    ask(this::processes, HeadSurvey::question, (node, reply) -> take(node, reply, check));
    heedServers(check);
  }

  /** A server only repeats what workers have saved, so one that is off stops no command. */
  private void heedServers(Check check) throws IOException {
    AddressBook book = Directory.books(network, manifest.definition()).get();
    Set<Endpoint> asked = processes().keySet();
    List<Try> tries = new ArrayList<>();
    for (int j = 1; j <= manifest.definition().authorities().size(); j++) {
      for (Endpoint server : book.servers(j)) {
        if (!asked.contains(server)) {
          tries.add(send(server, "authority-" + j, question(), BETWEEN_TRIES));
        }
      }
    }
    Futures.awaitAll(tries.stream().map(Try::reply).toList(), BETWEEN_TRIES);
    for (Try tried : tries) {
      Optional<Response> answer = Futures.answer(tried.reply());
      if (answer.isPresent()) {
        take(tried.node(), answer.get(), check);
      }
    }
  }

  private static Request question() {
    return Request.get("/" + SavedRecord.CHECKPOINT);
  }

  /** Asks each process, by its node's name, until it answers. Throws as {@link #run} does. */
  public void ask(
      Supplier<Map<Endpoint, String>> processes, Supplier<Request> question, Reader reader)
      throws IOException {
    long giveUpAt = System.nanoTime() + patience.toNanos();
    Set<Endpoint> heard = new HashSet<>();
    Map<Endpoint, String> silent = new LinkedHashMap<>(processes.get());
    // Tries overlap, and each has the whole wait, since every answer of a far node may be late.
    Duration limit = patience.plus(BETWEEN_TRIES);
    List<Try> open = new ArrayList<>();
    while (true) {
      Map<Endpoint, Try> latest = new LinkedHashMap<>();
      silent.forEach(
          (process, node) -> {
            open.add(send(process, node, question.get(), limit));
            latest.put(process, open.getLast());
          });
      // Copies, since the wait cancels what is still open.
      Futures.awaitAll(
          latest.values().stream().map(one -> one.reply().copy()).toList(), BETWEEN_TRIES);
      for (Try ended : open.stream().filter(one -> one.reply().isDone()).toList()) {
        open.remove(ended);
        Optional<Response> reply = Futures.answer(ended.reply());
        if (reply.isPresent()
            && reader.isAnswer(ended.node(), reply.get())
            && !Directory.lacksNotices(network, ended.process(), reply.get())) {
          heard.add(ended.process());
          waitedOut.remove(ended.question());
        }
      }
      silent = new LinkedHashMap<>(processes.get());
      silent.keySet().removeAll(heard);
      // Those answers may have brought notices that add a process, or move one.
      if (!latest.keySet().containsAll(silent.keySet())
          || silent.keySet().stream().map(latest::get).anyMatch(this::hasMoved)) {
        continue;
      }
      boolean late = System.nanoTime() - giveUpAt > 0;
      List<Try> unanswered = silent.keySet().stream().map(latest::get).toList();
      boolean gone =
          unanswered.stream()
              .allMatch(one -> wasRefused(one.reply()) || waitedOut.contains(one.question()));
      if (without.containsAll(silent.values()) && (gone || late)) {
        if (late) {
          unanswered.forEach(one -> waitedOut.add(one.question()));
        }
        return;
      }
      if (late) {
        throw missing(silent.values().stream().distinct().toList());
      }
      LockSupport.parkNanos(RETRY.toNanos());
    }
  }

  private Try send(Endpoint process, String node, Request request, Duration limit) {
    String address = Directory.addressOf(network, process);
    var asked =
        new Question(address, request.method(), request.path(), ByteBuffer.wrap(request.body()));
    return new Try(process, asked, node, network.send(process, request, limit));
  }

  private boolean hasMoved(Try tried) {
    return !tried.question().address().equals(Directory.addressOf(network, tried.process()));
  }

  /** Whether a request has failed because no such process runs, and not because one is slow. */
  public static boolean wasRefused(CompletableFuture<Response> reply) {
    return reply.state() == Future.State.FAILED
        && Futures.cause(reply.exceptionNow()) instanceof Unreachable why
        && why.refused();
  }

  /** Whether the reply is a certified head, or says that the process has saved none. */
  private boolean take(String node, Response reply, Check check) throws IOException {
    if (reply.status() == 200) {
      SignedHead head;
      try {
        head = manifest.policy().verify(reply.body());
      } catch (IllegalArgumentException notCertified) {
        return false;
      }
      check.accept(node, head);
    }
    String committed = reply.headers().getOrDefault(SavedRecord.COMMITTED, "");
    if (committed.matches("[0-9]{1,18}")) {
      check.claims(node, Long.parseLong(committed));
    }
    return reply.status() == 200 || reply.status() == 404;
  }

  private IllegalStateException missing(List<String> silent) {
    List<String> unnamed = silent.stream().filter(name -> !without.contains(name)).toList();
    List<String> named =
        Stream.concat(silent.stream(), without.stream()).distinct().sorted().toList();
    return new IllegalStateException(
        ("nothing was done, since these nodes did not say what log they have saved: %s. One of"
                + " them may hold ballots that have receipts. Start them, and run this again. If"
                + " their operators confirm that they hold nothing more, add: --without %s")
            .formatted(String.join(", ", unnamed), String.join(",", named)));
  }
}
