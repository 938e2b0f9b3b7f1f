package org.quorate.authority.voters;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.authority.Fixture.eventually;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.quorate.net.Response;
import org.quorate.protocol.line.Greeting;
import org.quorate.protocol.line.Ticket;
import org.quorate.voter.casting.Visit;
import org.quorate.voter.visit.Observer;

/** Her ticket is all that shows, after the deadline, that she came in time. */
class TicketTest extends ClientFixture {
  @Test
  void aTicketThatIsNotHersIsAFailedHello() {
    readsPastTheDeadline(ticket(6, Parties.OPENS.toEpochMilli()));
  }

  @Test
  void aPostDatedTicketMakesHerGetAnother() {
    readsPastTheDeadline(ticket(5, Parties.CLOSES.toEpochMilli()));
  }

  @Test
  void aTicketFromTheLastMomentInTimeIsNotDoubted() {
    cluster.clock.now = Parties.CLOSES.minusMillis(1);
    Visit visit = arriveAt(1, 5, PATIENT, Observer.NONE);
    visit.greeted().join();
    cluster.clock.now = Parties.CLOSES;
    assertAllFresh(receipt(visit));
    assertEquals(1, hers("/hello").size());
  }

  @Test
  void aMemberWhoseClockIsSlowBelievesFourAuthoritiesAndKeepsTrying() {
    cluster.clock.now = Parties.CLOSES;
    CompletableFuture<Boolean> toldLate = new CompletableFuture<>();
    Observer observer =
        (delay, _) -> {
          if (delay == Observer.Delay.AUTHORITIES_SAY_CLOSED) {
            toldLate.complete(true);
          }
        };
    Visit visit = arriveAt(1, 5, Duration.ZERO, observer);
    var _ = visit.review(Parties.answers());
    toldLate.join();
    assertTrue(hers().map(Cluster.Call::node).distinct().count() >= 4);
    cluster.clock.now = Parties.OPENS;
    assertAllFresh(receipt(visit));
  }

  private Ticket ticket(int member, long time) {
    return Ticket.issue(parties.manifest, 1, parties.secrets(1), member, time);
  }

  /** Authority 1 greets member 5 with this ticket. */
  private void readsPastTheDeadline(Ticket lie) {
    CompletableFuture<Boolean> honestlyGreeted = new CompletableFuture<>();
    Observer observer =
        new Observer() {
          @Override
          public void delayed(Delay delay, int quote) {}

          @Override
          public void greeted(Ticket ticket) {
            if (ticket.authority() != 1) {
              honestlyGreeted.complete(true);
            }
          }
        };
    cluster.conduct =
        (call, honest) -> {
          if (!call.is("/hello")) {
            return honest.get();
          }
          return call.node() == 1
              ? Response.ok(new Greeting(lie, List.of(), new byte[0]).encode()).now()
              : honest.get();
        };
    Visit visit = arriveAt(1, 5, Duration.ofMillis(250), observer);
    eventually("an honest greeting", honestlyGreeted::isDone);
    cluster.clock.now = Parties.CLOSES;
    assertAllFresh(receipt(visit));
    assertEquals(1, cluster.distinctBallots());
  }
}
