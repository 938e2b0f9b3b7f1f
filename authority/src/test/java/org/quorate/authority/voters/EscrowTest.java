package org.quorate.authority.voters;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.authority.Fixture.eventually;

import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.quorate.authority.Attempt;
import org.quorate.authority.voters.Cluster.Call;
import org.quorate.lab.fixture.memory.Altered;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Unreachable;
import org.quorate.protocol.ballot.FreshSlot;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.escrow.EscrowCommit;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.protocol.masking.Delivery;
import org.quorate.protocol.masking.MaskJob;
import org.quorate.protocol.masking.MaskRequest;
import org.quorate.protocol.masking.OpenRequest;
import org.quorate.protocol.masking.WrapKey;
import org.quorate.voter.casting.Visit;
import org.quorate.voter.casting.VotingClient;
import org.quorate.voter.visit.Observer;
import org.quorate.voter.visit.Verdict;

/** A member of an election of version 3, among authorities that are slow or lie. */
class EscrowTest extends ClientFixture {
  @Test
  void sheCastsWithThreeAuthoritiesPausedAndAsksNobodyElse() {
    cluster.conduct =
        (call, honest) -> call.isTo(Set.of(2, 4, 6)) ? Cluster.silent() : honest.get();
    cluster.awaitSilent(Set.of(2, 4, 6));
    assertEquals(Set.of(2, 4, 6), absent(receipt(patientlyAt(1))));
    assertEquals(1, count("opens"));
    assertEquals(3, count("standby_slots"));
    assertTrue(hers().allMatch(call -> call.isTo(Set.of(1))));
  }

  @Test
  void beforeAnyNoteNamesThemThreePausedAuthoritiesCostHerThreeHelpersAtMost() {
    cluster.conduct =
        (call, honest) -> call.isTo(Set.of(2, 4, 6)) ? Cluster.silent() : honest.get();
    assertEquals(Set.of(2, 4, 6), absent(receipt(patientlyAt(1))));
    assertEquals(1, count("opens"));
    assertTrue(hers("/mask").size() <= 3);
  }

  /** A proxy in front of a dead server takes each connection, and closes it. */
  @Test
  void authoritiesThatAreDeadBehindAProxyGoIntoEscrowAtHerFirstOpen() {
    var dropped = new Unreachable("the connection was closed", false);
    cluster.conduct =
        (call, honest) ->
            call.isTo(Set.of(2, 4, 6)) ? CompletableFuture.failedFuture(dropped) : honest.get();
    cluster.awaitSilent(Set.of(2, 4, 6));
    assertEquals(Set.of(2, 4, 6), absent(receipt(patientlyAt(1))));
    assertEquals(1, count("opens"));
  }

  /** Such an open has had its turn, and waits for as long as that authority is away. */
  @Test
  void opensThatInsistOnADeadAuthorityEndWithTheirSessions() {
    cluster.conduct = Cluster.without(Set.of(7));
    Counter admitted = cluster.metrics(1).registry().get("quorate.line.admitted").counter();
    List<CompletableFuture<Response>> opens = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      Attempt hers = attempt(0);
      byte[] open = hers.openRequest(hers.order(List.of(1, 2, 3, 7)), null);
      opens.add(cluster.handle(1, Request.post("/open", open)));
      eventually("her turn", () -> admitted.count() == opens.size());
    }

    cluster.await(Duration.ofSeconds(2));

    assertEquals(4, opens.stream().filter(open -> !open.isDone()).count());
    assertTrue(opens.subList(0, 6).stream().allMatch(open -> open.join().status() == 404));
    cluster.conduct = Cluster.without(Set.of());
    assertEquals(200, opens.getLast().join().status());
  }

  @Test
  void aNoteThatHerSealerKeptBackComesThroughAHelper() {
    cluster.conduct =
        (call, honest) ->
            call.is("/open")
                ? meddle(honest, real -> Altered.notes(real, real.notes().headMap(7)))
                : honest.get();
    assertAllFresh(receipt(patientlyAt(1)));
    assertEquals(1, count("opens"));
    assertEquals(1, hers("/mask").size());
  }

  @Test
  void aHelperCannotSpoilHerSessionWithAMaskThatSheDidNotAskFor() {
    Cluster.Conduct lying = BadNote.WRONG_MASK.from(5, cluster);
    cluster.conduct =
        (call, honest) -> {
          if (call.is("/open")) {
            return meddle(honest, real -> Altered.notes(real, real.notes().headMap(7)));
          }
          if (call.is("/mask") && hers("/mask").size() <= 3) {
            return honest.get().thenApply(real -> withWrongMaskOf(5, decode(call), real));
          }
          return call.is("/relay") ? lying.answer(call, honest) : honest.get();
        };
    assertEquals(Set.of(5), absent(receipt(patientlyAt(1))));
    assertTrue(hers("/commit").size() <= 2, hers("/commit").size() + " commits");
  }

  /** The honest three answer no order until she has found out the liars. */
  @Test
  void threeFastLiarsWithUselessNotesAndThreeSlowHonestAuthoritiesDoNotStopHer() {
    CompletableFuture<Boolean> openedAgain = new CompletableFuture<>();
    cluster.conduct =
        (call, honest) -> {
          if (call.is("/open") && hers("/open").size() > 1) {
            openedAgain.complete(true);
          }
          return !call.is("/relay")
              ? honest.get()
              : call.isTo(Set.of(5, 6, 7))
                  ? cluster.giveNotes(call, List.of(), _ -> new byte[1200])
                  : openedAgain.thenCompose(_ -> honest.get());
        };
    assertEquals(Set.of(5, 6, 7), absent(receipt(patientlyAt(1))));
    var wanted = opens(open -> open.order().wanted());
    assertEquals(List.of(Parties.ALL, List.of(1, 2, 3, 4)), wanted);
    assertTrue(hers("/open").stream().allMatch(call -> call.node() == 1));
    assertEquals(0, count("lies_caught"));
  }

  @Test
  void notesThatALyingSealerSpoiledAreHeldAgainstNobodyAtTheNext() {
    cluster.conduct =
        (call, honest) ->
            call.is("/open") && call.node() == 1
                ? meddle(
                    honest,
                    real -> {
                      SortedMap<Integer, byte[]> notes = new TreeMap<>(real.notes().headMap(5));
                      notes.tailMap(2).replaceAll((_, _) -> new byte[1200]);
                      return Altered.notes(real, notes);
                    })
                : honest.get();
    assertAllFresh(receipt(patientlyAt(1)));
    assertEquals(
        List.of(Parties.ALL, List.of(1, 5, 6, 7), Parties.ALL),
        opens(open -> open.order().wanted()));
  }

  /** What ends her first session after its commit has left her device. */
  enum Ending {
    CHANGED_ANSWERS,
    TIME_OUT,
    NO_SUCH_SESSION,
    /** She still holds the first place while she takes a second. */
    SPARE_SESSION
  }

  @ParameterizedTest
  @EnumSource
  void masksServeOneCommit(Ending ending) {
    AtomicBoolean first = new AtomicBoolean(ending != Ending.CHANGED_ANSWERS);
    cluster.conduct =
        (call, honest) -> {
          if (!call.is("/commit") || !first.getAndSet(false)) {
            return honest.get();
          }
          return switch (ending) {
            case NO_SUCH_SESSION -> Response.text(404, "expired").now();
            case TIME_OUT -> CompletableFuture.failedFuture(new Unreachable("timed out", true));
            default -> Cluster.silent();
          };
        };
    Visit visit = patientlyAt(1);
    if (ending == Ending.CHANGED_ANSWERS) {
      visit.review(new boolean[3]).join();
    }
    receipt(visit);

    List<WrapKey> keys = opens(open -> Objects.requireNonNull(open.order().key()));
    assertEquals(2, keys.size());
    assertEquals(2, distinct(keys.stream().map(WrapKey::group)));
    assertEquals(2, distinct(keys.stream().map(WrapKey::kem)));
    assertEquals(2, hers("/commit").size());
    assertEquals(14, distinct(hers("/commit").stream().flatMap(this::commitments)));
  }

  /** Her sealer answers her second open with its answer to her first. */
  @Test
  void aReplayedDeliveryDoesNotOpen() {
    AtomicReference<Delivery> first = new AtomicReference<>();
    cluster.conduct =
        (call, honest) ->
            call.is("/open") && call.node() == 1
                ? meddle(
                    honest,
                    real -> Objects.requireNonNullElse(first.compareAndExchange(null, real), real))
                : honest.get();
    Visit visit = patientlyAt(1);
    visit.review(new boolean[3]).join();
    assertInstanceOf(Verdict.Receipt.class, visit.cast(Parties.answers()).join());
    assertEquals(2, hers("/open").stream().filter(call -> call.node() == 1).count());
    assertEquals(1, hers("/commit").stream().filter(call -> call.node() == 1).count());
  }

  @ParameterizedTest
  @EnumSource
  void aMissingOrUnreadableNoteBlamesNobodyAndTheNextSealerBringsIt(Meddling how) {
    cluster.conduct =
        (call, honest) -> call.is("/open") && call.node() == 1 ? meddle(honest, how) : honest.get();
    assertAllFresh(receipt(patientlyAt(1)));
    assertEquals(1, hers("/commit").size());
    assertEquals(0, count("lies_caught"));
  }

  @ParameterizedTest
  @EnumSource
  void theTrialOrderKeepsACrudeLiarsNotesFromHer(BadNote bad) {
    cluster.conduct = bad.from(5, cluster);
    cluster.doChores();
    cluster.awaitSilent(Set.of(5));
    assertEquals(Set.of(5), absent(receipt(patientlyAt(1))));
    assertEquals(1, count("opens"));
  }

  /** The first half of the roll answers one question, and the second all three. */
  @Test
  void herBallotHasHerOwnSectionsQuestions(@TempDir Path folder) throws IOException {
    int half = Parties.MEMBERS / 2;
    Sections sections =
        new Sections(
            2,
            List.of(1, 2),
            List.of(
                new Sections.Section("Few", List.of(0)),
                new Sections.Section("All", List.of(0, 1))),
            List.of(
                new Sections.Band(0, 1, half, 0, false), new Sections.Band(1, 1, half, 0, false)),
            0);
    Parties two = new Parties(folder, Parties.OPENS, election -> election.sections(sections));
    try (Cluster nodes = new Cluster(two, capacity());
        VotingClient devices = new VotingClient(two.manifest, nodes.from(0), 1)) {
      nodes.conduct = Cluster.without(Set.of(7));
      nodes.runClock();
      var few = devices.vote(two.credential(0), new boolean[] {true});
      var all = devices.vote(two.credential(half), Parties.answers());
      assertInstanceOf(Verdict.Receipt.class, few.join());
      assertInstanceOf(Verdict.Receipt.class, all.join());
      assertThrows(
          IllegalArgumentException.class, () -> devices.vote(two.credential(1), Parties.answers()));
    }
  }

  private Response withWrongMaskOf(int liar, CastingRequest fetch, Response reply) {
    Delivery real = Delivery.decode(parameters, fetch.step(), reply.body());
    SortedMap<Integer, byte[]> notes = new TreeMap<>(real.notes());
    MaskJob job = MaskRequest.of(parameters, fetch).job(fetch);
    notes.put(liar, parties.note(liar, job, List.of(), Parties::spoiled));
    return Response.ok(Altered.notes(real, notes).encode());
  }

  private Visit patientlyAt(int sealer) {
    return arriveAt(sealer, 0, PATIENT, Observer.NONE);
  }

  private <T> List<T> opens(Function<OpenRequest, T> part) {
    return hers("/open").stream()
        .map(call -> OpenRequest.of(parameters, decode(call)))
        .map(part)
        .toList();
  }

  private Stream<byte[]> commitments(Call commit) {
    return EscrowCommit.decode(parameters.shape(0), decode(commit).body()).slots().stream()
        .map(slot -> ((FreshSlot) slot).commitment());
  }

  private static long distinct(Stream<byte[]> values) {
    return values.map(HexFormat.of()::formatHex).distinct().count();
  }
}
