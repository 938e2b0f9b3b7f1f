package org.quorate.lab.drill.judge;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.quorate.audit.Audit;
import org.quorate.audit.AuditReport;
import org.quorate.audit.Problem;
import org.quorate.boardclient.reading.CertifiedLog;
import org.quorate.boardclient.reading.Entries;
import org.quorate.boardclient.reading.HeadTracker;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.lab.drill.check.RecordFacts;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Entry;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.entries.Close;
import org.quorate.protocol.entries.Extension;
import org.quorate.protocol.scheme.TallyScheme;
import org.quorate.tlog.Frontier;

/** Audits a mirrored record, and reads from it what the checker compares with the history. */
final class RecordReader {
  private final Manifest manifest;
  private final Set<Long> sizes;
  private final int[] memberAt;
  private final Frontier tree = new Frontier();
  private final Map<Long, String> roots = new HashMap<>();
  private final Set<Integer> opened = new TreeSet<>();
  private final List<Amendment> amendments = new ArrayList<>();
  private Duration extendedBy = Duration.ZERO;
  private boolean byOfficer;
  private long closePosition = -1;
  private long firstOpeningPosition = -1;

  private RecordReader(Manifest manifest, Set<Long> sizes, long size) {
    this.manifest = manifest;
    this.sizes = sizes;
    memberAt = new int[Math.toIntExact(size)];
    Arrays.fill(memberAt, RecordFacts.NO_BALLOT);
  }

  /** The facts, with the tree's root at each of these sizes. */
  static RecordFacts read(Path board, Manifest manifest, Set<Long> sizes) throws IOException {
    try (PublicRecord record = PublicRecord.folder(board)) {
      AuditReport audit = new Audit(record).election(manifest.idHex()).run();
      CertifiedLog log = new HeadTracker(record, manifest, _ -> {}).refresh();
      RecordReader reader = new RecordReader(manifest, sizes, log.size());
      int threads = Runtime.getRuntime().availableProcessors();
      log.read(0, log.size(), threads, entries -> entries, reader::add);
      Problem problem = audit.problem();
      return new RecordFacts(
          reader.memberAt,
          reader.closePosition,
          reader.firstOpeningPosition,
          reader.opened,
          reader.roots,
          problem == null ? null : "entry " + problem.entry() + ": " + problem.cause(),
          audit.yes(),
          Objects.requireNonNullElse(audit.outcome().groups(), List.of()),
          Set.copyOf(audit.excludedAuthorities()),
          new RecordFacts.Changes(
              reader.amendments, reader.extendedBy.toMillis(), reader.byOfficer));
    }
  }

  private void add(Entries entries) {
    for (int i = 0; i < entries.entries().size(); i++) {
      long position = entries.start() + i;
      byte[] entry = entries.entries().get(i);
      switch (Entry.kind(entry)) {
        case MANIFEST -> {}
        case AMENDMENT -> amendments.add(Amendment.claimed(entry));
        case EXTENSION ->
            extendedBy =
                Duration.between(
                    manifest.definition().closes(), Extension.decode(manifest, entry).deadline());
        case BALLOT -> memberAt[(int) position] = Entry.member(entry);
        case CLOSE -> {
          closePosition = position;
          byOfficer = Close.decode(manifest, entry).byOfficer();
        }
        case OPENING -> {
          firstOpeningPosition = opened.isEmpty() ? position : firstOpeningPosition;
          opened.add(TallyScheme.of(manifest).opening(entry).authority());
        }
      }
      tree.append(entries.leaves().get(i));
      if (sizes.contains(tree.size())) {
        roots.put(tree.size(), tree.root().base64());
      }
    }
  }
}
