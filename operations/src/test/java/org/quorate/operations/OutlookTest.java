package org.quorate.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.boardclient.health.AuthorityStatus;
import org.quorate.boardclient.health.LineStatus;
import org.quorate.boardclient.health.ReplicaStatus;
import org.quorate.boardclient.reading.Certified;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Health;
import org.quorate.net.NodeFault;
import org.quorate.net.Response;
import org.quorate.operations.LineForecast.Ending;
import org.quorate.operations.Outlook.Service;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;

/** The margin and the line, for 7 authorities and 10 replicas. */
class OutlookTest {
  private static LocalElection local;
  private static Manifest manifest;
  private static Definition definition;

  private final ScriptedNetwork nodes = new ScriptedNetwork();
  private LineStatus line = LineStatus.NONE;
  private Duration left = Duration.ofMinutes(30);

  @BeforeAll
  static void create(@TempDir Path dir) throws IOException {
    local = LocalElection.offline(7, 10).members(20).grace(Duration.ofMinutes(5)).create(dir);
    manifest = local.folder().manifest();
    definition = manifest.definition();
  }

  /** The first so many of each kind are up. */
  private ClusterStatus ask(int authorities, int replicas) {
    boolean orders = replicas >= 7;
    nodes.replies.clear();
    nodes.probes = path -> Certified.probe(local, path, Math.min(7, replicas));
    for (int j = 1; j <= authorities; j++) {
      Health health = orders ? Health.READY : Health.of(NodeFault.Kind.NO_BOARD, "");
      nodes.replies.put(
          definition.authority(j).counter(),
          Response.json(new AuthorityStatus(manifest.idHex(), j, health, 1, 0, false, false)));
    }
    for (int r = 1; r <= replicas; r++) {
      Health health = orders ? Health.READY : Health.cutOff("no quorum");
      nodes.replies.put(
          definition.replica(r).workers().getFirst().address(),
          Response.json(
              new ReplicaStatus(
                  manifest.idHex(),
                  r,
                  1,
                  health,
                  true,
                  2,
                  1,
                  false,
                  9,
                  2,
                  List.of(),
                  0,
                  definition.closes(),
                  20)));
    }
    nodes.script =
        request ->
            Optional.of(Response.json(line))
                .filter(_ -> authorities > 0 && request.path().equals(LineStatus.PATH));
    return new StatusProbe(manifest, nodes).ask(now());
  }

  private Instant now() {
    return definition.closes().minus(left);
  }

  private void assertSays(String words, ClusterStatus status) {
    String table = StatusTable.of(definition, status, now());
    assertTrue(table.contains(words), table);
  }

  /** B2640. */
  @Test
  void theLastMarginNeedsActionThoughVotingGoesOn() {
    ClusterStatus one = ask(5, 8);
    assertFalse(one.outlook().needsAction());
    assertSays("Authorities: 5 working, 4 needed. 1 more can fail. Ring ", one);
    assertSays(definition.authority(6).name() + ", " + definition.authority(7).name() + ".", one);
    assertTrue(StatusMetrics.of(one).contains("\nquorate_election_last_margin 0"));

    for (ClusterStatus none : List.of(ask(4, 10), ask(7, 7))) {
      assertEquals(List.of(), none.problems());
      assertEquals(Service.VOTING, none.outlook().service());
      assertTrue(none.outlook().needsAction());
      assertSays("one more failure stops the election", none);
      assertTrue(StatusMetrics.of(none).contains("\nquorate_election_last_margin 1"));
    }
  }

  @Test
  void votingIsStoppedExactlyWhenStatusHasAProblemAndOnlyTheFailedAreRung() {
    for (int authorities = 1; authorities <= 7; authorities++) {
      for (int replicas = 1; replicas <= 10; replicas++) {
        ClusterStatus status = ask(authorities, replicas);
        Outlook outlook = status.outlook();
        assertEquals(
            status.problems().isEmpty() ? Service.VOTING : Service.STOPPED, outlook.service());
        assertEquals(authorities - 4, outlook.authorities().spare());
        assertEquals(
            IntStream.rangeClosed(replicas + 1, 10).boxed().toList(), outlook.replicas().failed());
      }
    }
    assertEquals(Service.UNSEEN, ask(0, 0).outlook().service());
  }

  @Test
  void anAuthorityThatTheOthersFindSilentIsNoMarginHoweverWellItFeels() {
    line = new LineStatus(0, 0, 0, "", false, List.of(2), List.of());
    assertEquals(List.of(2), ask(7, 10).outlook().authorities().failed());
  }

  private LineForecast forecast(Duration wait, int growth) {
    line =
        new LineStatus(900, wait.toMillis(), wait.toMillis(), "cpu", false, List.of(), List.of())
            .with(new LineStatus.Load(99, 200, growth));
    return ask(7, 10).outlook().line();
  }

  @Test
  void aGrowingLineTakesLongerToClearThanItsWait() {
    Duration grace = definition.grace();
    Duration wait = left.plus(grace).dividedBy(2);
    left = wait.plusSeconds(1);
    LineForecast steady = forecast(wait, 0);
    assertEquals(Ending.BEFORE_DEADLINE, steady.ending());
    assertFalse(steady.wouldOutlast(now(), definition.closes(), grace));

    // In a crowd of four times capacity, the wait grows by 3/4 s in a second.
    LineForecast growing = forecast(wait, 750);
    assertEquals(4 * wait.toMillis(), growing.clearsInMs());
    assertEquals(Ending.AFTER_GRACE, growing.ending());
    assertSays("will not be gone before the grace period ends", ask(7, 10));
    assertEquals(1, ask(7, 10).problems().size());

    assertSays("If members keep coming this fast", askWith(Duration.ofSeconds(10), 750));
    left = Duration.ofSeconds(1);
    assertEquals(Ending.IN_GRACE, forecast(grace, 0).ending());
  }

  private ClusterStatus askWith(Duration wait, int growth) {
    var _ = forecast(wait, growth);
    return ask(7, 10);
  }
}
