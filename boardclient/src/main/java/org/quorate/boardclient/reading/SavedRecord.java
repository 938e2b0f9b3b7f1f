package org.quorate.boardclient.reading;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Optional;
import org.quorate.tlog.EntryBundle;

/**
 * A replica's record under the last certified head that it saved. A replica that restarted without
 * a quorum shows no current head, and may yet hold the only copy of the latest ballots.
 */
public record SavedRecord(RecordSource replica) implements RecordSource {
  /** The path of that head. */
  public static final String CHECKPOINT = "saved-checkpoint";

  /** A header of a worker's answer to that: the size of the log that it has committed. */
  public static final String COMMITTED = "committed";

  /** Followed by {@code from/to}: as many of those entries as it has committed, head or no head. */
  public static final String ENTRIES = "saved-entries/";

  /**
   * What a worker has for each read when every worker is waited for. It is enough for a head, a
   * tile of hashes or any one entry on a thin link.
   */
  public static final Duration EACH_READ = Duration.ofSeconds(30);

  /** The same replicas, each under its saved head. */
  public static PublicRecord of(PublicRecord replicas) {
    return new PublicRecord(
        () -> replicas.sources().stream().<RecordSource>map(SavedRecord::new).toList());
  }

  @Override
  public InputStream open(String path, long offset) throws IOException {
    return replica.open(path, offset);
  }

  @Override
  public byte[] read(String path, int maxBytes) throws IOException {
    return replica.read(path.equals("checkpoint") ? CHECKPOINT : path, maxBytes);
  }

  @Override
  public Optional<byte[]> readEntries(long from, long to) throws IOException {
    // Fewer are no lie: the replica is behind.
    return Optional.of(replica.read(ENTRIES + from + "/" + to, EntryBundle.MAX_BYTES))
        .filter(bytes -> EntryBundle.decodeAsFarAsPossible(bytes).size() >= to - from);
  }

  @Override
  public RecordSource within(Duration time) {
    return new SavedRecord(replica.within(time));
  }

  @Override
  public RecordSource forTurn(Duration time) {
    return new SavedRecord(replica.forTurn(time));
  }

  @Override
  public boolean servesEntries() {
    return replica.servesEntries();
  }

  @Override
  public long bytesReceived() {
    return replica.bytesReceived();
  }

  @Override
  public Object owner() {
    return replica.owner();
  }

  @Override
  public boolean stores(long bundle) {
    return replica.stores(bundle);
  }

  @Override
  public String toString() {
    return replica.toString();
  }
}
