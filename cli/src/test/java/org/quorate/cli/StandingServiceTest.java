package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.cli.Federation.AUTHORITIES;
import static org.quorate.cli.Federation.NAMES;
import static org.quorate.cli.Federation.REPLICAS;
import static org.quorate.cli.SmallElection.assertHolds;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.Futures;
import org.quorate.base.testing.Eventually;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.boardclient.reading.Proven;
import org.quorate.cli.Federation.Vote;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ReplicaKeyring;
import org.quorate.group.Schnorr;
import org.quorate.group.SigningKey;
import org.quorate.lab.fixture.Cli;
import org.quorate.net.Endpoint;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.line.Ticket;
import org.quorate.protocol.masking.MaskJob;
import org.quorate.protocol.masking.MaskNote;
import org.quorate.protocol.masking.MaskReply;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.scheme.BallotScheme;
import org.quorate.voter.casting.Prepared;
import org.quorate.voter.casting.VotingClient;
import org.quorate.voter.visit.Verdict;

/** Whole votes on standing services, several at once. */
class StandingServiceTest {
  private static final Duration LIMIT = Duration.ofMinutes(2);

  private Federation all;

  @BeforeEach
  void install(@TempDir Path dir) throws IOException {
    all = new Federation(dir);
    NAMES.forEach(all::setRule);
    all.start(NAMES);
  }

  @AfterEach
  void stop() throws IOException {
    all.close();
  }

  @Test
  void overlappingVotesSleepRestartCloseAndAreErasedWithNoOperator() throws Exception {
    Vote first = all.vote("First", 60).open();
    Vote second =
        all
            .new Vote(
                "Second",
                7 * 24 * 60,
                List.of("North", "South", "Centre"),
                List.of("North", "South", "East", "Centre"))
            .open();
    Path receipt = first.own.resolve("receipt");
    first.cast(0, first.code(0), "yes", "--receipt", receipt);
    second.cast(0, second.code(0), "no");

    all.letSleep();
    Endpoint sleeping = Endpoints.counter(first.manifest().definition(), 1);
    try (Network network = HttpNetwork.client(1)) {
      for (String watched : List.of("/health", "/light", "/light/after/0")) {
        assertHolds(
            "is not running",
            Futures.join(network.send(sleeping, Request.get(watched), LIMIT), LIMIT).text());
      }
    }
    first.cast(0, first.code(1), "yes");
    all.stop(NAMES);
    all.start(List.of("North", "West", "East", "Centre"));
    first.cast(0, first.code(2), "no");
    second.cast(0, second.code(1), "yes");
    assertHolds("has voted already", first.cast(3, first.code(0), "no"));

    all.start(List.of("South"));
    all.ahead = Duration.ofMinutes(62);
    for (String name : AUTHORITIES) {
      first.awaitState(name, "counted");
    }
    assertTrue(
        !AuthorityKeyring.read(first.folderAt("North").resolve("authority.key"))
            .secrets()
            .isErased());

    all.ahead = Duration.ofDays(3);
    all.stop(NAMES);
    // A kill in the middle of erasing leaves erased keys, and the sums.
    AuthorityKeyring.erase(first.folderAt("West").resolve("authority.key"));
    all.start(NAMES);
    for (String name : REPLICAS) {
      first.awaitState(name, "erased");
    }
    for (String name : AUTHORITIES) {
      assertTrue(
          AuthorityKeyring.read(first.folderAt(name).resolve("authority.key"))
              .secrets()
              .isErased());
    }
    try (Stream<Path> left = Files.list(first.folderAt("West").resolve("authority"))) {
      assertEquals(List.of(), left.filter(file -> file.toString().contains("/sums")).toList());
    }
    assertHolds("2 1 - carried", first.audit().replaceAll(" +", " "));
    Cli.run(0, "receipt", "check", receipt, "--election", first.election, first.id());
    try (Network network = HttpNetwork.client(1);
        VotingClient client = new VotingClient(first.manifest(), network, 1)) {
      var found = client.lookUp(Credential.parse(first.manifest(), first.code(1)).member(), 1);
      assertTrue(Futures.join(found, LIMIT).orElseThrow() instanceof Verdict.AlreadyVoted);
    }
    second.cast(0, second.code(2), "yes");
  }

  @Test
  void nothingOfOneVoteIsGoodInAnother() throws Exception {
    Vote one = all.vote("One", 60).open();
    Vote two = all.vote("Two", 60).open();
    assertEquals(Set.of(), shared(keysOf(one), keysOf(two)));
    two.cast(1, one.code(0), "yes");
    Path receipt = one.own.resolve("receipt");
    one.cast(0, one.code(0), "yes", "--receipt", receipt);
    Cli.run(1, "receipt", "check", receipt, "--election", two.election, two.id());

    Definition.Replica board = two.manifest().definition().replica(1);
    Pin pin = Pin.of(board.pin());
    try (Network network = HttpNetwork.client(1);
        VotingClient client = new VotingClient(one.manifest(), network, 1)) {
      var made =
          Futures.join(
              client.prepare(Credential.parse(one.manifest(), one.code(1)), new boolean[] {true}),
              LIMIT);
      Request post = Request.post("/ballots", ((Prepared.Ballot) made).bytes());
      Endpoint other = new Endpoint(board.workers().getFirst().address(), pin);
      Eventually.sees(
          "a refusal",
          () -> Futures.join(network.send(other, post, LIMIT), LIMIT).status(),
          status -> status == 422);
    }
    Endpoint peerPort = new Endpoint(board.sequencer(), pin);
    assertEquals(200, healthAs(two, peerPort));
    assertThrows(IOException.class, () -> healthAs(one, peerPort));
    assertTicketAndMaskAreOnlyGoodIn(one, two.manifest());
    assertAmendmentIsOnlyGoodIn(one, two);
  }

  /** North is authority 1 of both, and each has a member 0. */
  private static void assertTicketAndMaskAreOnlyGoodIn(Vote one, Manifest other)
      throws IOException {
    Manifest own = one.manifest();
    var secrets = AuthorityKeyring.read(one.folderAt("North").resolve("authority.key")).secrets();
    Ticket ticket = Ticket.issue(own, 1, secrets, 0, 1);
    assertTrue(ticket.isFor(own, 0));
    assertFalse(ticket.isFor(other, 0));

    MaskJob job = new MaskJob(0, 2, SigningKey.generate().verifyingKey().encode(), null);
    List<MaskReply> masks = new ArrayList<>();
    var _ =
        BallotScheme.of(own)
            .issuer(1, secrets)
            .issue(
                List.of(job),
                (_, mask) -> {
                  masks.add(mask);
                  return new MaskNote(List.of(), mask.encode());
                });
    var claims = Stream.of(own, other).map(in -> masks.getFirst().slot().claim(in, job.name(), 1));
    assertArrayEquals(new boolean[] {true, false}, Schnorr.verifyAll(claims.toList()));
  }

  /** Nobody has voted in the other yet, or the log might refuse it before a signature is read. */
  private static void assertAmendmentIsOnlyGoodIn(Vote one, Vote two) throws IOException {
    one.command(0, "roll", "revoke", "05", "--secret", one.secret());
    int member = Credential.parse(one.manifest(), one.code(4)).member();
    try (Network network = HttpNetwork.client(1)) {
      Response proof = await(network, one, Request.get("/members/" + member), 403);
      Request post = Request.post("/amendments", Proven.decode(proof.body()).entry());
      await(network, one, post, 200);
      await(network, two, post, 422);
    }
    Manifest other = two.manifest();
    String atTheSameIndex =
        IntStream.range(0, other.definition().members())
            .mapToObj(two::code)
            .filter(code -> Credential.parse(other, code).member() == member)
            .findAny()
            .orElseThrow();
    two.cast(0, atTheSameIndex, "no");
  }

  private static Response await(Network network, Vote vote, Request request, int status)
      throws IOException {
    Definition.Replica first = vote.manifest().definition().replica(1);
    Endpoint to = new Endpoint(first.workers().getFirst().address(), Pin.of(first.pin()));
    return Eventually.sees(
        "status " + status,
        () -> Futures.join(network.send(to, request, LIMIT), LIMIT),
        answer -> answer.status() == status);
  }

  private static int healthAs(Vote vote, Endpoint to) throws IOException {
    try (Network replica =
        HttpNetwork.node(
            ReplicaKeyring.read(vote.folderAt("South").resolve("replica.key")).tls(), 1)) {
      return Futures.awaitIo(replica.send(to, Request.get("/health"), LIMIT), LIMIT).status();
    }
  }

  /** Each value in North's key files for it, and in its own. */
  private static Set<String> keysOf(Vote vote) throws IOException {
    Set<String> values = new HashSet<>();
    for (String role : List.of("authority", "replica")) {
      Files.readAllLines(vote.folderAt("North").resolve(role + ".key")).stream()
          .skip(1)
          .forEach(values::add);
    }
    return values;
  }

  private static Set<String> shared(Set<String> one, Set<String> other) {
    return one.stream().filter(other::contains).collect(Collectors.toSet());
  }

  @Test
  void oneVotesTroubleStaysItsOwn() throws Exception {
    Vote broken = all.vote("Broken", 60).open();
    Vote unreadable = all.vote("Unreadable", 60).open();
    Vote well = all.vote("Well", 60).open();
    all.stop(List.of("North"));
    Path data = broken.folderAt("North").resolve("authority");
    PathUtils.deleteDirectory(data);
    Files.writeString(data, "a file, where a folder should be");
    Files.writeString(unreadable.folderAt("North").resolve("request"), "rot");
    all.start(List.of("North"));

    // Without South, each ballot needs North's authority and its replica.
    all.stop(List.of("South"));
    well.cast(0, well.code(0), "yes");
    all.start(List.of("South"));
    broken.cast(0, broken.code(0), "yes");
    unreadable.cast(0, unreadable.code(0), "yes");
    Eventually.says("TROUBLE: its authority: stopped", () -> all.at("North", 1, "status"));
    assertHolds(unreadable.shortId() + "  damaged", all.at("North", 1, "status"));
    assertHolds("warning: 2 of its votes have trouble", all.operatorsPage("North", "/health"));
    String metrics = all.operatorsPage("North", "/metrics");
    assertHolds("quorate_vote_trouble{vote=\"" + broken.shortId() + "\"} 1.0", metrics);
    assertHolds("quorate_vote_trouble{vote=\"" + well.shortId() + "\"} 0.0", metrics);

    Files.delete(data);
    all.ahead = Duration.ofMinutes(2);
    Eventually.says(
        "quorate_vote_trouble{vote=\"" + broken.shortId() + "\"} 0.0",
        () -> all.operatorsPage("North", "/metrics"));
  }

  @Test
  void aVoteThatOutgrowsItsQuotaStopsUntilTheOperatorRaisesIt() throws Exception {
    Vote large = all.vote("Large", 60).open();
    Vote small = all.vote("Small", 60).open();
    try (RandomAccessFile growth =
        new RandomAccessFile(large.folderAt("North").resolve("growth").toFile(), "rw")) {
      growth.setLength(501_000_000);
    }
    all.setRule("North", "--most-disk=500");
    all.ahead = Duration.ofMinutes(2);
    Eventually.says(
        "it takes over 500 MB",
        () -> Cli.attempt("host", "status", "--data", all.dir.resolve("North")).out());
    all.stop(List.of("South"));
    small.cast(0, small.code(0), "yes");
    all.setRule("North");
    all.ahead = Duration.ofMinutes(3);
    large.cast(0, large.code(0), "yes");
  }

  @Test
  void nothingButAnOperatorsWordStartsAVote() throws Exception {
    all.at("North", 0, "forbid", all.organiser);
    all.at("South", 0, "allow", all.organiser);
    all.setRule("West", "--most-members=4");
    Vote vote = all.vote("Asked", 60);
    try (Federation.Asking first = vote.beginAsking()) {
      first.await("North refuses: its operator has not allowed this organiser");
      first.await("South waits for its operator");
      first.await("West refuses: it hosts votes of up to 4 members");
      first.await("East has agreed");
    }
    assertFalse(Files.exists(vote.folderAt("North")) || Files.exists(vote.folderAt("West")));
    try (Stream<Path> kept = Files.list(vote.folderAt("South"))) {
      assertEquals(List.of(vote.folderAt("South").resolve("request")), kept.toList());
    }
    String id = vote.shortId();
    all.setRule("North");
    all.setRule("West");
    all.stop(NAMES);
    try (Federation.Asking again = vote.beginAsking()) {
      again.await("North cannot be reached");
      all.start(NAMES);
      assertHolds("It waits for you: quorate host agree " + id, all.at("South", 0, "status"));
      assertHolds("  closes ", all.at("South", 0, "status"));
      String shown = all.at("South", 0, "agree", id, "--yes");
      List.of("Kestrel asks", "Agreed?", all.lines.get("East"))
          .forEach(words -> assertHolds(words, shown));
      assertEquals(again.end().idHex(), vote.manifest().idHex());
    }
    assertEquals(id, vote.shortId());
    assertHolds("Vote " + id, vote.ask(0));
    vote.issue().cast(0, vote.code(0), "yes");
  }

  @Test
  void anOrganisationThatDeclinesIsSwapped() throws Exception {
    all.at("East", 0, "allow", all.organiser);
    Vote vote = all.vote("Swapped", 60);
    try (Federation.Asking asking = vote.beginAsking()) {
      asking.await("East waits for its operator");
      all.at("East", 0, "decline", vote.shortId());
      assertHolds(
          "East has declined", assertThrows(ExecutionException.class, asking::end).getMessage());
    }
    Files.writeString(
        vote.file,
        Files.readString(vote.file).replace(all.lines.get("East"), all.lines.get("Centre")));
    vote.open().cast(0, vote.code(0), "yes");
    assertEquals("Centre", vote.manifest().definition().replica(4).name());
  }
}
