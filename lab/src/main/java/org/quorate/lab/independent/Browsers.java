package org.quorate.lab.independent;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.quorate.lab.independent.Electorate.Holder;
import org.quorate.lab.independent.Recording.Call;
import org.quorate.lab.independent.Recording.Outcome;
import org.quorate.lab.independent.Recording.Vote;
import tools.jackson.databind.json.JsonMapper;

/** Members who vote on the real page in Chromium, played by {@code web/page/bench/members.ts}. */
final class Browsers implements AutoCloseable {
  /**
   * What the page showed one of them in the end.
   *
   * @param ballots each different one that her device posted
   * @param inLine whether the page had told her that she was in a line
   */
  record Shown(
      int visit,
      Outcome outcome,
      long position,
      List<byte[]> ballots,
      String receipt,
      boolean inLine,
      boolean reloaded) {}

  private record Arrival(int visit, String code, boolean[] answers, boolean reloads) {}

  private static final String CERTIFY =
      "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
          + " -subj /CN=127.0.0.1 -addext subjectAltName=IP:127.0.0.1"
          + " -keyout certificate.key -out certificate.pem";
  private static final byte[] NONE = {};

  final Queue<Shown> shown = new ConcurrentLinkedQueue<>();

  /** How many have been told so far that they are in a line. */
  final AtomicInteger toldOfLine = new AtomicInteger();

  private final LiveElection e;
  private final Process process;
  private final AtomicInteger reading = new AtomicInteger();
  private final Map<Integer, CompletableFuture<Shown>> visits = new ConcurrentHashMap<>();

  /** Nodes serve them from their next start. */
  Browsers(LiveElection e) throws Exception {
    this.e = e;
    Path booth = Launcher.HOME.resolve("web/page");
    if (!Files.exists(booth.resolve("node_modules"))) {
      throw new IOException("browsers need a checkout, and `npm ci` in its web/page");
    }
    ProofCheck.require(start(e.dir, CERTIFY.split(" ", -1)).waitFor() == 0, "openssl failed");
    e.each(e.machines, Machine::serveBrowsers);
    e.require("site --election election --out site");
    process =
        start(booth, "node", "--import=tsx", "bench/members.ts", e.dir.resolve("site").toString());
    Thread.ofPlatform().daemon().start(this::listen);
  }

  /**
   * She opens her link on a device of her own, and reads. If she reloads, she does so once, in the
   * line.
   */
  void arrive(Holder her, boolean reloads) throws IOException {
    boolean[] answers = e.seen.paper.draw(ThreadLocalRandom.current());
    Arrival arrival = new Arrival(visits.size(), her.code().code(e.manifest), answers, reloads);
    CompletableFuture<Shown> end = new CompletableFuture<>();
    visits.put(arrival.visit, end);
    long began = System.currentTimeMillis();
    tell(JsonMapper.shared().writeValueAsString(arrival));
    e.voters.visit(() -> note(her, answers, began, end.get()));
  }

  boolean allHaveBallots() {
    return reading.get() == visits.size();
  }

  /** One who is reading reviews her answers, and casts. */
  void goOn() throws IOException {
    tell("go on");
  }

  private void tell(String line) throws IOException {
    Writer input = process.outputWriter(UTF_8);
    input.write(line + "\n");
    input.flush();
  }

  private boolean note(Holder her, boolean[] answers, long began, Shown end) {
    shown.add(end);
    long now = System.currentTimeMillis();
    boolean closed = end.outcome == Outcome.CLOSED;
    ProofCheck.require(!closed || now >= e.seen.mayClose, "the page told of a close too early");
    end.ballots.forEach(
        ballot -> e.seen.calls.add(new Call(began, now, "any", "/ballots", ballot, 0, NONE)));
    return e.seen.votes.add(
        new Vote(
            her.person(),
            her.code().member(),
            answers,
            false,
            began,
            end.outcome,
            closed ? Vote.NOT_SHOWN : end.position,
            end.ballots.isEmpty() ? NONE : end.ballots.getFirst(),
            end.receipt.getBytes(UTF_8)));
  }

  private void listen() {
    process.inputReader(UTF_8).lines().forEach(this::hear);
  }

  private void hear(String line) {
    switch (line) {
      case "reading" -> reading.incrementAndGet();
      case "in line" -> toldOfLine.incrementAndGet();
      default -> {
        Shown end = JsonMapper.shared().readValue(line, Shown.class);
        Objects.requireNonNull(visits.get(end.visit)).complete(end);
      }
    }
  }

  private Process start(Path dir, String... command) throws IOException {
    return new ProcessBuilder(command)
        .directory(dir.toFile())
        .redirectError(ProcessBuilder.Redirect.appendTo(e.dir.resolve("browsers.log").toFile()))
        .start();
  }

  /** The program closes Chromium when its input ends. */
  @Override
  public void close() throws IOException {
    process.getOutputStream().close();
  }
}
