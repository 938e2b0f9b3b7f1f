package org.quorate.organiser.operators;

import static org.quorate.protocol.line.CastingLimits.LONGEST_CONNECTION_GAP;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.quorate.base.Futures;
import org.quorate.base.Json;
import org.quorate.client.addresses.Directory;
import org.quorate.client.health.UnfinishedStatus;
import org.quorate.client.member.Peer;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.protocol.definition.Manifest;

/**
 * Delays the officer's order until the members who had pressed Cast are through. The servers' word
 * only moves the order within the officer's limit, so it needs no proof.
 */
public final class WaitForMembers {
  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final long SAYS_EVERY = 5_000;

  /** Asks every server once, after a pause, and gives the answers that came. */
  interface Servers {
    Map<Peer, UnfinishedStatus> ask() throws IOException, InterruptedException;
  }

  /** A server's latest answer. Its first member began to wait no earlier than {@code since}. */
  private record Word(int members, long since, long heardAt) {}

  private final Servers servers;
  private final int threshold;
  private final LongSupplier millis;
  private final Consumer<String> say;
  private final Map<Peer, Word> waiting = new HashMap<>();
  private final Set<Integer> heard = new HashSet<>();

  WaitForMembers(Servers servers, int threshold, LongSupplier millis, Consumer<String> say) {
    this.servers = servers;
    this.threshold = threshold;
    this.millis = millis;
    this.say = say;
  }

  /** It gives {@code say} each line for the officer. */
  public static WaitForMembers of(Manifest manifest, Network network, Consumer<String> say) {
    Directory directory = Directory.of(network, manifest);
    return new WaitForMembers(
        () -> {
          Thread.sleep(PAUSE);
          return askAll(directory, manifest.parameters().authorities());
        },
        manifest.parameters().threshold(),
        () -> System.nanoTime() / 1_000_000,
        say);
  }

  /**
   * Waits twice: for those who are at a server now, and then for those who are at one when they are
   * through. The second time covers whoever was on her way to a server, or moved to another.
   */
  public void await(Duration limit) throws IOException, InterruptedException {
    long start = millis.getAsLong();
    long before = start;
    long saidAt = start - SAYS_EVERY;
    for (int waitsLeft = 2; waitsLeft > 0; ) {
      listen();
      long now = millis.getAsLong();
      SortedMap<Integer, Long> busy = authoritiesWithMembersFrom(before);
      long left = start + limit.toMillis() - now;
      // A full server turns the officer away as it does a member, so she tries for a while.
      boolean knows = heard.size() >= threshold || now - start >= LONGEST_CONNECTION_GAP;
      if (busy.isEmpty() && (knows || left <= 0)) {
        waitsLeft--;
        before = now;
      } else if (left <= 0) {
        say.accept("The time is up, so those who still wait will be refused. " + inWords(busy));
        return;
      } else if (!busy.isEmpty() && now - saidAt >= SAYS_EVERY) {
        saidAt = now;
        say.accept(
            "Waiting up to %d s more for members who have pressed Cast (--now does not). %s"
                .formatted(Math.ceilDiv(left, 1000), inWords(busy)));
      }
    }
    if (heard.size() < threshold) {
      say.accept("Too few authorities answer to tell whether members are waiting.");
    }
  }

  /** A silent server's last word stands until its members have had time to go elsewhere. */
  private void listen() throws IOException, InterruptedException {
    long askedAt = millis.getAsLong();
    Map<Peer, UnfinishedStatus> answers = servers.ask();
    long now = millis.getAsLong();
    waiting.values().removeIf(word -> now - word.heardAt > LONGEST_CONNECTION_GAP);
    answers.forEach(
        (server, status) -> {
          heard.add(server.number());
          waiting.remove(server);
          if (status.longestWaitMs() > 0) {
            waiting.put(server, new Word(status.members(), askedAt - status.longestWaitMs(), now));
          }
        });
  }

  /** For each, the members at those of its servers that have one from before this time. */
  private SortedMap<Integer, Long> authoritiesWithMembersFrom(long before) {
    SortedMap<Integer, Long> members = new TreeMap<>();
    waiting.forEach(
        (server, word) -> {
          if (word.since < before) {
            members.merge(server.number(), (long) word.members, Long::sum);
          }
        });
    return members;
  }

  private static String inWords(SortedMap<Integer, Long> members) {
    return members.entrySet().stream()
        .map(
            at ->
                "authority "
                    + at.getKey()
                    + (at.getValue() == 0 ? " expects some to try again" : " has " + at.getValue()))
        .collect(Collectors.joining(", ", "By their own word, ", "."));
  }

  private static Map<Peer, UnfinishedStatus> askAll(Directory directory, int authorities)
      throws InterruptedIOException {
    Map<Peer, CompletableFuture<UnfinishedStatus>> asked = new HashMap<>();
    for (int j = 1; j <= authorities; j++) {
      var servers = directory.book().servers(j);
      for (int i = 0; i < servers.size(); i++) {
        asked.put(
            Peer.server(j, i),
            directory
                .send(servers.get(i), Request.get(UnfinishedStatus.PATH), TIMEOUT)
                .thenApply(reply -> Json.read(reply.body(), UnfinishedStatus.class)));
      }
    }
    Futures.awaitAll(asked.values(), TIMEOUT);
    Map<Peer, UnfinishedStatus> answers = new HashMap<>();
    asked.forEach(
        (server, reply) -> Futures.answer(reply).ifPresent(status -> answers.put(server, status)));
    return answers;
  }
}
