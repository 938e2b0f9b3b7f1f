package org.quorate.boardclient.lights;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.ListenOptions;
import org.quorate.net.Listener;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Unreachable;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Notice;
import org.quorate.protocol.lights.Light;
import org.quorate.protocol.lights.LightFile;

@Tag("simulator")
final class LightGathererTest implements Network {
  private static final List<Integer> ALL = List.of(1, 2, 3, 4, 5, 6, 7);

  private record Asked(Endpoint to, String path, CompletableFuture<Response> reply) {}

  private final Rehearsal election = Rehearsal.create(Rehearsal.standard(2), new Random(1));
  private final Manifest manifest = election.manifest();
  private final Directory directory = Directory.of(this, manifest);
  private final List<Asked> open = new ArrayList<>();
  private final Map<String, byte[]> site = new HashMap<>();
  private long now;
  private final LightGatherer gatherer = new LightGatherer(manifest, directory, () -> now);
  private int requests;

  @Test
  void aNewLightIsInTheFileAtTheNextTickAndTheNextRequestWaitsForTheOneAfter() {
    tick();
    answer(j -> shown(j, 1, j));
    tick();
    assertEquals(ALL, authorities());
    assertEquals(List.of(Light.AFTER + 50), open.stream().map(Asked::path).distinct().toList());
    assertEquals(Map.of(), gatherer.changedFiles());
  }

  @Test
  void onlyAServersOwnSignedLightGetsIn() {
    tick();
    answer(
        j ->
            switch (j) {
              case 1 -> shown(1, 1, 2);
              case 2 -> shown(5, 1, 5);
              case 3 -> shown(3, 2, 3);
              case 4 -> Response.ok(new byte[100]);
              default -> shown(j, 1, j);
            });
    tick();
    assertEquals(List.of(5, 6, 7), authorities());
  }

  @Test
  void aServerThatRefusesIsLeftOutAtOnceAndOneThatHangsSoonAfter() {
    tick();
    answer(j -> shown(j, 1, j));
    tick();
    open.removeFirst().reply.completeExceptionally(new Unreachable("refused", true));
    open.removeFirst();
    tick();
    assertEquals(ALL.subList(1, 7), authorities());
    while (now < 1_700) {
      answer(j -> shown(j, 1, j));
      tick();
    }
    assertEquals(List.of(1, 3, 4, 5, 6, 7), authorities());
  }

  @Test
  void serversThatAnswerAtOnceWithNothingNewAreNotAskedWithoutRest() {
    Response[] same =
        IntStream.rangeClosed(1, 7).mapToObj(j -> shown(j, 1, j)).toArray(Response[]::new);
    while (now < 10_000) {
      tick();
      answer(j -> j < 4 ? same[j - 1] : Response.text(404, "no such route"));
    }
    assertEquals(List.of(), authorities());
    assertTrue(requests <= 7 * 52, requests + " requests");
  }

  @Test
  void itFollowsNoticesAndGivesThemToTheSite() {
    List<Notice.Change> added = List.of(new Notice.AddServer("added.example:443"));
    directory.adopt(book -> book.with(Notice.sign(manifest, 2, added, election.secrets(2))));
    tick();
    open.stream()
        .filter(asked -> asked.to.address().equals("added.example:443"))
        .forEach(asked -> asked.reply.complete(shown(2, 2, 2)));
    tick();
    assertEquals(List.of(2), file().signed().stream().map(Light::server).toList());
    assertEquals(directory.book().tag(), file().notices());
    assertArrayEquals(directory.book().encode(), site.get(Directory.FILE));
  }

  private void tick() {
    now += LightGatherer.TICK.toMillis();
    site.putAll(gatherer.changedFiles());
  }

  private void answer(IntFunction<Response> byAuthority) {
    for (Asked asked : List.copyOf(open)) {
      open.remove(asked);
      int authority =
          ALL.stream()
              .filter(j -> directory.book().servers(j).contains(asked.to))
              .findFirst()
              .orElseThrow();
      asked.reply.complete(byAuthority.apply(authority));
    }
  }

  private Response shown(int authority, int server, int signer) {
    Light light = new Light(authority, server, now, 0, 0, 0, List.of(), 0, false, true);
    return Response.ok(light.signed(manifest, election.secrets(signer)).encode());
  }

  private LightFile file() {
    return LightFile.decode(manifest, Objects.requireNonNull(site.get("lights")));
  }

  private List<Integer> authorities() {
    return file().lights().stream().map(Light::authority).toList();
  }

  @Override
  public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
    requests++;
    open.add(new Asked(to, request.path(), new CompletableFuture<>()));
    return open.getLast().reply;
  }

  @Override
  public Listener listen(ListenOptions options, Handler handler) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Cancel after(Duration delay, Runnable task) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
