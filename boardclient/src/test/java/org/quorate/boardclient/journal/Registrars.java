package org.quorate.boardclient.journal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.MemoryJournals;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.ListenOptions;
import org.quorate.net.Listener;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.journal.Contents;
import org.quorate.protocol.journal.JournalKey;
import org.quorate.protocol.roll.MemberKey;

/** An election of 4 of 7 authorities, and copies of its registrar's file in memory. */
final class Registrars {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** It has no sockets. */
  static final Network NOWHERE =
      new Network() {
        @Override
        public Listener listen(ListenOptions options, Handler handler) {
          throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
          throw new UnsupportedOperationException();
        }

        @Override
        public Cancel after(Duration delay, Runnable task) {
          var timer =
              CompletableFuture.runAsync(
                  task, CompletableFuture.delayedExecutor(delay.toMillis(), TimeUnit.MILLISECONDS));
          return () -> timer.cancel(false);
        }

        @Override
        public void close() {}
      };

  static final class File implements JournalCache {
    final List<Stored> stored = new ArrayList<>();

    File copy() {
      File copy = new File();
      copy.stored.addAll(stored);
      return copy;
    }

    List<String> lines() {
      return stored.stream()
          .map(one -> new String(one.contents().lines(), UTF_8))
          .filter(line -> !line.isEmpty())
          .toList();
    }

    @Override
    public long size() {
      return stored.size();
    }

    @Override
    public byte[] transaction(long number) {
      return stored.get((int) number - 1).transaction();
    }

    @Override
    public void add(List<Stored> next) {
      stored.addAll(next);
    }
  }

  final LocalElection election;
  final Manifest manifest;
  final JournalKey key;

  Registrars(Path folder) throws IOException {
    election = LocalElection.offline(7, 4).members(20).threshold(4).spares(20).create(folder);
    manifest = election.folder().manifest();
    key = keyOf(manifest.definition().registrarIndex(1), new byte[32]);
  }

  JournalKey keyOf(int index, byte[] secret) {
    var own = List.of(election.credentials().credential(index));
    return new JournalKey(manifest, MemberKey.derive(manifest, own).getFirst(), secret);
  }

  MemoryJournals authorities() {
    return new MemoryJournals(manifest, election.folder());
  }

  JournalWriter writer(
      MemoryJournals authorities, File file, InstantSource clock, RandomGenerator random) {
    return new JournalWriter(key, authorities.around(NOWHERE), file, clock, random, PATIENCE);
  }

  static Contents line(String text) {
    return new Contents(List.of(), List.of(), text.getBytes(UTF_8));
  }
}
