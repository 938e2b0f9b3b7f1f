package org.quorate.election;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Require;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.entries.CloseHold;

/**
 * The five files in which releases 0.4.0 and 0.5.0 kept a hold. A counter reads them once, to make
 * its {@link HoldFile}, and chooses among them as 0.5.0 did.
 */
public record DatedHolds(
    Manifest manifest, int authority, Path election, Path data, @Nullable Path besideKeys) {
  private static final int MAX_BYTES = 256;

  /** A copy of the counter's, and the file that dates its arrival there. */
  private record Kept(Path hold, Path arrival) {}

  /** Throws if the data folder's or the election folder's is damaged: it may be the latest. */
  public OperatorHold latest() throws IOException {
    Optional<CloseHold> latest = Optional.empty();
    Instant came = Instant.MIN;
    for (Kept kept : kept()) {
      Optional<CloseHold> hold = kept.hold.equals(in(data)) ? read(kept.hold) : ifWhole(kept.hold);
      if (hold.isPresent() && isAfter(hold.get(), latest.map(CloseHold::givenAt))) {
        latest = hold;
        Instant given = hold.get().givenAt();
        came =
            ifWhole(kept.arrival)
                .filter(one -> one.until().equals(hold.get().until()))
                .map(CloseHold::givenAt)
                .filter(given::isAfter)
                .orElse(given);
      }
    }
    try {
      Optional<CloseHold> written = read(in(election));
      if (written.isPresent() && written.get().givenAt().isAfter(came)) {
        latest = written;
      }
    } catch (NotSignedHere ofAnEarlierElection) {
      // The folder was copied over a rehearsal's.
    }
    return latest.map(hold -> OperatorHold.UNSET.next(hold.until())).orElse(OperatorHold.UNSET);
  }

  private static boolean isAfter(CloseHold hold, Optional<Instant> other) {
    return other.map(hold.givenAt()::isAfter).orElse(true);
  }

  /** So that none comes back if the new file is lost. The election folder may be read-only. */
  public void delete() {
    List<Path> files = new ArrayList<>(List.of(in(election)));
    kept().forEach(kept -> files.addAll(List.of(kept.hold, kept.arrival)));
    files.forEach(file -> file.toFile().delete());
  }

  private List<Kept> kept() {
    List<Kept> all = new ArrayList<>(List.of(new Kept(in(data), in(data.resolve("arrival")))));
    if (besideKeys != null) {
      all.add(
          new Kept(
              besideKeys.resolve(CounterFileNames.of("hold", manifest)),
              besideKeys.resolve(CounterFileNames.of("arrival", manifest))));
    }
    return all;
  }

  private Path in(Path folder) {
    return folder.resolve("extensions").resolve("hold-" + authority);
  }

  private Optional<CloseHold> ifWhole(Path file) {
    try {
      return read(file);
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  private Optional<CloseHold> read(Path file) throws IOException {
    if (Files.notExists(file, LinkOption.NOFOLLOW_LINKS)) {
      return Optional.empty();
    }
    byte[] bytes = SmallFile.read(file, MAX_BYTES);
    try {
      CloseHold hold = CloseHold.decode(manifest, bytes);
      Require.that(hold.authority() == authority, "it is another authority's");
      return Optional.of(hold);
    } catch (IllegalArgumentException e) {
      byte[] form =
          new CloseHold(1, CloseHold.NONE, CloseHold.NONE, new byte[Sizes.SIGNATURE]).encode();
      throw NotSignedHere.orDamaged(file, bytes, form, e);
    }
  }
}
