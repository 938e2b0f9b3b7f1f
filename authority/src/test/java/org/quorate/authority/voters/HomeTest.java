package org.quorate.authority.voters;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.authority.Fixture.eventually;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.authority.voters.Cluster.Call;
import org.quorate.boardclient.posting.LookUps;
import org.quorate.group.Entropy;
import org.quorate.group.Point;
import org.quorate.lab.fixture.memory.EscrowCoalition;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Heartbeats;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.line.CastAck;
import org.quorate.protocol.line.Ticket;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.protocol.masking.MaskJob;
import org.quorate.protocol.masking.OpenRequest;
import org.quorate.protocol.masking.UnwrapKey;
import org.quorate.protocol.masking.WrapKey;
import org.quorate.protocol.roll.MemberMessage;
import org.quorate.protocol.scheme.BallotScheme;
import org.quorate.voter.casting.Prepared;
import org.quorate.voter.casting.Visit;
import org.quorate.voter.casting.VotingClient;
import org.quorate.voter.visit.Observer;
import org.quorate.voter.visit.Verdict;

/** A member at home: what she sends at which moment, and what she does when her sealer fails. */
class HomeTest extends ClientFixture {

  @Test
  void sheSendsFiveRequestsToOneServerAndOneFollowsCast() {
    Visit visit = arriveAt(1, 0, PATIENT, Observer.NONE);
    visit.greeted().join();
    assertEquals(List.of("/hello/0/look-up"), paths());
    visit.review(Parties.answers()).join();
    assertEquals(
        List.of("/hello/0/look-up", "/ahead/open", "/ahead/commit", "/ahead/respond"), paths());

    assertAllFresh(receipt(visit));
    assertEquals(List.of("/ballots"), paths().subList(4, paths().size()));
    assertTrue(hers().allMatch(call -> call.isTo(Set.of(1))));
  }

  @Test
  void answersChangedAfterTheSealGetANewSessionAndOnlyItsBallotIsPosted() {
    Visit visit = arriveAt(1, 0, PATIENT, Observer.NONE);
    visit.review(new boolean[] {false, false, false}).join();
    byte[] first = decode(hers("/commit").getFirst()).session();

    assertArrayEquals(Parties.answers(), read(receipt(visit)));
    assertEquals(1, hers("/ballots").size());
    assertFalse(Arrays.equals(first, decode(hers("/respond").getLast()).session()));
    assertTrue(hers().allMatch(call -> call.isTo(Set.of(1))));
  }

  @Test
  void nothingIsPostedOrUsedUpUnlessSheCasts() {
    Visit visit = arriveAt(1, 0);
    visit.review(Parties.answers()).join();
    assertFalse(visit.prepared().isDone());
    visit.leave();
    assertEquals(List.of(), hers("/ballots"));
    cast(0);
  }

  @Test
  void herEarlierBallotEndsTheVisitButOnlyWithItsProof() {
    byte[] others = cluster.board.proven((int) cast(1).position(), 5).encode();
    cluster.conduct =
        (call, honest) ->
            call.is("/hints")
                ? Response.ok(call.is("/hints/") ? others : LookUps.encode(List.of(0))).now()
                : call.is("/hello/") && call.node() == 1
                    ? Response.bytes(409, others).now()
                    : honest.get();
    arriveAt(1, 0).greeted().join();
    Visit lied = arriveAt(2, 0, PATIENT, Observer.NONE);
    lied.greeted().join();
    assertEquals(2, hers("/hello/").getLast().node(), "a lying replica did not spoil her hello");
    receipt(lied);

    cluster.conduct = Cluster.HONEST;
    var refused = assertInstanceOf(Prepared.Refused.class, arriveAt(1, 0).prepared().join());
    assertInstanceOf(Verdict.AlreadyVoted.class, refused.verdict());
  }

  @Test
  void sheGetsPastThreeSilentSealers() {
    Set<Integer> silent = ConcurrentHashMap.newKeySet();
    cluster.conduct =
        (call, honest) -> {
          if ((call.is("/hello/") || call.is("/open")) && silent.size() < 3) {
            silent.add(call.node());
          }
          return call.isTo(silent) ? Cluster.silent() : honest.get();
        };
    assertEquals(silent, absent(receipt(arriveAt(1, 0))));
    assertTrue(
        hers().filter(call -> call.isTo(silent)).allMatch(call -> call.request().hold().hasLeft()));
  }

  @Test
  void aSealerThatStallsAfterHerReviewCostsHerNoNewSession() {
    Visit visit = arriveAt(1, 0, PATIENT, Observer.NONE);
    visit.review(Parties.answers()).join();
    cluster.conduct = (call, honest) -> call.isTo(Set.of(1)) ? Cluster.silent() : honest.get();
    receipt(visit);
    assertEquals(1, hers("/open").size());
  }

  @Test
  void aSealerThatStallsAtTheDeadlineIsReplacedWithItsTicket() {
    Visit visit = arriveAt(1, 0, PATIENT, Observer.NONE);
    visit.greeted().join();
    cluster.clock.now = Parties.CLOSES;
    cluster.conduct =
        (call, honest) -> call.is("/respond") && call.node() == 1 ? Cluster.silent() : honest.get();
    receipt(visit);

    Call open = hers("/open").getLast();
    assertNotEquals(1, open.node());
    Ticket ticket = Objects.requireNonNull(OpenRequest.of(parameters, decode(open)).ticket());
    assertEquals(1, ticket.authority());
    assertEquals(1, cluster.distinctBallots());
  }

  @Test
  void authoritiesThatReturnWhileSheReadsGiveFreshSlots() {
    cluster.conduct = Cluster.without(Set.of(2, 4, 6));
    cluster.awaitSilent(Set.of(2, 4, 6));
    Visit visit = arriveAt(1, 0, PATIENT, Observer.NONE);
    visit.greeted().join();
    cluster.conduct = Cluster.without(Set.of(4));
    cluster.awaitSilent(Set.of(4));
    assertEquals(Set.of(4), absent(receipt(visit)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/hello/", "/open", "/commit", "/respond", "/ballots"})
  void aSealerThatBeatsForEverIsLeft(String step) {
    Network timers = cluster.from(0);
    cluster.conduct =
        (call, honest) -> {
          if (!call.is(step) || !call.isTo(Set.of(1))) {
            return honest.get();
          }
          beat(timers, call.request().hold());
          return Cluster.silent();
        };
    receipt(arriveAt(1, 0));
    assertEquals(1, cluster.distinctBallots());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void sheLooksHerselfUpAgainBeforePostingStandbySlots(int version, @TempDir Path folder)
      throws IOException {
    Parties old = new Parties(folder, version);
    try (Cluster nodes = new Cluster(old, capacity());
        VotingClient devices = new VotingClient(old.manifest, nodes.from(0), 1)) {
      nodes.conduct = Cluster.without(Set.of(1, 2, 3));
      nodes.runClock();
      byte[] saved = old.savedBallot(new boolean[3]);
      Verdict phone = devices.post(0, old.savedBallot(Parties.answers()), 2).join();
      byte[] first = assertInstanceOf(Verdict.Receipt.class, phone).ballot();

      assertInstanceOf(Verdict.AlreadyVoted.class, devices.post(0, saved, 1).join());
      assertEquals(1, nodes.distinctBallots(), "the second ballot never left her device");
      assertInstanceOf(Verdict.Receipt.class, devices.post(0, first, 1).join());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void noServerOfAnOldElectionGivesAMaskOrASession(int version, @TempDir Path folder)
      throws IOException {
    Parties old = new Parties(folder, version);
    WrapKey key = UnwrapKey.draw(1, Entropy.secure()).getFirst().wrapKey();
    MemberMessage.Draft commit =
        CastingRequest.draft(
            old.key(0), CastingRequest.Step.COMMIT, 1, Point.BASE.encode(), new byte[0]);
    byte[] request = MemberMessage.all(old.manifest, Label.REQUEST, List.of(commit)).getFirst();
    try (Cluster nodes = new Cluster(old, capacity())) {
      Response refusal = nodes.handle(1, Request.post("/commit", request)).join();
      assertEquals(422, refusal.status());
      assertTrue(refusal.text().contains("can begin no ballot"), refusal.text());
    }
    MaskJob job = new MaskJob(0, 1, Point.BASE.encode(), key);
    assertThrows(IllegalArgumentException.class, () -> old.note(2, job, List.of(), mask -> mask));
  }

  @Test
  void inVersion1SheLooksHerselfUpAgainBeforeEachPost(@TempDir Path folder) throws IOException {
    Parties old = new Parties(folder, 1);
    try (Cluster nodes = new Cluster(old, capacity());
        VotingClient devices = new VotingClient(old.manifest, nodes.from(0), 1)) {
      Cluster.Conduct threeDown = Cluster.without(Set.of(1, 2, 3));
      nodes.conduct = threeDown;
      nodes.runClock();
      byte[] second = old.savedBallot(new boolean[3]);
      byte[] phone = old.savedBallot(Parties.answers());

      // The laptop's link is down for its first post, and comes back once the phone has voted.
      CompletableFuture<Boolean> linkDown = new CompletableFuture<>();
      CompletableFuture<Boolean> linkUp = new CompletableFuture<>();
      Network link =
          new ForwardingNetwork(nodes.from(0)) {
            @Override
            public CompletableFuture<Response> send(Endpoint to, Request request, Duration limit) {
              if (request.path().equals("/ballots") && linkDown.complete(true)) {
                return linkUp.thenCompose(_ -> Cluster.dead());
              }
              return linkDown.isDone() && !linkUp.isDone()
                  ? Cluster.dead()
                  : super.send(to, request, limit);
            }
          };
      CompletableFuture<Verdict> late = devices.atHome(link).post(0, second, 1);
      linkDown.join();
      assertInstanceOf(Verdict.Receipt.class, devices.post(0, phone, 2).join());
      linkUp.complete(true);

      assertInstanceOf(Verdict.AlreadyVoted.class, late.join());
      assertEquals(1, nodes.distinctBallots(), "the second ballot never left her device");
    }
  }

  /** B2522. Her alarms ring, and the loop that would send her request has not had its turn. */
  @Test
  void aStarvedEventLoopIsNoServersSilence() {
    CompletableFuture<Runnable> turn = new CompletableFuture<>();
    AtomicInteger alarms = new AtomicInteger();
    AtomicInteger requests = new AtomicInteger();
    Network link =
        new ForwardingNetwork(cluster.from(0)) {
          @Override
          public CompletableFuture<Response> send(Endpoint to, Request request, Duration limit) {
            requests.incrementAndGet();
            return Cluster.silent();
          }

          @Override
          public Cancel after(Duration delay, Runnable task) {
            if (delay.isZero() && requests.get() == 0 && turn.complete(task)) {
              return () -> {};
            }
            return super.after(
                delay,
                () -> {
                  task.run();
                  alarms.addAndGet(requests.get() > 0 ? 1 : 0);
                });
          }
        };
    var _ = client.atHome(link).postSaved(0, prepare(0));
    eventually("three alarms", () -> alarms.get() >= 3);
    assertEquals(1, requests.get());
    turn.join().run();
    eventually("her next try", () -> requests.get() > 1);
  }

  private static void beat(Network timers, Heartbeats hold) {
    if (!hold.hasLeft()) {
      hold.beat(CastAck.WORKING.encode());
      timers.after(Duration.ofMillis(100), () -> beat(timers, hold));
    }
  }

  private List<String> paths() {
    return hers().map(call -> call.request().path()).toList();
  }

  /** What all the authorities together read in a ballot. */
  private boolean[] read(byte[] ballot) {
    var verified =
        BallotScheme.of(parties.manifest).verifier(parties.folder).verify(List.of(ballot));
    Map<Integer, AuthoritySecrets> secrets = new TreeMap<>();
    Parties.ALL.forEach(j -> secrets.put(j, parties.secrets(j)));
    return new EscrowCoalition(parties.manifest, secrets, verified.getFirst().value())
        .read()
        .orElseThrow();
  }
}
