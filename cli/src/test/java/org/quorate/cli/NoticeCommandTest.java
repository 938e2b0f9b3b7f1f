package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.SimpleFileServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.authority.AuthorityNode;
import org.quorate.authority.AuthorityPart;
import org.quorate.base.testing.Eventually;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.posting.Duty;
import org.quorate.boardclient.posting.Pulse;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ReplicaKeyring;
import org.quorate.lab.fixture.Cli;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.PortBlock;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Handler;
import org.quorate.net.HttpNetwork;
import org.quorate.net.ListenOptions;
import org.quorate.net.Listener;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.TlsIdentity;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Notice;
import org.quorate.protocol.roll.Credential;
import org.quorate.replica.node.ReplicaNode;
import org.quorate.replica.node.ReplicaPart;
import org.quorate.voter.casting.Prepared;
import org.quorate.voter.casting.Visit;
import org.quorate.voter.casting.VotingClient;
import org.quorate.voter.visit.Observer;
import org.quorate.voter.visit.Verdict;

/** Capacity is added and moved under a running election, with no other process restarted. */
@Timeout(180)
class NoticeCommandTest {
  private static final int MEMBERS = 600;

  @TempDir Path dir;
  private final PortBlock ports = PortBlock.reserve();
  private final Map<String, List<AutoCloseable>> running = new LinkedHashMap<>();
  private final Map<String, AtomicInteger> served = new ConcurrentHashMap<>();
  private final HttpNetwork network = HttpNetwork.client(1);
  private LocalElection election;
  private VotingClient booth;
  private Path operators;
  private int voted;

  NoticeCommandTest() throws IOException {}

  @BeforeEach
  void start() throws Exception {
    election =
        LocalElection.at(ports, 3, 4)
            .members(MEMBERS)
            .questions(1)
            .opens(Instant.now().plusSeconds(4))
            .create(dir.resolve("made"));
    // The operators' copy, so that nodes can learn of a notice only from each other.
    operators = dir.resolve("operators");
    election.folder().copyTo(operators);
    for (int r = 1; r <= 4; r++) {
      replica("replica-" + r, r, ReplicaPart.WHOLE);
      // On a slow machine it has started after the opening.
      ((ReplicaNode) running.get("replica-" + r).getFirst()).beginLog();
    }
    for (int j = 1; j <= 3; j++) {
      authority("authority-" + j, j, new AuthorityPart.All());
    }
    booth = new VotingClient(election.folder().manifest(), network, 2);
    vote(booth);
    awaitFirstHealth(new AddressBook(election.folder().definition()));
  }

  /** A process serves before it is first healthy. From then on it must stay so. */
  private void awaitFirstHealth(AddressBook book) throws InterruptedException {
    List<Endpoint> nodes = new ArrayList<>();
    IntStream.rangeClosed(1, 4).forEach(r -> nodes.addAll(book.publicPorts(r)));
    IntStream.rangeClosed(1, 3).forEach(j -> nodes.addAll(book.servers(j)));
    for (Endpoint node : nodes) {
      Eventually.sees(
          node + " to be ready",
          () -> ask(book.place(node), Request.get("/health")).status(),
          status -> status == 200);
    }
  }

  @AfterEach
  void stop() throws Exception {
    booth.close();
    network.close();
    for (String name : List.copyOf(running.keySet())) {
      stop(name);
    }
    ports.close();
  }

  private void stop(String name) throws Exception {
    for (AutoCloseable part : running.remove(name)) {
      part.close();
    }
  }

  private Network counting(String name, TlsIdentity identity) {
    return new ForwardingNetwork(HttpNetwork.node(identity, 1)) {
      @Override
      public Listener listen(ListenOptions options, Handler handler) {
        return super.listen(
            options,
            request -> {
              count(name + " " + request.path().replaceAll(".*/", "")).incrementAndGet();
              return handler.handle(request);
            });
      }
    };
  }

  private AtomicInteger count(String what) {
    return served.computeIfAbsent(what, _ -> new AtomicInteger());
  }

  private void replica(String name, int number, ReplicaPart part) throws IOException {
    ReplicaKeyring keys = election.replicaKeys(number);
    Network own = counting(name, keys.tls());
    var config =
        new ReplicaNode.Config(
            election.folder(), keys, dir.resolve(name), part, Clock.systemUTC(), null);
    running.put(name, List.of(ReplicaNode.start(config, own), own));
  }

  private void authority(String name, int number, AuthorityPart part) throws IOException {
    AuthorityKeyring keys = election.authorityKeys(number);
    Network own = counting(name, keys.tls());
    var config = AuthorityNode.Config.of(election.folder(), keys, dir.resolve(name)).withThreads(1);
    running.put(name, List.of(AuthorityNode.start(config.withPart(part), own), own));
  }

  /** With no lights, the greeting that she gets as she reads tells her of added servers. */
  private void vote(VotingClient client) throws Exception {
    Visit visit = client.arrive(election.credentials().credential(voted++), Observer.NONE);
    visit.greeted().get();
    assertInstanceOf(Verdict.Receipt.class, visit.cast(new boolean[] {true}).get());
  }

  private void voteUntilServed(Supplier<VotingClient> voter, String... requests) throws Exception {
    List.of(requests).forEach(served::remove);
    while (Stream.of(requests).anyMatch(request -> count(request).get() == 0)) {
      assertTrue(voted < MEMBERS, () -> "never used: " + served);
      vote(voter.get());
    }
  }

  private VotingClient atHome() {
    return booth.atHome(network.withOwnConnections());
  }

  private String notice(int status, Path keys, String... words) {
    List<Object> line = new ArrayList<>(List.of("notice"));
    line.addAll(List.of(words));
    line.addAll(List.of("--election", operators, "--keys", keys));
    return Cli.run(status, line.toArray());
  }

  @Test
  @Timeout(300) // A minute of that is the added worker's time as a new one.
  void anAddedServerAndWorkerAreUsedByBoothsMembersAtHomeAndOtherNodes() throws Exception {
    String server = ports.nextAddress();
    for (int again = 0; again < 2; again++) {
      assertTrue(
          notice(0, election.authorityKeyFile(2), "add-server", server).contains("--server 2"));
    }
    authority("server", 2, new AuthorityPart.Server(1));
    assertTrue(
        notice(
                0,
                election.replicaKeyFile(2),
                "add-worker",
                ports.nextAddress(),
                ports.nextAddress())
            .contains("--worker 2"));
    // On a quiet board a sealer posts to one worker of each replica. For replica 2 it is the
    // second.
    replica("worker", 2, ReplicaPart.worker(2));
    Manifest manifest = election.folder().manifest();
    AddressBook book =
        Directory.read(
            manifest, new AddressBook(manifest.definition()), operators.resolve(Directory.FILE));
    awaitFirstHealth(book);
    Endpoint added = book.place(book.publicPorts(2).get(1));
    Eventually.sees(
        "the added worker on duty",
        Duration.ofMinutes(3),
        () -> ask(added, Request.get(Pulse.PATH)),
        reply -> reply.status() == 200 && Duty.decode(reply.body()).workers().contains(1));

    voteUntilServed(() -> booth, "server respond", "worker ballots");
    served.remove("worker ballots");
    while (count("worker ballots").get() == 0) {
      assertTrue(voted < MEMBERS, () -> "never used: " + served);
      Credential credential = election.credentials().credential(voted++);
      var made = (Prepared.Ballot) booth.prepare(credential, new boolean[] {true}).join();
      assertInstanceOf(
          Verdict.Receipt.class, booth.post(credential.member(), made.bytes(), 2).join());
    }
    voteUntilServed(this::atHome, "server respond", "server relay", "worker verify");
    assertTrue(SmallElection.status(election.electionDir()).contains(server));
    var site =
        SimpleFileServer.createFileServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            election.electionDir().toAbsolutePath(),
            SimpleFileServer.OutputLevel.NONE);
    site.start();
    try {
      String page = "http://127.0.0.1:" + site.getAddress().getPort() + "/status.html";
      assertTrue(SmallElection.status(page).contains(server));
    } finally {
      site.stop(0);
    }

    Cli.run(0, "close", "--election", operators, "--keys", election.officerKeyFile(), "--yes");
    Eventually.says("3 of 3 authorities have opened", () -> SmallElection.status(operators));
    String audit = Cli.run(0, "audit", operators, "--replicas", "--json");
    assertTrue(audit.replaceAll("\\s", "").contains("\"yes\":[" + voted + "]"), audit);
  }

  @Test
  void movedNodesAreFoundEvenByOneThatWasDownAtTheTime() throws Exception {
    Definition definition = election.folder().definition();
    stop("replica-4");
    Definition.Replica first = definition.replica(1);
    notice(0, election.replicaKeyFile(1), "move", first.sequencer(), ports.nextAddress());
    notice(
        0,
        election.replicaKeyFile(1),
        "move",
        first.workers().getFirst().address(),
        ports.nextAddress());
    notice(
        0,
        election.authorityKeyFile(1),
        "move",
        definition.authority(1).counter(),
        ports.nextAddress());
    stop("replica-1");
    stop("authority-1");
    replica("replica-4", 4, ReplicaPart.WHOLE);
    replica("replica-1", 1, ReplicaPart.WHOLE);
    authority("authority-1", 1, new AuthorityPart.All());
    // Now no ballot gets a receipt unless the moved replica and the late one reach each other.
    stop("replica-2");
    voteUntilServed(() -> booth, "authority-1 respond", "replica-1 ballots");
    voteUntilServed(this::atHome, "authority-1 relay", "replica-1 ballots");
  }

  @Test
  void aReplicaThatMovesWhileTheOthersAreDownTellsThemWhenTheyReturn() throws Exception {
    for (String name : List.of("replica-2", "replica-3", "replica-4")) {
      stop(name);
    }
    for (int j = 1; j <= 3; j++) {
      stop("authority-" + j);
    }
    Definition.Replica first = election.folder().definition().replica(1);
    String moved = ports.nextAddress();
    notice(0, election.replicaKeyFile(1), "move", first.sequencer(), ports.nextAddress());
    notice(0, election.replicaKeyFile(1), "move", first.workers().getFirst().address(), moved);
    stop("replica-1");
    replica("replica-1", 1, ReplicaPart.WHOLE);
    replica("replica-2", 2, ReplicaPart.WHOLE);
    replica("replica-3", 3, ReplicaPart.WHOLE);
    Endpoint second = new AddressBook(election.folder().definition()).publicPort(2, 0);
    Eventually.sees(
        "the new address",
        Duration.ofSeconds(30),
        () -> ask(second, Request.get(Directory.PATH)).text(),
        notices -> notices.contains(moved));
    for (int j = 1; j <= 3; j++) {
      authority("authority-" + j, j, new AuthorityPart.All());
    }
    // The quorum needs the replica that moved.
    vote(booth);
  }

  @Test
  void whenEveryAddressHasMovedMembersAndAuditorsLearnThatFromTheSite() throws Exception {
    Manifest manifest = election.folder().manifest();
    for (int r = 1; r <= 4; r++) {
      String old = manifest.definition().replica(r).workers().getFirst().address();
      notice(0, election.replicaKeyFile(r), "move", old, ports.nextAddress());
      stop("replica-" + r);
      replica("replica-" + r, r, ReplicaPart.WHOLE);
    }
    for (int j = 1; j <= 3; j++) {
      String old = manifest.definition().authority(j).counter();
      notice(0, election.authorityKeyFile(j), "move", old, ports.nextAddress());
      stop("authority-" + j);
      authority("authority-" + j, j, new AuthorityPart.All());
    }
    Path site = dir.resolve("site");
    Cli.run(0, "site", "--election", operators, "--out", site);
    assertTrue(Files.exists(site.resolve(Directory.FILE)), "the site has the notices");
    HttpServer web = SmallElection.serve(site);
    try {
      String url = "http://127.0.0.1:" + web.getAddress().getPort();
      Path code =
          Files.writeString(
              dir.resolve("code"), election.credentials().credential(voted).code(manifest));
      Cli.run(
          0,
          "vote",
          "--election",
          url,
          "--id",
          manifest.idHex(),
          "--code-file",
          code,
          "--answers=yes",
          "--data",
          dir.resolve("device"));
      Cli.run(0, "mirror", url, "--replicas", "--out", site.resolve("record"));
      Cli.run(0, "mirror", url + "/record/", "--replicas", "--out", dir.resolve("mirror"));
    } finally {
      web.stop(0);
    }
  }

  @Test
  void addedServersThatAreOffStopNothingAndCanBeRemoved() throws Exception {
    List<String> added = Stream.generate(ports::nextAddress).limit(3).toList();
    for (int j = 1; j <= 3; j++) {
      notice(0, election.authorityKeyFile(j), "add-server", added.get(j - 1));
    }
    assertTrue(SmallElection.status(operators).contains(added.getFirst()));

    Path keys = election.authorityKeyFile(1);
    for (int again = 0; again < 2; again++) {
      notice(0, keys, "remove-server", added.getFirst());
    }
    assertFalse(SmallElection.status(operators).contains(added.getFirst()));
    String listed = election.folder().definition().authority(1).counter();
    assertTrue(notice(1, keys, "remove-server", listed).contains("that a notice added"));
    assertThrows(
        IllegalArgumentException.class, () -> authority("gone", 1, new AuthorityPart.Server(1)));

    // Its address is free again, and its number is not.
    assertTrue(notice(0, keys, "add-server", added.getFirst()).contains("--server 3"));
    authority("server", 1, new AuthorityPart.Server(2));
    voteUntilServed(this::atHome, "server respond");
  }

  @Test
  void onlyAnOrganisationsOwnKeyChangesItsAddresses() {
    Manifest manifest = election.folder().manifest();
    String others = manifest.definition().authority(1).counter();
    Path keys = election.authorityKeyFile(2);
    assertTrue(notice(1, keys, "move", others, "127.0.0.1:2000").contains("has nothing at"));
    assertTrue(notice(1, keys, "add-server", others).contains("another organisation"));
    assertTrue(notice(1, keys, "add-server", "a.example:10080").contains("no browser"));
    assertTrue(
        notice(1, keys, "add-worker", "a.example:1", "a.example:2").contains("adds servers"));
    assertTrue(
        notice(1, election.officerKeyFile(), "add-server", "a.example:443").contains("only an"));

    var secrets = election.authorityKeys(2).secrets();
    var add = new Notice.AddServer(ports.nextAddress());
    var more = new Notice.AddServer(ports.nextAddress());
    byte[] newer = Notice.sign(manifest, 2, List.of(add, more), secrets).encode();
    byte[] renumbered = newer.clone();
    renumbered[3] = 1;
    assertEquals(400, post(renumbered));
    assertEquals(200, post(newer));
    assertEquals(409, post(Notice.sign(manifest, 2, List.of(add), secrets).encode()));
  }

  private int post(byte[] notice) {
    Endpoint worker = new AddressBook(election.folder().definition()).publicPort(1, 0);
    return ask(worker, Request.post(Directory.PATH, notice)).status();
  }

  private Response ask(Endpoint node, Request request) {
    return network.send(node, request, Duration.ofSeconds(30)).join();
  }
}
