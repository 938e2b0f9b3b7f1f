package org.quorate.authority.voters;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.authority.voters.Cluster.Call;
import org.quorate.net.Response;
import org.quorate.protocol.line.OpenHeaders;
import org.quorate.protocol.line.Ticket;
import org.quorate.protocol.masking.OpenRequest;
import org.quorate.voter.casting.Prepared;
import org.quorate.voter.casting.Visit;
import org.quorate.voter.casting.VotingClient;
import org.quorate.voter.visit.Observer;
import org.quorate.voter.visit.Observer.Delay;
import org.quorate.voter.visit.Verdict;

/** A member's driver, with real arithmetic, against real servers, at a peak. */
class MemberTest extends ClientFixture {
  private static final Duration SHORT = Duration.ZERO;

  private static final class Heard implements Observer {
    final CompletableFuture<Delay> delay = new CompletableFuture<>();
    final CompletableFuture<Boolean> checked = new CompletableFuture<>();

    @Override
    public void delayed(Delay why, int quote) {
      delay.complete(why);
    }

    @Override
    public void foundNoBallot() {
      checked.complete(true);
    }
  }

  private VotingClient home(Duration roundTrip) {
    VotingClient hers = client.atHome(cluster.from(0), roundTrip).readingLights(peak(List.of()));
    hers.preferSealer(1);
    return hers;
  }

  private Visit arrive(Duration roundTrip, Observer observer) {
    return home(roundTrip).arrive(parties.credential(0), observer);
  }

  private List<String> paths() {
    return hers().map(call -> call.request().path()).toList();
  }

  @Test
  void sheSendsFourRequestsToOneServerAndHerOpenBringsTheLookUpAndATicket() {
    Heard heard = new Heard();
    Visit visit = arrive(PATIENT, heard);
    assertEquals(List.of(), paths());
    visit.nearEnd();
    visit.greeted().join();
    heard.checked.join();
    visit.review(Parties.answers()).join();
    assertAllFresh(receipt(visit));
    assertEquals(
        List.of("/ahead/open/look-up", "/ahead/commit", "/ahead/respond", "/ballots"),
        paths().subList(0, 4));
    assertTrue(hers().limit(4).allMatch(call -> call.isTo(Set.of(1))));
  }

  @Test
  void anEarlierBallotEndsHerVisitAtHerOpen() {
    cast(0);
    Visit visit = arrive(PATIENT, Observer.NONE);
    visit.nearEnd();
    var refused = assertInstanceOf(Prepared.Refused.class, visit.prepared().join());
    assertInstanceOf(Verdict.AlreadyVoted.class, refused.verdict());
  }

  @Test
  void anAnswerThatDoesNotSaySoIsNoCheck() {
    cluster.conduct =
        (call, honest) ->
            call.is("/open")
                ? honest
                    .get()
                    .thenApply(
                        real -> new Response(real.status(), real.type(), real.body(), Map.of()))
                : honest.get();
    Heard heard = new Heard();
    Visit visit = arrive(PATIENT, heard);
    visit.review(Parties.answers()).join();
    assertFalse(heard.checked.isDone());
    visit.lookUp();
    heard.checked.join();
    assertEquals("/hello/0/look-up", paths().getLast());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTicketThatIsNotHersIsNotKept(boolean isGarbled) {
    Ticket others = Ticket.issue(parties.manifest, 1, parties.secrets(1), 1, 0);
    String value = isGarbled ? "?" : OpenHeaders.encode(others);
    cluster.conduct =
        (_, honest) -> honest.get().thenApply(real -> real.withHeader(OpenHeaders.TICKET, value));
    Visit visit = arrive(PATIENT, Observer.NONE);
    receipt(visit);
    assertFalse(visit.greeted().isDone());
  }

  @Test
  void aSealerThatStallsAtTheDeadlineIsReplacedWithTheTicketOfItsOpen() {
    Visit visit = arrive(PATIENT, Observer.NONE);
    visit.nearEnd();
    visit.greeted().join();
    cluster.clock.now = Parties.CLOSES;
    cluster.conduct =
        (call, honest) -> call.is("/respond") && call.node() == 1 ? Cluster.silent() : honest.get();
    receipt(visit);

    Call open = hers("/open").getLast();
    assertNotEquals(1, open.node());
    assertEquals(
        1, Objects.requireNonNull(OpenRequest.of(parameters, decode(open)).ticket()).authority());
    assertEquals(1, cluster.distinctBallots());
  }

  @Test
  void sheIsToldThatSheIsEarlyByFourAndVotesOnceItOpens() {
    cluster.clock.now = Parties.OPENS.minusSeconds(1);
    Heard heard = new Heard();
    var verdict = arrive(PATIENT, heard).cast(Parties.answers());
    assertEquals(Delay.AUTHORITIES_SAY_EARLY, heard.delay.join());
    assertTrue(hers("/open").stream().map(Call::node).distinct().count() >= 4);
    cluster.clock.now = Parties.OPENS;
    assertInstanceOf(Verdict.Receipt.class, verdict.join());
  }

  @ParameterizedTest
  @ValueSource(strings = {"/open", "/commit", "/respond", "/ballots"})
  void aSealerThatAcksAndNeverAnswersIsLeft(String step) {
    cluster.conduct =
        (call, honest) -> {
          if (!call.is(step) || !call.isTo(Set.of(1))) {
            return honest.get();
          }
          call.request().hold().beat(new byte[1]);
          return Cluster.silent();
        };
    receipt(arrive(SHORT, Observer.NONE));
    assertEquals(1, cluster.distinctBallots());
    assertTrue(hers(step).getFirst().request().hold().hasLeft());
  }

  @Test
  void withThreeAuthoritiesDownTheirSlotsAloneAreInEscrow() {
    cluster.conduct = Cluster.without(Set.of(1, 4, 6));
    cluster.awaitSilent(Set.of(1, 4, 6));
    assertEquals(Set.of(1, 4, 6), absent(receipt(arrive(SHORT, Observer.NONE))));
  }

  @Test
  void aSavedBallotGoesThroughAnAuthorityAndToReplicasOnlyIfNoneAnswers() {
    byte[] first = prepare(0);
    byte[] second = prepare(1);
    assertInstanceOf(Verdict.Receipt.class, home(PATIENT).postSaved(0, first).join());
    assertEquals(0, count("direct_posts"));
    cluster.conduct = Cluster.without(Parties.ALL);
    assertInstanceOf(Verdict.Receipt.class, home(PATIENT).postSaved(1, second).join());
  }
}
