package org.quorate.voter.visit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.voter.visit.NodeConduct.WELL;
import static org.quorate.voter.visit.PlayedVisit.YES;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.boardclient.addresses.Peer;

/** In a device check, a second mark before the first is opened or cast would fail her device. */
@Tag("simulator")
final class MarkedSessionsTest {
  private final PlayedVisit her = new PlayedVisit(1).inOrderFrom(1);

  private void showMark() {
    her.arrive();
    her.check(YES);
    her.pass(60_000);
    assertEquals(1, her.marks.size());
    assertEquals(0, her.count(Ask.Respond.class));
  }

  private void assertCastsLastMark(long limit) {
    her.finishBy(limit, "her receipt");
    Try respond =
        her.sent.stream()
            .map(PlayedVisit.Sent::request)
            .filter(it -> it.ask instanceof Ask.Respond)
            .toList()
            .getLast();
    assertEquals(new Ask.Respond(her.marks.getLast(), false), respond.ask);
    assertEquals(respond.to, her.sealer);
  }

  @Test
  void eachTestBringsANewMarkAndOnlyTheLastIsSealed() {
    showMark();
    her.check(YES);
    her.pass(1_000);
    assertEquals(List.of(1, 2), her.marks);
    her.cast(YES);
    assertCastsLastMark(62_000);
  }

  @Test
  void slowSessionsShowNoSecondMark() {
    her.nodes.stepTakes = 7_000;
    showMark();
    her.cast(YES);
    her.finishBy(68_000, "her receipt");
    assertEquals(1, her.marks.size());
    assertEquals(Peer.server(1, 0), her.sealer);
  }

  /** B1724. */
  @ParameterizedTest
  @ValueSource(ints = {100, 2_000, 90_000})
  void beingOfflineAtCastFailsNoHonestDevice(int offline) {
    showMark();
    her.isOffline = true;
    her.cast(YES);
    her.after(offline, () -> her.isOffline = false);
    assertCastsLastMark(63_000 + offline);
    assertEquals(1, her.marks.size());
  }

  /** B2221. Another session is ready long before she gives this one up. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void aRespondThatIsLostAFewTimesIsSentAgainUnderTheSameMark(int losses) {
    showMark();
    her.receiver =
        request -> {
          if (request.ask instanceof Ask.Respond && her.count(Ask.Respond.class) <= losses) {
            her.lose(request);
          } else {
            her.nodes.receive(request);
          }
        };
    her.cast(YES);
    assertCastsLastMark(66_000);
    assertEquals(1, her.marks.size());
  }

  @ParameterizedTest
  @EnumSource(names = {"SILENT", "REFUSES", "BAD_MASK"})
  void ifTheCastSessionIsLostSheIsShownAnotherAndMustCastAgain(NodeConduct fault) {
    showMark();
    her.nodes.conduct = (node, _) -> node.number() == 1 ? fault : WELL;
    her.cast(YES);
    her.awaitBy(() -> her.marks.size() == 2, 68_100, "a new mark");
    her.pass(60_000);
    assertEquals(-1, her.madeAt);
    her.cast(YES);
    assertCastsLastMark(her.time + 1_000);
  }

  @Test
  void aMarkedSessionIsNotSealedOnceSheLeavesTheCheck() {
    showMark();
    her.review(YES);
    her.cast(YES);
    her.finishBy(61_000, "her receipt");
    assertEquals(0, her.count(it -> it.ask.equals(new Ask.Respond(1, false))));
  }
}
