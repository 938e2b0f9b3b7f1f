package org.quorate.authority.closing;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.quorate.authority.counting.CounterFiles;
import org.quorate.authority.identity.Authority;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.PendingFile;
import org.quorate.election.CounterFileNames;
import org.quorate.election.OperatorHold;
import org.quorate.election.SmallFile;
import org.quorate.election.StanceFile;
import org.quorate.protocol.entries.ExtensionSignatures;
import org.quorate.protocol.entries.Stance;
import org.quorate.protocol.entries.Stances;

/**
 * What every operator has said of her later deadlines, in signed form. Counters store these for
 * each other, so one whose hold is lost or old learns what its operator last wanted. Thread-safe.
 */
final class StanceStore {
  private static final int VERSION = 1;

  /** No hold is known to be newer than the stances. */
  private static final long UNKNOWN = Long.MAX_VALUE;

  private final Authority self;
  private final CounterFiles files;
  private final Path file;
  private final ExtensionSignatures signatures;
  private final Stances held = new Stances();

  /** The number of the last hold that the stances were made to follow. */
  private long followed = UNKNOWN;

  /**
   * Times of which the election folder had news at the start. A hold of an earlier run may not have
   * seen it.
   */
  private final Set<Instant> news = new HashSet<>();

  private byte[] saved = {};

  StanceStore(Authority self, CounterFiles files, ExtensionSignatures signatures) {
    this.self = self;
    this.files = files;
    this.signatures = signatures;
    file = files.folder().resolve(CounterFileNames.of("stances", self.manifest()));
    try {
      byte[] bytes = SmallFile.read(file, StanceFile.MAX_BYTES);
      followed = ByteReader.whole(bytes, this::readSaved);
      saved = bytes;
    } catch (IOException | IllegalArgumentException absentOrDamaged) {
      // The other counters have copies.
    }
    List<Stance> stored = all();
    held.addAll(new StanceFile(self.manifest(), self.election().dir(), self.number()).read());
    all().stream().filter(one -> !stored.contains(one)).forEach(one -> news.add(one.deadline()));
  }

  private long readSaved(ByteReader in) {
    in.version(VERSION);
    long number = in.u64();
    held.addAll(Stances.decode(self.manifest(), in.countedBytes(StanceFile.MAX_BYTES)));
    return number;
  }

  List<Stance> all() {
    return held.all();
  }

  boolean hasWaived(Instant deadline) {
    return held.isWaived(self.number(), deadline);
  }

  /** The deadlines that this authority's latest stances stand by. */
  Stream<Instant> standing() {
    return all().stream()
        .filter(one -> one.authority() == self.number() && !one.waives())
        .map(Stance::deadline);
  }

  /** Another authority's is kept only beside its signature, which bounds their number. */
  synchronized void keep(List<Stance> more) {
    held.addAll(more);
    held.removeIf(
        one ->
            one.authority() != self.number() && !signatures.holds(one.authority(), one.deadline()));
    save();
  }

  /**
   * Signs what a hold says of these deadlines. Only a hold that is seen to be new waives one that a
   * stance stands by: any other may be from a backup, or from before the authority ran elsewhere.
   */
  synchronized void follow(OperatorHold hold, List<Instant> signed) {
    if (hold.isSet()) {
      for (Instant deadline : Stream.concat(signed.stream(), standing()).toList()) {
        boolean waives = !deadline.equals(hold.until());
        boolean mayWaive =
            (hold.number() > followed && !news.contains(deadline))
                || held.of(self.number(), deadline).isEmpty();
        if (waives != hasWaived(deadline) && (mayWaive || !waives)) {
          var _ =
              held.follow(
                  self.manifest(), self.number(), self.secrets(), deadline, waives, Instant.EPOCH);
        }
      }
    }
    followed = hold.number();
    news.clear();
    save();
  }

  /** A failed write stops the node. */
  private void save() {
    byte[] bytes =
        new ByteWriter().u8(VERSION).u64(followed).countedBytes(Stances.encode(all())).bytes();
    if (!all().isEmpty() && !Arrays.equals(bytes, saved)) {
      files.orHalt(() -> PendingFile.replace(file, bytes));
      saved = bytes;
    }
  }
}
