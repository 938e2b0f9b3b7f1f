package org.quorate.audit;

import static org.quorate.audit.VotingPeriod.require;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.quorate.boardclient.reading.BadRecordException;
import org.quorate.boardclient.reading.CertifiedLog;
import org.quorate.boardclient.reading.Outcome;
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

/** Checks how the entries relate to each other. It takes the ranges in order, on one thread. */
final class LogWalk {
  private final Manifest manifest;
  private final ElectionFolder files;
  private final CertifiedLog log;
  private final VotingPeriod period;
  private final PublicSums sums;
  private final List<Tally.Logged> openings = new ArrayList<>();

  private Sealing sealing;
  private long size;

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
  void accept(CheckedRange range) {
    if (range.from() != size) {
      throw new IllegalStateException("a walk to " + size + " cannot go on at " + range.from());
    }
    int ballots = 0;
    for (long position = size; position < range.to(); position++) {
      try {
        byte[] other = range.others().get(position);
        if (position == 0) {
          require(Arrays.equals(other, manifest.encode()), "the first entry is not the manifest");
        } else if (other == null) {
          period.ballot(range.members()[ballots++]);
        } else {
          step(position, other);
        }
      } catch (IllegalArgumentException e) {
        throw new UncheckedIOException(
            new BadRecordException(position, String.valueOf(e.getMessage())));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    range.requireNoFault();
    sums.merge(range.sums());
    sealing = sealing.plus(range.sealing());
    size = range.to();
  }

  /** How many entries it has taken. */
  long size() {
    return size;
  }

  private void step(long position, byte[] entry) throws IOException {
    switch (Entry.kind(entry)) {
      case MANIFEST -> throw new IllegalArgumentException("a second manifest");
      case AMENDMENT -> period.amendment(position, Amendment.decode(manifest, files, entry));
      case EXTENSION -> period.extension(position, Extension.decode(manifest, entry));
      case BALLOT -> throw new IllegalStateException("a ballot has not been verified");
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
        period.byBand(),
        period.paper(files));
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
