package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.quorate.lab.fixture.Cli.run;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.quorate.base.testing.Eventually;
import org.quorate.election.ElectionFolder;
import org.quorate.election.standing.OrganiserKey;
import org.quorate.election.standing.VoteRequest;
import org.quorate.host.HostFolder;
import org.quorate.host.StandingService;
import org.quorate.lab.fixture.Cli;
import org.quorate.lab.fixture.PortBlock;
import org.quorate.memberlist.MemberList;
import org.quorate.net.Network;
import org.quorate.net.TcpFilters;
import org.quorate.protocol.definition.Manifest;
import org.quorate.setup.HostCalls;
import org.quorate.setup.HostedSetUp;
import org.quorate.setup.Operator;

/**
 * Five organisations' standing services in this JVM, by a clock that a test can move, and one
 * organiser. The first three are a vote's usual authorities, and the first four its replicas.
 */
final class Federation {
  static final List<String> NAMES = List.of("North", "South", "West", "East", "Centre");
  static final List<String> AUTHORITIES = NAMES.subList(0, 3);
  static final List<String> REPLICAS = NAMES.subList(0, 4);

  final Path dir;
  final Path key;
  final String organiser;
  final Map<String, String> lines = new LinkedHashMap<>();
  volatile Duration ahead = Duration.ZERO;
  private final PortBlock ports = PortBlock.reserve();
  private final Map<String, String> operatorPorts = new HashMap<>();
  private final Map<String, StandingService> running = new HashMap<>();
  private final Clock clock =
      ((InstantSource) () -> Instant.now().plus(ahead)).withZone(ZoneOffset.UTC);

  /** Nobody is allowed to ask yet, and nothing runs. */
  Federation(Path dir) throws IOException {
    this.dir = dir;
    key = dir.resolve("organiser.key");
    organiser = run(0, "election", "organiser", key, "--name", "Kestrel").strip();
    for (String name : NAMES) {
      lines.put(
          name, at(name, 0, "init", "--name", name, "--address", ports.nextAddress()).strip());
      operatorPorts.put(name, ports.nextAddress());
    }
    Files.write(dir.resolve("partners"), lines.values());
  }

  /** Runs a {@code host} command as that operator. */
  String at(String name, int status, Object... words) {
    List<Object> all = new ArrayList<>(List.of("host"));
    all.addAll(List.of(words));
    all.addAll(List.of("--data", dir.resolve(name)));
    return run(status, all.toArray());
  }

  void setRule(String name, Object... more) {
    List<Object> words =
        new ArrayList<>(
            List.of(
                "allow", organiser, "--partners", dir.resolve("partners"), "--least-threshold=2"));
    words.addAll(List.of(more));
    at(name, 0, words.toArray());
  }

  void start(List<String> names) throws IOException {
    for (String name : names) {
      var settings =
          new StandingService.Settings(
              clock,
              StandingService.Settings.LEASE,
              1,
              null,
              null,
              TcpFilters.NONE,
              operatorPorts.get(name));
      running.put(
          name, HostCommand.Run.start(HostFolder.open(dir.resolve(name)), settings, "127.0.0.1:0"));
    }
  }

  void stop(List<String> names) throws IOException {
    for (String name : names) {
      StandingService host = running.remove(name);
      if (host != null) {
        host.close();
      }
    }
  }

  /** What that operator's own port serves. */
  String operatorsPage(String name, String path) throws IOException {
    try (InputStream in =
        URI.create("http://" + operatorPorts.get(name) + path).toURL().openStream()) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  /** Moves the clock on by a lease, and waits until no node of any vote runs. */
  void letSleep() {
    ahead = ahead.plus(StandingService.Settings.LEASE).plusSeconds(1);
    Eventually.sees(
        "every vote to sleep",
        () ->
            Thread.getAllStackTraces().keySet().stream()
                .filter(
                    thread -> {
                      ThreadGroup group = thread.getThreadGroup();
                      return group != null && group.getName().contains(" of vote ");
                    })
                .map(Thread::getName)
                // A vote's node may be the first to use one of the process's own threads.
                .filter(name -> !name.matches("ForkJoinPool.*|net.*|headroom|VirtualThread.*"))
                .toList(),
        List::isEmpty);
  }

  Vote vote(String title, int minutes) throws IOException {
    return new Vote(title, minutes, AUTHORITIES, REPLICAS);
  }

  /** An election file of five members, open since a minute ago and for so many minutes. */
  final class Vote {
    final Path own;
    final Path election;
    final Path file;
    private final Path members;
    private List<String> codes = List.of();

    Vote(String title, int minutes, List<String> authorities, List<String> replicas)
        throws IOException {
      own = Files.createDirectory(dir.resolve(title));
      election = own.resolve("election");
      members =
          Files.writeString(
              own.resolve("members.csv"), "member_id,name\n01,Ada\n02,Bo\n03,Cy\n04,Di\n05,Ed\n");
      StringBuilder text =
          new StringBuilder(
              """
              version = 1
              title = "%s"
              questions = ["Agreed?"]
              members = 5
              time_zone = "UTC"
              opens = "%s"
              closes = "%s"
              grace_seconds = 1
              erase_after_days = 2
              """
                  .formatted(title, SmallElection.inMinutes(-1), SmallElection.inMinutes(minutes)));
      authorities.forEach(
          name -> text.append("[[authority]]\nhost = \"" + lines.get(name) + "\"\n"));
      replicas.forEach(name -> text.append("[[replica]]\nhost = \"" + lines.get(name) + "\"\n"));
      file = Files.writeString(own.resolve("election.toml"), text);
    }

    String command(int status, Object... words) {
      return run(
          status, Stream.concat(Stream.of(words), Stream.of("--election", election)).toArray());
    }

    String ask(int status) {
      return command(
          status,
          "election",
          "ask",
          file,
          "--key",
          key,
          "--members",
          members,
          "--secret",
          secret());
    }

    /** The same on a thread of its own, so that other commands can run meanwhile. */
    Asking beginAsking() {
      return new Asking(this);
    }

    Path secret() {
      return own.resolve("roll.secret");
    }

    HostedSetUp.Papers papers() {
      return new HostedSetUp.Papers(
          file, election, MemberList.of(members), secret(), own.resolve("officer.key"));
    }

    /** From the request to the codes. */
    Vote open() throws IOException {
      ask(0);
      return issue();
    }

    Vote issue() throws IOException {
      Path out = own.resolve("codes.csv");
      command(0, "roll", "issue", members, "--secret", secret(), SmallElection.SITE, "--out", out);
      codes = SmallElection.codesIn(Files.readString(out)).stream().distinct().toList();
      return this;
    }

    VoteRequest request() throws IOException {
      return VoteRequest.decode(Files.readAllBytes(own.resolve("election.asking/request")));
    }

    HostCalls calls(Network network) throws IOException {
      return new HostCalls(network, OrganiserKey.read(key), request());
    }

    String shortId() throws IOException {
      return request().idHex().substring(0, 16);
    }

    Path folderAt(String name) throws IOException {
      return dir.resolve(name).resolve("votes").resolve(request().idHex());
    }

    Manifest manifest() throws IOException {
      return ElectionFolder.readManifest(election);
    }

    String id() throws IOException {
      return "--id=" + manifest().idHex();
    }

    String code(int member) {
      return codes.get(member);
    }

    /** Each time from a new device. */
    String cast(int status, String code, String answer, Object... more) throws IOException {
      Path device = Files.createTempDirectory(own, "device");
      Path typed = Files.writeString(device.resolve("code"), code);
      List<Object> words =
          new ArrayList<>(
              List.of("vote", id(), "--code-file", typed, "--answers", answer, "--data", device));
      words.addAll(List.of(more));
      return command(status, words.toArray());
    }

    void awaitState(String name, String state) throws IOException {
      String wanted = shortId() + "  " + state;
      Eventually.says(
          wanted, () -> Cli.attempt("host", "status", "--data", dir.resolve(name)).out());
    }

    /** Audits a new copy of the record. */
    String audit() throws IOException {
      Path record = Files.createTempDirectory(own, "record");
      run(0, "mirror", election, "--replicas", "--out", record);
      return run(0, "audit", record, id());
    }
  }

  /** An organiser at work. Closing it stops her. */
  final class Asking implements AutoCloseable {
    private final FutureTask<Manifest> task;
    private final Thread thread;
    private volatile String standings = "";

    private Asking(Vote vote) {
      task =
          new FutureTask<>(
              () ->
                  HostedSetUp.run(
                      vote.papers(),
                      OrganiserKey.read(key),
                      Operator.AGREEING,
                      all ->
                          standings =
                              all.stream()
                                  .map(one -> one.organisation() + " " + one.words())
                                  .toList()
                                  .toString(),
                      _ -> {}));
      thread = Thread.ofPlatform().daemon().start(task);
    }

    void await(String words) {
      Eventually.says(words, () -> standings);
    }

    Manifest end() throws Exception {
      Eventually.sees("the set-up to end", () -> standings, _ -> task.isDone());
      return task.get();
    }

    @Override
    public void close() {
      thread.interrupt();
      Eventually.holds("the organiser has stopped", () -> !thread.isAlive());
    }
  }

  void close() throws IOException {
    stop(NAMES);
    ports.close();
  }
}
