package org.quorate.audit;

import static org.quorate.audit.VotingPeriod.require;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.quorate.client.reading.BadRecordException;
import org.quorate.client.reading.CertifiedLog;
import org.quorate.client.reading.Outcome;
import org.quorate.election.ElectionFolder;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Entry;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.entries.Close;
import org.quorate.protocol.entries.Extension;
import org.quorate.protocol.scheme.TallyScheme;
import org.quorate.protocol.tally.CountFinder;
import org.quorate.protocol.tally.Hint;
import org.quorate.protocol.tally.PublicSums;
import org.quorate.protocol.tally.Tally;
import org.quorate.protocol.tally.Teller;

/** Checks how the entries relate to each other. It takes the bundles in order, on one thread. */
final class LogWalk {
  private final Manifest manifest;
  private final ElectionFolder files;
  private final CertifiedLog log;
  private final VotingPeriod period;
  private final PublicSums sums;
  private final List<Tally.Logged> openings = new ArrayList<>();

  private Sealing sealing;

  /** The log's size just after the close entry, or 0 before it. */
  private long closeSize;

  LogWalk(ElectionFolder files, CertifiedLog log) {
    this.manifest = files.manifest();
    this.files = files;
    this.log = log;
    this.period = new VotingPeriod(manifest.definition());
    this.sums = TallyScheme.of(manifest).publicSums();
    this.sealing = Sealing.of(manifest.parameters().authorities(), List.of());
  }

  /** Throws an UncheckedIOException around a BadRecordException for the first wrong entry. */
  void accept(CheckedBundle bundle) {
    List<byte[]> entries = bundle.entries().entries();
    for (int i = 0; i < entries.size(); i++) {
      long position = bundle.entries().start() + i;
      try {
        String fault = bundle.faults().get(position);
        require(fault == null, String.valueOf(fault));
        step(position, entries.get(i));
      } catch (IllegalArgumentException e) {
        throw new UncheckedIOException(
            new BadRecordException(position, String.valueOf(e.getMessage())));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    sums.merge(bundle.sums());
    sealing = sealing.plus(bundle.sealing());
  }

  private void step(long position, byte[] entry) throws IOException {
    if (position == 0) {
      require(Arrays.equals(entry, manifest.encode()), "the first entry is not the manifest");
      return;
    }
    switch (Entry.kind(entry)) {
      case MANIFEST -> throw new IllegalArgumentException("a second manifest");
      case AMENDMENT -> period.amendment(position, Amendment.decode(manifest, files, entry));
      case EXTENSION -> period.extension(position, Extension.decode(manifest, entry));
      case BALLOT -> period.ballot(Entry.member(entry));
      case CLOSE -> {
        period.close(position, Close.decode(manifest, entry), log);
        closeSize = position + 1;
      }
      case OPENING -> {
        require(closeSize > 0, "an opening before the close entry");
        openings.add(new Tally.Logged(position, TallyScheme.of(manifest).opening(entry)));
      }
    }
  }

  /** The report, once the whole log has been taken. */
  AuditReport report(Hint hint) throws IOException {
    return new AuditReport(
        null,
        manifest,
        log.head(),
        count(hint).with(period.proceedings()),
        sealing,
        period.sections(),
        period.paper());
  }

  private Outcome count(Hint hint) throws IOException {
    if (closeSize == 0) {
      return Outcome.open(sums.ballots());
    }
    byte[] closeRoot = log.root(closeSize).bytes();
    Teller teller = new Teller(sums.finish(), closeSize, closeRoot);
    openings.forEach(teller::take);
    Tally tally = teller.tally(new CountFinder(manifest.parameters()), hint);
    return Outcome.of(manifest.definition(), tally, closeSize, closeRoot);
  }
}
