package org.quorate.authority.closing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.identity.Authority;
import org.quorate.base.PendingFile;
import org.quorate.election.DatedHolds;
import org.quorate.election.HoldFile;
import org.quorate.election.OperatorHold;

/**
 * This authority's {@link OperatorHold}. Its file is beside the keys, where it outlasts the data
 * folder and the command can write it. Only a counter that cannot write there keeps it in the data
 * folder. Thread-safe.
 */
public final class OwnHold {
  private final HoldFile file;
  private final HoldFile inData;
  private final DatedHolds dated;
  private final Predicate<Instant> isWaived;

  /** What the file last held. Null until this run has found it whole. */
  private volatile @Nullable OperatorHold known;

  private volatile @Nullable String damage;

  /** {@code besideKeys} is null if the keys are not in a file. */
  public OwnHold(
      Authority self, Path data, @Nullable Path besideKeys, Predicate<Instant> isWaived) {
    this.isWaived = isWaived;
    dated = new DatedHolds(self.manifest(), self.number(), self.election().dir(), data, besideKeys);
    inData = new HoldFile(self.manifest(), data);
    file =
        Optional.ofNullable(besideKeys)
            .map(folder -> new HoldFile(self.manifest(), folder))
            .filter(lasting -> lasting.exists() || isWritable(lasting.folder()))
            .orElse(inData);
    load();
  }

  private static boolean isWritable(Path folder) {
    try {
      return Files.isWritable(PendingFile.createFolder(folder));
    } catch (IOException e) {
      return false;
    }
  }

  /** Reads the file, which the command may have written. */
  synchronized void load() {
    try {
      OperatorHold last = known;
      known = last == null ? first() : reread(last);
      damage = null;
    } catch (IOException | IllegalArgumentException e) {
      damage = file.path() + ": " + e.getMessage();
    }
  }

  /** Brings the hold to its place, if an earlier run kept it elsewhere. */
  private OperatorHold first() throws IOException {
    OperatorHold moved = isMoving() ? inData.read() : OperatorHold.UNSET;
    if (!file.exists() || (moved.isSet() && !isOutdone(moved))) {
      store(moved.isSet() ? moved : dated.latest());
    } else if (isMoving()) {
      PendingFile.delete(inData.path());
    }
    return file.read();
  }

  /** Either of two holds may be the older. So the later time wins, unless she has waived it. */
  private boolean isOutdone(OperatorHold moved) throws IOException {
    try {
      OperatorHold placed = file.read();
      return placed.isSet()
          && (isWaived.test(moved.until())
              || (placed.until().isAfter(moved.until()) && !isWaived.test(placed.until())));
    } catch (IllegalArgumentException damaged) {
      return false;
    }
  }

  /** Whether the last run could not write beside the keys, and this one can. */
  private boolean isMoving() {
    return !file.equals(inData) && inData.exists();
  }

  /** Writers replace the file whole, so one that is gone or has wrong bytes has rotted. */
  private OperatorHold reread(OperatorHold last) throws IOException {
    try {
      return file.read();
    } catch (NoSuchFileException | IllegalArgumentException rotten) {
      file.write(last);
      return last;
    }
  }

  /** It leaves no other file that could pass for the hold. */
  private void store(OperatorHold hold) throws IOException {
    file.write(hold);
    if (isMoving()) {
      PendingFile.delete(inData.path());
    }
    dated.delete();
  }

  /** The hold that the next must follow. */
  synchronized OperatorHold current() {
    load();
    OperatorHold last = known;
    return last == null ? OperatorHold.UNSET : last;
  }

  /** Returns false, and stores nothing, if another has been given since this one was made. */
  synchronized boolean replace(OperatorHold hold) throws IOException {
    if (!current().next(hold.until()).equals(hold)) {
      return false;
    }
    store(hold);
    known = hold;
    damage = null;
    return true;
  }

  Optional<OperatorHold> known() {
    return Optional.ofNullable(known);
  }

  /** The deadline that she stands by, or {@link OperatorHold#NONE}. Empty until she has said. */
  Optional<Instant> until() {
    return known().filter(OperatorHold::isSet).map(OperatorHold::until);
  }

  /** Why the hold is not known, while it is not. */
  Optional<String> damage() {
    return Optional.ofNullable(damage);
  }
}
