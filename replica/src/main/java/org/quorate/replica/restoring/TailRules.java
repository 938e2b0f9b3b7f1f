package org.quorate.replica.restoring;

import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.reading.CertifiedLog;
import org.quorate.boardclient.reading.Entries;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Progress;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.LogEvent;
import org.quorate.protocol.entries.LogRule;
import org.quorate.tlog.Frontier;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;

/**
 * What is needed to judge entries that follow a certified log. The roll and the log are read only
 * when they are first needed. Thread-safe.
 */
final class TailRules {
  private static final int THREADS = 4;

  private final Manifest manifest;
  private final Path election;
  private final Optional<CertifiedLog> log;
  private final BitSet voted = new BitSet();
  private final SortedMap<Long, LogEvent> others = new TreeMap<>();
  private @Nullable ElectionFolder files;

  /**
   * Reads nothing yet.
   *
   * @param election a folder with the roll and the tables
   * @param log empty if the entries follow the manifest alone
   */
  TailRules(Manifest manifest, Path election, Optional<CertifiedLog> log) {
    this.manifest = manifest;
    this.election = election;
    this.log = log;
  }

  Manifest manifest() {
    return manifest;
  }

  Optional<CertifiedLog> log() {
    return log;
  }

  /** The size of the log that the entries follow. */
  long size() {
    return log.map(CertifiedLog::size).orElse(1L);
  }

  /** A new tree that stands at the end of that log. */
  Frontier frontier() throws IOException {
    if (log.isPresent()) {
      return log.get().frontier();
    }
    Frontier tree = new Frontier();
    tree.append(Merkle.leaf(manifest.encode()));
    return tree;
  }

  /** The root that it had at a size up to its own. */
  Hash root(long size) throws IOException {
    return log.isPresent() ? log.get().root(size) : frontier().root();
  }

  synchronized ElectionFolder files() throws IOException {
    if (files == null) {
      if (log.isPresent()) {
        log.get().read(1, size(), THREADS, entries -> entries, this::note);
      }
      files = ElectionFolder.openAndCheck(election, Progress.NONE);
    }
    return files;
  }

  private void note(Entries bundle) {
    long position = bundle.start();
    for (byte[] entry : bundle.entries()) {
      LogEvent event = LogEvent.of(entry);
      if (event instanceof LogEvent.Cast(int member)) {
        voted.set(member);
      } else {
        others.put(position, event);
      }
      position++;
    }
  }

  /** A new copy of the log's rule, as it stands at the certified head. */
  synchronized LogRule rule() throws IOException {
    return LogRule.restore(LogRule.Limits.of(files().definition()), size(), voted, others);
  }
}
