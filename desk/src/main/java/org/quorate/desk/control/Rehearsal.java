package org.quorate.desk.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Json;
import org.quorate.base.PendingFile;
import org.quorate.base.Require;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.closing.ClosingOrder;
import org.quorate.boardclient.lights.LightFeed;
import org.quorate.boardclient.lights.LightReader;
import org.quorate.election.ElectionFolder;
import org.quorate.election.OfficerKeyring;
import org.quorate.election.Progress;
import org.quorate.election.standing.OrganiserKey;
import org.quorate.election.standing.VoteRequest;
import org.quorate.group.SigningKey;
import org.quorate.memberlist.MemberList;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.registrar.issue.CodesFile;
import org.quorate.registrar.issue.Registrar;
import org.quorate.setup.HostedSetUp;
import org.quorate.setup.Operator;
import org.quorate.voter.casting.SiteLights;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A throwaway vote on a real vote's standing services, under load. It has made-up members and keys
 * of its own, and the organisations agree to it as to any vote. It runs on a thread of its own.
 */
final class Rehearsal implements AutoCloseable {
  static final int MOST_PER_SECOND = 1500;
  static final int LONGEST_SECONDS = 600;

  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm").withZone(ZoneOffset.UTC);

  private static final String LAST = "rehearsed-1.json";

  /** Operators have so long to agree. */
  private static final Duration OPEN_FOR = Duration.ofDays(1);

  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final int FEWEST_EARLY = 10;
  private static final int EARLY_SECONDS = 10;

  private static final long LONGEST_GOOD_WAIT_MS = 5_000;
  private static final int OWN_LIMIT_PERCENT = 80;

  /** Each is the key of its words. */
  enum Stage {
    ASKING,
    LOADING,
    SUFFICES,
    FALLS_SHORT,
    /** The waits were long, but this machine was too busy for them to show anything. */
    DESK_TOO_SLOW,
    FAILED
  }

  /** How far it has come. {@code detail} is in English. */
  record State(Stage stage, String detail, RehearsalCrowd.@Nullable Figures figures) {
    @JsonIgnore
    boolean isRunning() {
      return stage == Stage.ASKING || stage == Stage.LOADING;
    }
  }

  private final int perSecond;
  private final int early;
  private final int members;
  private final Path dir;
  private final OrganiserKey key;
  private final AtomicBoolean mayStop = new AtomicBoolean(true);
  private final Thread thread;
  private volatile State state = new State(Stage.ASKING, "", null);

  /** Of its files in {@code folder}, only the result is left at the end. */
  Rehearsal(
      VoteRequest real, OrganiserKey key, Path folder, int perSecond, int seconds, Instant now) {
    Require.that(
        perSecond >= 1
            && perSecond <= MOST_PER_SECOND
            && seconds >= 1
            && seconds <= LONGEST_SECONDS,
        "a rehearsal takes 1 to %d members a second, for 1 to %d seconds."
            .formatted(MOST_PER_SECOND, LONGEST_SECONDS));
    this.perSecond = perSecond;
    this.key = key;
    dir = folder.resolve("rehearsal");
    early = earlyMembers(perSecond, seconds);
    members = early + perSecond * seconds;
    String election = electionFile(real, now, seconds);
    thread = Thread.ofPlatform().daemon().name("rehearsal").start(() -> run(election));
  }

  /**
   * Those whose waits are not counted. They wake the vote, and have this process compile the client
   * at the full rate. Otherwise its own slow start would be held against the nodes.
   */
  static int earlyMembers(int perSecond, int seconds) {
    return Math.max(FEWEST_EARLY, perSecond * Math.min(seconds, EARLY_SECONDS));
  }

  State state() {
    return state;
  }

  /** How the last one in that folder ended. */
  static Optional<State> lastIn(Path folder) {
    try {
      return Optional.of(Json.read(Files.readAllBytes(folder.resolve(LAST)), State.class));
    } catch (IOException | IllegalArgumentException none) {
      return Optional.empty();
    }
  }

  boolean isRunning() {
    return state.isRunning();
  }

  /**
   * Yes or no stands in for each of the longest paper's answers, so a ballot costs about as much.
   */
  private String electionFile(VoteRequest real, Instant now, int seconds) {
    Definition sketch = real.sketch();
    int answers =
        sketch.parameters().shapes().stream()
            .mapToInt(shape -> shape.layout().bits())
            .max()
            .orElse(1);
    String questions =
        IntStream.rangeClosed(1, Math.min(answers, Parameters.MAX_QUESTIONS))
            .mapToObj(number -> "\"Test question " + number + "\"")
            .collect(joining(", "));
    StringBuilder file =
        new StringBuilder(
            """
            version = 1
            title = "Rehearsal: %d made-up members a second for %d s"
            questions = [%s]
            members = %d
            time_zone = "UTC"
            opens = "%s"
            closes = "%s"
            threshold = %d
            allow_fewer_replicas = true
            invite_officer = true
            erase_after_days = 1
            """
                .formatted(
                    perSecond,
                    seconds,
                    questions,
                    members,
                    TIME.format(now.minusSeconds(60)),
                    TIME.format(now.plus(OPEN_FOR)),
                    sketch.threshold()));
    real.authorities()
        .forEach(one -> file.append("[[authority]]\nhost = \"" + one.line() + "\"\n"));
    real.replicas().forEach(one -> file.append("[[replica]]\nhost = \"" + one.line() + "\"\n"));
    return file.toString();
  }

  private void run(String electionFile) {
    State last;
    try {
      PathUtils.cleanDirectory(PendingFile.createFolder(dir));
      last = rehearse(electionFile);
    } catch (IOException | InterruptedException | RuntimeException e) {
      boolean wasStopped =
          Thread.interrupted()
              || e instanceof InterruptedException
              || e instanceof InterruptedIOException;
      last =
          new State(
              Stage.FAILED, wasStopped ? "it was stopped." : String.valueOf(e.getMessage()), null);
    }
    mayStop.set(false);
    tidy();
    try {
      PendingFile.replace(dir.resolveSibling(LAST), Json.MAPPER.writeValueAsBytes(last));
    } catch (IOException e) {
      LOG.warn("cannot keep the rehearsal's result: {}", e.toString());
    }
    state = last;
  }

  private State rehearse(String electionFile) throws IOException, InterruptedException {
    Path election = dir.resolve("election");
    Path secret = dir.resolve("secret");
    MemberList list =
        MemberList.of(
            write(
                "members.csv",
                IntStream.rangeClosed(1, members)
                    .mapToObj(number -> "R%07d,Nobody\n".formatted(number))
                    .collect(joining("", "member_id,name\n", ""))));
    Path file = write("election.toml", electionFile);
    Manifest manifest =
        HostedSetUp.run(
            new HostedSetUp.Papers(file, election, list, secret, dir.resolve("officer.key")),
            key,
            Operator.AGREEING,
            all ->
                state =
                    new State(
                        Stage.ASKING,
                        all.stream()
                            .map(one -> one.organisation() + " " + one.words() + ".")
                            .collect(joining(" ")),
                        null),
            _ -> {});
    state = new State(Stage.LOADING, "", null);
    Path codes = dir.resolve("codes.csv");
    var _ =
        new Registrar(list, election, secret, Progress.NONE)
            .issueCodes(URI.create("https://rehearsal.invalid/"), codes);
    RehearsalCrowd.Figures met = load(manifest, codesIn(codes));
    boolean wasQuick = met.receipts() == met.came() && met.p99Ms() <= LONGEST_GOOD_WAIT_MS;
    Stage slow = met.ownBusy() >= OWN_LIMIT_PERCENT ? Stage.DESK_TOO_SLOW : Stage.FALLS_SHORT;
    return new State(wasQuick ? Stage.SUFFICES : slow, "", met);
  }

  private Path write(String name, String text) throws IOException {
    PendingFile.replace(dir.resolve(name), text.getBytes(UTF_8));
    return dir.resolve(name);
  }

  /** These rows have no comma within a cell. */
  private static List<String> codesIn(Path file) throws IOException {
    try (Stream<String> rows = Files.lines(file)) {
      return rows.skip(1)
          .map(row -> row.split(",", -1)[CodesFile.CODE_COLUMN].replace("\"", ""))
          .toList();
    }
  }

  private RehearsalCrowd.Figures load(Manifest manifest, List<String> codes)
      throws IOException, InterruptedException {
    Path site = PendingFile.createFolder(dir.resolve("site"));
    try (LightFeed _ = LightFeed.into(site, manifest, dir.resolve("election"))) {
      RehearsalCrowd crowd =
          new RehearsalCrowd(
              manifest, SiteLights.of(LightReader.at(manifest, site.toString())), PATIENCE);
      Require.that(
          crowd.run(codes.subList(0, FEWEST_EARLY), FEWEST_EARLY).receipts() > 0,
          "no ballot got through, even with no load.");
      var _ = crowd.run(codes.subList(FEWEST_EARLY, early), perSecond);
      return crowd.run(codes.subList(early, codes.size()), perSecond);
    }
  }

  /** Frees the hosts. Failing that, the vote closes by itself within a day. */
  private void tidy() {
    Path election = dir.resolve("election");
    try {
      if (Files.exists(election.resolve(ElectionFolder.MANIFEST))) {
        Manifest manifest = ElectionFolder.readManifest(election);
        SigningKey officer = OfficerKeyring.read(dir.resolve("officer.key")).signing();
        try (Network network = Directory.open(manifest, election)) {
          var _ = new ClosingOrder(manifest, officer, network).post(Duration.ofSeconds(10));
        }
      } else {
        var _ = HostedSetUp.withdraw(election, key);
      }
    } catch (IOException | RuntimeException e) {
      LOG.info("the rehearsal's vote stays until its own close: {}", e.getMessage());
    }
    try {
      PathUtils.deleteDirectory(dir);
    } catch (IOException e) {
      LOG.warn("cannot delete {}: {}", dir, e.toString());
    }
  }

  /** It interrupts only once, so that the tidying is left alone. */
  void stop() {
    if (mayStop.getAndSet(false)) {
      thread.interrupt();
    }
  }

  /** Stops it, and waits until it has tidied up. */
  @Override
  public void close() {
    stop();
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
