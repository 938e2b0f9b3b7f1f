package org.quorate.boardclient.reading;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.Tile;

class NearOwnerTest {
  private static final byte[] ENTRY = {1};

  private final List<RecordSource> replicas =
      Stream.<RecordSource>generate(() -> FakeReplica.honest(1)).limit(10).toList();
  private final RecordSource own = replicas.get(3);
  private long nanos;
  private final NearOwner near = new NearOwner(own.owner(), () -> nanos);

  private void download(PublicRecord.Question<Boolean> has) throws IOException {
    try (PublicRecord record = new PublicRecord(() -> replicas, near)) {
      Entries bundle =
          record.askForEntries(
              0,
              Tile.WIDTH,
              (_, _) ->
                  source -> {
                    if (!has.ask(source)) {
                      throw new IOException("it lacks the bundle");
                    }
                    return new Entries(
                        0,
                        Collections.nCopies(Tile.WIDTH, ENTRY),
                        Collections.nCopies(Tile.WIDTH, Merkle.leaf(ENTRY)));
                  });
      assertEquals(Tile.WIDTH, bundle.entries().size());
    }
  }

  @Test
  void aBundleComesFromOthersIfItsOwnReplicaLacksIt() throws IOException {
    download(source -> !source.equals(own));
  }

  @Test
  void itsOwnReplicaIsFirstAmongThoseThatStoreABundle() {
    try (PublicRecord record = new PublicRecord(() -> replicas, near)) {
      for (long bundle = 0; bundle < 20; bundle++) {
        assertSame(own, record.inTurnFor(bundle, near.first()).getFirst().source);
      }
    }
  }

  @Test
  void afterSlowDownloadsItIsOneAmongOthersForASecond() {
    nanos += Duration.ofSeconds(2).toNanos();
    for (int together = 0; together < 8; together++) {
      near.ended(0);
    }
    assertNull(near.first());
    nanos += Duration.ofSeconds(1).toNanos();
    near.ended(nanos);
    assertSame(own.owner(), near.first());
  }
}
