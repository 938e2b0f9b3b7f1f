package org.quorate.authority.line;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.authority.line.Detector.PeerLink;

/** Server 4/2 is the third of authority 4. The detector is authority 1's. */
final class DetectorTest {
  private final Detector<String> detector = new Detector<>(1, 7, 4, 4, new SplittableRandom(1));
  private final int silent = LingerRule.LONG;
  private long now;

  @Test
  void anAuthorityIsNamedOnceItIsFarBehindTheOthers() {
    list(1);
    probe(silent, false, link -> link.authority != 7);
    assertEquals(List.of(), detector.reported());
    probe(200, false, link -> link.authority != 7);
    assertEquals(List.of(7), detector.reported());
    assertNull(detector.choose(7));
  }

  @Test
  void aServerWithALineWaitsAsLong() {
    list(1);
    probe(silent, true, link -> link.authority != 7);
    assertEquals(List.of(), detector.reported());
    probe(200, true, link -> link.authority != 7);
    assertEquals(List.of(7), detector.reported());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aServerThatFailsEveryFrameIsNamedAtOnceOnlyIfItIsDown(boolean down) {
    assertEquals(down ? 0 : silent, (double) timeToNameAFailingServer(down), 200.0);
  }

  private long timeToNameAFailingServer(boolean down) {
    list(1);
    for (; detector.reported().isEmpty(); now += 50) {
      for (PeerLink<String> link : detector.toProbe(now)) {
        detector.sent(link, now);
        if (link.authority == 7) {
          detector.failed(link, now, down);
        } else {
          detector.answered(link, now, List.of());
        }
      }
      detector.judge(false, now);
    }
    return now;
  }

  @Test
  void nobodyIsBehindWhenTooFewAnswer() {
    list(1);
    probe(10_000, false, link -> link.authority <= 3);
    assertEquals(List.of(), detector.reported());
  }

  /**
   * Their frames time out meanwhile, and three of the links come back two seconds after the rest.
   */
  @ParameterizedTest
  @CsvSource({"7500", "9000", "600000"})
  void anOutageThatAllShareIsHeldAgainstNobody(int outage) {
    list(1);
    probeOrFail(1_000, _ -> true);
    probeOrFail(100, link -> link.authority != 7);
    probeOrFail(outage, link -> link.authority == 1);
    probeOrFail(2_000, link -> link.authority <= 4);
    assertEquals(List.of(), detector.reported());
    probeOrFail(5_000, link -> link.authority != 7);
    assertEquals(List.of(7), detector.reported());
  }

  @Test
  void outagesDoNotForgiveOneThatNeverAnswers() {
    list(1);
    for (int outages = 0; outages < 4; outages++) {
      probeOrFail(1_000, link -> link.authority != 7);
      probeOrFail(3_000, link -> link.authority == 1);
    }
    probeOrFail(200, link -> link.authority != 7);
    assertEquals(List.of(7), detector.reported());
  }

  @Test
  void aServerThatIsSlowItselfBlamesNobody() {
    list(1);
    probe(10_000, false, link -> link.authority != 1 && link.authority != 7);
    assertEquals(List.of(), detector.reported());
  }

  @Test
  void itKeepsToItsCellUntilThatIsLate() {
    list(8);
    detector.standAt(1, 4);
    assertEquals(Set.of("7/2", "7/3"), chosen(7));
    probe(2_000, false, link -> !link.server.matches("7/[0-6]"));
    assertEquals(Set.of("7/7"), chosen(7));
    assertEquals(List.of(), detector.reported());
  }

  @Test
  void aBadMaskIsRememberedForAMinute() {
    list(1);
    detector.gaveBadMask(3, 0);
    probe(59_000, false, _ -> true);
    assertEquals(List.of(3), detector.reported());
    probe(2_000, false, _ -> true);
    assertEquals(List.of(), detector.reported());
  }

  /** Authority 7 fails every frame for ten seconds. */
  @Test
  void itsProbesAndLinksDoNotGrowWithTheServers() {
    List<String> few = new DetectorTest().probedAmong(64);
    List<String> many = new DetectorTest().probedAmong(512);
    assertEquals(few.size(), many.size());
    assertEquals(Set.copyOf(few).size(), Set.copyOf(many).size());
  }

  @Test
  void aServerThatTooFewAnswerNamesItselfUntilTheyDo() {
    list(1);
    probe(silent - 100, true, link -> link.authority <= 3);
    assertEquals(List.of(), detector.reportedTo(1));
    probeOrFail(200, link -> link.authority <= 3);
    assertEquals(List.of(1), detector.reportedTo(1));
    probeOrFail(550, link -> link.authority <= 4);
    assertFalse(detector.isCutOff());
  }

  private List<String> probedAmong(int servers) {
    list(servers);
    detector.standAt(5, servers);
    List<String> probed = new ArrayList<>();
    probeOrFail(10_000, link -> probed.add(link.server) && link.authority != 7);
    assertEquals(List.of(7), detector.reported());
    return probed;
  }

  private void list(int servers) {
    for (int j = 1; j <= 7; j++) {
      String prefix = j + "/";
      detector.setServers(
          j, IntStream.range(0, j == 1 ? 1 : servers).mapToObj(i -> prefix + i).toList());
    }
  }

  private void probe(int time, boolean hasLine, Predicate<PeerLink<String>> answers) {
    for (long end = now + time; now < end; now += 50) {
      for (PeerLink<String> link : detector.toProbe(now)) {
        detector.sent(link, now);
        if (answers.test(link)) {
          detector.answered(link, now, List.of());
        }
      }
      detector.judge(hasLine, now);
    }
  }

  private void probeOrFail(int time, Predicate<PeerLink<String>> answers) {
    probe(
        time,
        false,
        link -> {
          if (!answers.test(link)) {
            detector.failed(link, now, false);
          }
          return answers.test(link);
        });
  }

  private Set<String> chosen(int authority) {
    return IntStream.range(0, 100)
        .mapToObj(_ -> requireNonNull(detector.choose(authority)).server)
        .collect(Collectors.toSet());
  }
}
