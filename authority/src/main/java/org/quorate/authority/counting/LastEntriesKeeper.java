package org.quorate.authority.counting;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.reading.CertifiedLog;
import org.quorate.boardclient.reading.Entries;
import org.quorate.boardclient.reading.LastEntries;
import org.quorate.net.Response;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a counter's {@link LastEntries} for a restore. It does nothing while the log ends with a
 * ballot. The counter's thread writes, and any may ask for the {@link #reply}.
 */
final class LastEntriesKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(LastEntriesKeeper.class);

  private final CounterFiles files;
  private volatile byte @Nullable [] saved;

  /** The position after the last ballot that has been counted, or after the manifest. */
  private long afterBallots = 1;

  /** The entries that it has read, which end before {@code readTo}. */
  private final List<byte[]> entries = new ArrayList<>();

  private long readTo;

  LastEntriesKeeper(CounterFiles files) {
    this.files = files;
    saved = files.loadLastEntries().map(LastEntries::encode).orElse(null);
  }

  Response reply() {
    byte[] bytes = saved;
    return bytes == null ? Response.text(404, "none kept") : Response.ok(bytes);
  }

  /** Takes each range that is counted, in order. */
  void note(Count range) {
    Set<Long> others = range.events().keySet();
    long at = range.to();
    while (others.contains(at - 1)) {
      at--;
    }
    if (at > range.from()) {
      afterBallots = at;
    }
  }

  /** Saves those of an open log that has been counted to its end. */
  void keep(CountedPrefix counted, CertifiedLog log) {
    long from = Math.max(afterBallots, log.size() - LastEntries.MOST);
    if (from >= log.size()
        || counted.size() < log.size()
        || counted.count().closing().isPresent()) {
      return;
    }
    if (readTo < from) {
      entries.clear();
      readTo = from;
    }
    if (readTo >= log.size()) {
      return;
    }
    try {
      List<byte[]> more = new ArrayList<>();
      log.read(readTo, log.size(), 1, Entries::entries, more::addAll);
      entries.addAll(more);
    } catch (IOException e) {
      LOG.debug("cannot read the last entries just now: {}", e.toString());
      return;
    }
    readTo = log.size();
    entries.subList(0, entries.size() - (int) (readTo - from)).clear();
    byte[] bytes = new LastEntries(log.head(), entries).encode();
    files.saveLastEntries(bytes);
    saved = bytes;
  }
}
