package org.quorate.audit;

import java.io.IOException;
import java.net.URI;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quorate.audit.BrowserFetch.Fetched;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.boardclient.reading.WebPage;
import org.quorate.protocol.definition.Manifest;

/** Compares a site's copies of the result and the positions with an audit of its record. */
final class HostedCount {
  record Wrong(String name, Fetched got) {}

  private record Audited(AuditReport report, MirroredPositions positions) {}

  private final Manifest manifest;
  private final BrowserFetch browser;

  /** The last audit of the site's copy that passed. It holds for as long as the head does. */
  private @Nullable Audited audited;

  HostedCount(Manifest manifest, BrowserFetch browser) {
    this.manifest = manifest;
    this.browser = browser;
  }

  /** The first file that is not what the record gives. Throws IOException if it cannot tell. */
  Optional<Wrong> wrongFile(URI record, PublicRecord copy)
      throws IOException, InterruptedException {
    Audited counted = null;
    for (String encodings : BrowserFetch.ENCODINGS) {
      if (fetch(record, MirroredResult.NAME, encodings).isPresent()) {
        counted = auditOf(copy);
        Optional<Fetched> afterwards = fetch(record, MirroredResult.NAME, encodings);
        if (afterwards.isPresent()) {
          afterwards.get().requireNotCutFrom(MirroredResult.bytesOf(counted.report()));
        }
        if (afterwards.isPresent()
            && MirroredResult.isWrong(afterwards.get().body(), counted.report(), copy)) {
          return Optional.of(new Wrong(MirroredResult.NAME, afterwards.get()));
        }
      }
    }
    String usual = BrowserFetch.ENCODINGS.getFirst();
    if (counted == null) {
      if (fetch(record, MirroredPositions.path(0), usual).isPresent()) {
        throw new IOException("it is missing, though the positions beside it are there");
      }
      return Optional.empty();
    }
    if (manifest.definition().paperVoting().isPresent()) {
      Optional<Fetched> paper = fetch(record, PaperFiles.COUNTS, usual);
      if (paper.isPresent() && PaperAudit.addTo(counted.report(), copy).paperFault().isPresent()) {
        return Optional.of(new Wrong(PaperFiles.COUNTS, paper.get()));
      }
    }
    for (int file = 0; file < counted.positions().files(); file++) {
      String name = MirroredPositions.path(file);
      Fetched got =
          fetch(record, name, usual).orElseThrow(() -> new IOException(name + " is missing"));
      got.requireNotCutFrom(counted.positions().bytes(file));
      if (!Arrays.equals(got.body(), counted.positions().bytes(file))) {
        return Optional.of(new Wrong(name, got));
      }
    }
    return Optional.empty();
  }

  private Optional<Fetched> fetch(URI record, String name, String encodings)
      throws IOException, InterruptedException {
    Fetched got = browser.get(name, record.resolve(name), encodings);
    if (got.status() >= 500 || got.status() == 429) {
      throw new IOException("it answers with HTTP " + got.status());
    }
    return Optional.of(got).filter(_ -> got.status() == 200 && !WebPage.is(got.body()));
  }

  private Audited auditOf(PublicRecord copy) throws IOException {
    if (audited != null && MirroredResult.isCurrent(audited.report(), copy)) {
      return audited;
    }
    MirroredPositions positions = new MirroredPositions(manifest);
    AuditReport report = new Audit(copy).election(manifest.idHex()).showing(positions::add).run();
    if (!report.ok()) {
      // A record that is being uploaded looks the same.
      throw new IOException("the record beside it fails the audit: " + report.problem());
    }
    audited = new Audited(report, positions);
    return audited;
  }
}
