package org.quorate.lab.drill.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.quorate.base.Json;
import org.quorate.lab.drill.DrillJson;
import org.quorate.lab.drill.history.AttemptRecord;
import org.quorate.lab.drill.history.HistoryFile;
import org.quorate.lab.drill.history.SeenHead;
import org.quorate.lab.drill.report.Histogram;
import org.quorate.lab.drill.report.Usage;

/**
 * What one load generator has to tell besides its history.
 *
 * @param scheduled how many attempts its share of the workload called for
 * @param heads the certified heads in its voters' receipts
 * @param receipts some of the receipts as the voters got them, by position
 * @param counters the client's own counts of sessions, retries and the like
 * @param steps how long its voters' requests took, by the second in which they ended
 * @param lateMs for each second, the most by which it was behind; that counts in its voters' waits
 * @param shortages what it ran short of, in words; its figures then say little about the servers
 */
public record LoadSummary(
    long scheduled,
    Set<SeenHead> heads,
    Map<Long, String> receipts,
    Map<String, Long> counters,
    Map<Integer, Map<String, Histogram>> steps,
    Usage usage,
    List<Integer> lateMs,
    List<String> shortages) {

  /** All that one load generator saw. */
  public record WithHistory(LoadSummary summary, List<AttemptRecord> history) {
    public static WithHistory read(Path summaryFile, Path historyFile) throws IOException {
      return new WithHistory(
          DrillJson.read(summaryFile, LoadSummary.class), HistoryFile.read(historyFile));
    }

    /** With the attempts, heads and receipts of one that played earlier in the same election. */
    public WithHistory after(WithHistory earlier) {
      Set<SeenHead> heads = new HashSet<>(earlier.summary.heads);
      heads.addAll(summary.heads);
      Map<Long, String> receipts = new HashMap<>(earlier.summary.receipts);
      receipts.putAll(summary.receipts);
      return new WithHistory(
          new LoadSummary(
              earlier.summary.scheduled + summary.scheduled,
              heads,
              receipts,
              summary.counters,
              summary.steps,
              summary.usage,
              summary.lateMs,
              summary.shortages),
          Stream.concat(earlier.history.stream(), history.stream()).toList());
    }

    public void write(Path summaryFile, Path historyFile) throws IOException {
      HistoryFile.write(historyFile, history);
      Files.write(summaryFile, Json.MAPPER.writeValueAsBytes(summary));
    }
  }
}
