package org.quorate.replica.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.quorate.client.reading.CertifiedLog;
import org.quorate.client.reading.Entries;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Progress;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.LogEvent;
import org.quorate.protocol.entries.LogRule;

/**
 * What is needed to judge entries that follow a certified log. The roll and the log are read only
 * when they are first needed. Thread-safe.
 */
final class TailRules {
  private static final int THREADS = 4;

  private final Manifest manifest;
  private final Path election;
  private final CertifiedLog log;
  private final BitSet voted = new BitSet();
  private final SortedMap<Long, LogEvent> others = new TreeMap<>();
  private @Nullable ElectionFolder files;

  /** {@code election} is a folder with the roll and the tables. */
  TailRules(Manifest manifest, Path election, CertifiedLog log) {
    this.manifest = manifest;
    this.election = election;
    this.log = log;
  }

  Manifest manifest() {
    return manifest;
  }

  CertifiedLog log() {
    return log;
  }

  synchronized ElectionFolder files() throws IOException {
    if (files == null) {
      log.read(1, log.size(), THREADS, entries -> entries, this::note);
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
    return LogRule.restore(LogRule.Limits.of(files().definition()), log.size(), voted, others);
  }
}
