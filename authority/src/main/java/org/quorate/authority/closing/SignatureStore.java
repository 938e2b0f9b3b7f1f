package org.quorate.authority.closing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.counting.CounterFiles;
import org.quorate.authority.identity.Authority;
import org.quorate.election.ExtensionFiles;
import org.quorate.election.ExtensionFiles.Listed;
import org.quorate.election.NotSignedHere;
import org.quorate.protocol.entries.ExtensionSignature;
import org.quorate.protocol.entries.ExtensionSignatures;

/**
 * A counter's signatures on later deadlines. Its data folder holds what its memory does, so a liar
 * cannot fill the disk, and is read only at the start. Operators write to the election folder at
 * any time. Thread-safe.
 */
final class SignatureStore {
  /** What could not be read in one folder: these files, or for this cause the folder itself. */
  private record Unread(List<Listed> files, @Nullable String folder) {}

  private final CounterFiles files;
  private final ExtensionFiles stored;
  private final ExtensionFiles inElectionFolder;
  private final ExtensionSignatures held;
  private final Unread unreadStored;
  private volatile Unread unreadWritten = new Unread(List.of(), null);

  /** The files of the election folder that were whole. For the caller of {@link #load} alone. */
  private final Set<Path> taken = new HashSet<>();

  SignatureStore(Authority self, CounterFiles files) {
    this.files = files;
    this.stored = new ExtensionFiles(self.manifest(), files.folder());
    this.inElectionFolder = new ExtensionFiles(self.manifest(), self.election().dir());
    this.held = new ExtensionSignatures(self.manifest(), self.number());
    List<ExtensionSignature> found = new ArrayList<>();
    this.unreadStored = read(stored, new HashSet<>(), found);
    held.addAll(found);
  }

  /** To read. Signatures are added through {@link #keep}. */
  ExtensionSignatures held() {
    return held;
  }

  /** Takes in the election folder's files that are new, or were not whole before. */
  void load() {
    List<ExtensionSignature> found = new ArrayList<>();
    Unread unread = read(inElectionFolder, taken, found);
    if (!found.isEmpty()) {
      keep(found);
    }
    unreadWritten = unread;
  }

  private Unread read(ExtensionFiles from, Set<Path> whole, List<ExtensionSignature> found) {
    List<Listed> unread = new ArrayList<>();
    try {
      for (Listed one : from.list()) {
        try {
          if (!whole.contains(one.file())) {
            found.add(from.read(one.file()));
            whole.add(one.file());
          }
        } catch (IOException e) {
          if (!(e instanceof NotSignedHere && from.equals(inElectionFolder))) {
            unread.add(one);
          }
        }
      }
      return new Unread(unread, null);
    } catch (IOException e) {
      return new Unread(unread, e.toString());
    }
  }

  /** Returns once those that it keeps are on stable storage. A failed write stops the node. */
  synchronized void keep(List<ExtensionSignature> signatures) {
    List<ExtensionSignature> before = held.after(Instant.MIN);
    List<ExtensionSignature> fresh = held.addAll(signatures);
    files.orHalt(
        () -> {
          for (ExtensionSignature one : fresh) {
            stored.write(one);
          }
          for (ExtensionSignature one : before) {
            if (!held.holds(one)) {
              Files.deleteIfExists(stored.file(one));
            }
          }
        });
  }

  /** The damaged files that name a signature past this deadline which is not held otherwise. */
  List<Listed> missingAfter(Instant deadline) {
    return Stream.concat(unreadStored.files().stream(), unreadWritten.files().stream())
        .filter(one -> one.deadline().isAfter(deadline))
        .filter(
            one ->
                held.on(one.deadline()).stream()
                    .noneMatch(has -> has.authority() == one.authority()))
        .toList();
  }

  /** Why a folder cannot be listed, if one cannot. */
  Optional<String> unlisted() {
    return Optional.ofNullable(unreadStored.folder())
        .or(() -> Optional.ofNullable(unreadWritten.folder()));
  }
}
