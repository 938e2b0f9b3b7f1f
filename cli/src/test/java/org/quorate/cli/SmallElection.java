package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.lab.fixture.Cli.run;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.SimpleFileServer;
import com.sun.net.httpserver.SimpleFileServer.OutputLevel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.quorate.authority.AuthorityNode;
import org.quorate.authority.AuthorityPart;
import org.quorate.base.Json;
import org.quorate.base.Require;
import org.quorate.base.testing.Eventually;
import org.quorate.boardclient.health.ReplicaStatus;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ElectionFolder;
import org.quorate.election.ReplicaKeyring;
import org.quorate.lab.fixture.Cli;
import org.quorate.lab.fixture.PortBlock;
import org.quorate.net.Health;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.replica.node.ReplicaNode;
import org.quorate.replica.node.ReplicaPart;

/**
 * An election that the commands set up, open since a minute ago and for an hour. Its three
 * authorities and four replicas run in this JVM, by a clock that a test can move.
 */
final class SmallElection {
  static final String SITE = "--site=https://vote.example.org/";

  private static final Pattern CODE = Pattern.compile("(?<![#\\w-])\\w{5}(-\\w{5}){7}");

  private static final Pattern MEMBERS = Pattern.compile("(?m)^members =");

  final Path dir;
  final Path election;
  final Path members;
  volatile Duration ahead = Duration.ZERO;
  private final PortBlock ports = PortBlock.reserve();
  private final Map<String, List<String>> shards = new HashMap<>();
  private final Map<String, List<AutoCloseable>> running = new HashMap<>();

  private final Clock clock =
      ((InstantSource) () -> Instant.now().plus(ahead)).withZone(ZoneOffset.UTC);

  /** Goes as far as the definition. */
  SmallElection(Path dir, String settings) throws IOException {
    this.dir = dir;
    election = dir.resolve("election");
    members =
        Files.writeString(
            dir.resolve("members.csv"),
            """
            member_id,name,email
            01,Ada,ada@example.org
            02,Bo,bo@example.org
            03,Cy,cy@example.org
            04,Di,di@example.org
            05,Ed,ed@example.org
            """);
    newKeys("officer", "officer");
    StringBuilder file =
        new StringBuilder(
            """
            version = 1
            title = "Small"
            questions = ["Agreed?"]
            time_zone = "UTC"
            opens = "%s"
            closes = "%s"
            officer_card = "officer.card"
            %s
            """
                .formatted(
                    inMinutes(-1),
                    inMinutes(60),
                    MEMBERS.matcher(settings).find() ? settings : "members = 5\n" + settings));
    for (String name : List.of("a1", "a2", "a3", "r1", "r2", "r3", "r4")) {
      String role = name.startsWith("a") ? "authority" : "replica";
      newKeys(role, name);
      file.append(
          "[[%s]]\nname = \"%s\"\ncard = \"%s.card\"\naddress = \"%s\"\n"
              .formatted(role, name, name, ports.nextAddress()));
      if (role.equals("replica")) {
        file.append("peer_address = \"" + ports.nextAddress() + "\"\n");
      }
    }
    command(0, "election", "define", Files.writeString(dir.resolve("election.toml"), file));
  }

  static String inMinutes(int minutes) {
    return DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm")
        .format(Instant.now().plus(Duration.ofMinutes(minutes)).atZone(ZoneOffset.UTC));
  }

  private void newKeys(String role, String name) {
    run(0, "keys", "new", role, keys(name), "--card", dir.resolve(name + ".card"));
  }

  String keys(String name) {
    return "--keys=" + dir.resolve(name + ".key");
  }

  /** Runs a command with {@code --election}. */
  String command(int status, Object... words) {
    return run(
        status, Stream.concat(Stream.of(words), Stream.of("--election", election)).toArray());
  }

  static List<String> codesIn(String text) {
    return CODE.matcher(text).results().map(MatchResult::group).toList();
  }

  /** Hosts a folder, at a free port. */
  static HttpServer serve(Path site) {
    HttpServer web =
        SimpleFileServer.createFileServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), site, OutputLevel.NONE);
    web.start();
    return web;
  }

  static void assertHolds(String wanted, String output) {
    assertTrue(output.contains(wanted), () -> "no \"" + wanted + "\" in:\n" + output);
  }

  /** From the published roll to the manifest. */
  void sign() {
    List.of("a1", "a2", "a3").forEach(j -> command(0, "election", "escrow-key", keys(j)));
    List.of("a1", "a2", "a3").forEach(j -> command(0, "election", "sign", keys(j), "--yes"));
    command(0, "election", "assemble");
  }

  /** And on to running nodes, which have missed the opening. */
  void signAndStart() throws IOException {
    sign();
    start("a1", "a2", "a3", "r1", "r2", "r3", "r4");
  }

  /** Waits until a board that missed its opening has begun its log, which it does by itself. */
  void startLate() throws IOException {
    Manifest manifest = ElectionFolder.readManifest(election);
    try (Network network = HttpNetwork.client(1)) {
      Eventually.holds(
          "a quorum of replicas have begun",
          () ->
              new BoardQuery(manifest, network)
                      .ask(Request.get("/status"), SmallElection::begun, 3, Duration.ofSeconds(5))
                      .size()
                  >= 3);
    }
  }

  private static ReplicaStatus begun(Response reply) {
    ReplicaStatus status = Json.read(reply.body(), ReplicaStatus.class);
    Require.that(
        status.votes() && status.serves() && status.state() != Health.State.JOINING,
        "it still waits");
    return status;
  }

  String id() throws IOException {
    return "--id=" + ElectionFolder.readManifest(election).idHex();
  }

  CredentialStates states() throws IOException {
    try (Network network = HttpNetwork.client(1)) {
      BoardQuery board = new BoardQuery(ElectionFolder.readManifest(election), network);
      return CredentialStates.ask(board, Duration.ofSeconds(30));
    }
  }

  /** Votes yes, each time from a new device. */
  String vote(int status, String code) throws IOException {
    Path device = Files.createTempDirectory(dir, "device");
    Path file = Files.writeString(device.resolve("code"), code);
    return command(status, "vote", id(), "--code-file", file, "--answers=yes", "--data", device);
  }

  void start(String... names) throws IOException {
    for (String name : names) {
      ElectionFolder folder = ElectionFolder.open(election);
      Path keyFile = dir.resolve(name + ".key");
      Path data = dir.resolve(name + "-data");
      List<AutoCloseable> parts = running.computeIfAbsent(name, _ -> new ArrayList<>());
      if (name.startsWith("a")) {
        AuthorityKeyring keys = AuthorityKeyring.read(keyFile);
        Network network = HttpNetwork.node(keys.tls(), 1);
        parts.add(network);
        var config =
            AuthorityNode.Config.of(folder, keys, data)
                .withClock(clock)
                .withThreads(1)
                .withShards(shards.getOrDefault(name, List.of()))
                .withKeyFile(keyFile);
        parts.addFirst(AuthorityNode.start(config.withPatience(Duration.ofSeconds(3)), network));
      } else {
        ReplicaKeyring keys = ReplicaKeyring.read(keyFile);
        Network network = HttpNetwork.node(keys.tls(), 1);
        parts.add(network);
        var config = new ReplicaNode.Config(folder, keys, data, ReplicaPart.WHOLE, clock, null);
        parts.addFirst(ReplicaNode.start(config, network));
      }
    }
  }

  /** Gives an authority that has not started yet a shard, which {@link #startShard} runs. */
  void addShard(String authority) {
    shards.put(authority, List.of(ports.nextAddress()));
  }

  /** Runs it under the name "shard". */
  void startShard(String authority) throws IOException {
    AuthorityKeyring keys = AuthorityKeyring.read(dir.resolve(authority + ".key"));
    Network network = HttpNetwork.node(keys.tls(), 1);
    List<AutoCloseable> parts = new ArrayList<>(List.of(network));
    running.put("shard", parts);
    var config =
        AuthorityNode.Config.of(ElectionFolder.open(election), keys, dir.resolve("shard-data"))
            .withThreads(1)
            .withPart(new AuthorityPart.Shard(shards.get(authority).getFirst()));
    parts.addFirst(AuthorityNode.start(config, network));
  }

  void stop(String... names) throws Exception {
    for (String name : names) {
      for (AutoCloseable part :
          Objects.requireNonNullElse(running.remove(name), List.<AutoCloseable>of())) {
        part.close();
      }
    }
  }

  /** With 3, a node is off or still starting, and the others are enough. */
  private static boolean goesOn(Cli.Ended status) {
    return status.status() == 0 || status.status() == 3;
  }

  /** What {@code quorate status} says of an election that goes on. */
  static String status(Object election) {
    var ended = Cli.attempt("status", "--election", election);
    assertTrue(goesOn(ended), ended.toString());
    return ended.out();
  }

  /** Waits until {@code quorate status} finds no problem and says this. */
  void awaitStatus(String wanted) throws InterruptedException {
    Eventually.sees(
        "a status that passes and says " + wanted,
        () -> Cli.attempt("status", "--election", election),
        ended -> goesOn(ended) && ended.out().contains(wanted));
  }

  /** The text of the result, once all have opened. Its files are in {@code result}. */
  String result() throws Exception {
    awaitStatus("3 of 3 authorities have opened");
    run(0, "mirror", election, "--replicas", "--out", dir.resolve("record"));
    return run(0, "result", dir.resolve("record"), id(), "--out", dir.resolve("result"));
  }

  void close() throws Exception {
    stop(running.keySet().toArray(String[]::new));
    ports.close();
  }
}
