package org.quorate.authority;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.authority.Fixture.eventually;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.Json;
import org.quorate.boardclient.health.AuthorityStatus;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.net.Handler;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.encoding.Entry;
import org.quorate.protocol.tally.GroupCount;

/**
 * Counters in an election with so many sections that each opens in two parts, and a shard's sums
 * are longer than a usual answer.
 */
class SectionsCounterTest {
  private static final int SECTIONS = 90;
  private static final int WEIGHT = 3;

  /** Each section has two members. The last has one ballot, and so joins the first. */
  private static final int BALLOTS = 2 * SECTIONS - 1;

  private static Fixture fixture;
  private static List<byte[]> ballots;

  @TempDir Path folder;
  private final MemoryNetwork network = new MemoryNetwork();
  private final TestClock clock = new TestClock(Fixture.OPENS);
  private final List<AuthorityNode> nodes = new ArrayList<>();
  private final MockBoard board =
      new MockBoard(fixture.election).append(ballots).append(fixture.officersClose());

  @BeforeAll
  static void castBallots(@TempDir Path shared) throws IOException {
    Sections sections =
        new Sections(
            2,
            List.of(Fixture.QUESTIONS),
            IntStream.range(0, SECTIONS)
                .mapToObj(s -> new Sections.Section("Society " + s, List.of(0)))
                .toList(),
            IntStream.range(0, SECTIONS)
                .mapToObj(s -> new Sections.Band(s, WEIGHT, 2, 0, false))
                .toList(),
            0);
    fixture =
        new Fixture(shared, election -> election.version(3).sections(sections).answersPerLane(1));
    ballots = fixture.ballots(0, BALLOTS);
  }

  @AfterEach
  void stopAll() {
    nodes.forEach(AuthorityNode::close);
    network.close();
  }

  @Test
  void countersAndAShardMergeAlikeAndOpenEveryPart() throws IOException {
    serve(board);
    nodes.add(
        AuthorityNode.start(
            config(1, "shard").withPart(new AuthorityPart.Shard("shard:1")), network));
    AtomicInteger counted = new AtomicInteger();
    Handler shard = network.handlers.get("shard:1");
    network.handlers.put(
        "shard:1",
        request ->
            shard
                .handle(request)
                .thenCompose(reply -> MemoryNetwork.taken(request, reply))
                .whenComplete((reply, _) -> counted.set(reply.status())));
    nodes.add(AuthorityNode.start(config(1, "1").withShards(List.of("shard:1")), network));
    for (int j = 2; j <= 4; j++) {
      nodes.add(AuthorityNode.start(config(j, "" + j), network));
    }
    eventually("a result", () -> get(1, "/result").text().contains("final"));

    Outcome result = Json.read(get(1, "/result").body(), Outcome.class);
    assertEquals(200, counted.get());
    assertEquals(List.of(), result.excluded());
    assertEquals(Fixture.yesOfFirst(BALLOTS).stream().map(n -> WEIGHT * n).toList(), result.yes());
    assertEquals(SECTIONS - 1, result.groups().size());
    GroupCount first = result.groups().getFirst();
    assertEquals(List.of(0, SECTIONS - 1), first.sections());
    assertEquals(3 * WEIGHT, first.turnout().weight());

    // From its checkpoint alone.
    nodes.remove(1).close();
    serve(_ -> Response.text(503, "down").now());
    nodes.add(AuthorityNode.start(config(1, "1"), network));
    assertEquals(result.groups(), Json.read(get(1, "/result").body(), Outcome.class).groups());
  }

  @Test
  void aCounterThatStopsBetweenItsPartsPostsOnlyTheRest() throws IOException {
    AtomicBoolean takesSecondPart = new AtomicBoolean();
    serve(
        request ->
            request.path().equals("/openings")
                    && Entry.part(request.body()) == 1
                    && !takesSecondPart.get()
                ? Response.text(503, "not now").now()
                : board.handle(request));
    nodes.add(AuthorityNode.start(config(1, "1"), network));
    eventually("the first part", () -> status().size() == BALLOTS + 3);
    assertFalse(status().opened());
    nodes.removeFirst().close();

    board.postedOpenings.clear();
    takesSecondPart.set(true);
    nodes.add(AuthorityNode.start(config(1, "1"), network));
    eventually("both parts", () -> status().opened());
    assertTrue(board.postedOpenings.stream().allMatch(entry -> Entry.part(entry) == 1));
  }

  private void serve(Handler handler) {
    fixture
        .definition
        .replicas()
        .forEach(r -> network.handlers.put(r.workers().getFirst().address(), handler));
  }

  private AuthorityNode.Config config(int authority, String name) {
    return fixture.config(authority, folder.resolve(name), clock);
  }

  private Response get(int authority, String path) {
    String address = fixture.definition.authority(authority).counter();
    return network.handlers.get(address).handle(Request.get(path)).join();
  }

  private AuthorityStatus status() {
    return Json.read(get(1, "/status").body(), AuthorityStatus.class);
  }
}
