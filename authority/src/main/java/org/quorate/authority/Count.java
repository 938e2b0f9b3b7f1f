package org.quorate.authority;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.BallotVerifier;
import org.quorate.protocol.Close;
import org.quorate.protocol.Entry;
import org.quorate.protocol.Opening;
import org.quorate.protocol.PrivateSums;
import org.quorate.protocol.PublicSums;
import org.quorate.protocol.Result;
import org.quorate.protocol.Tally;
import org.quorate.protocol.VerifiedBallot;
import org.quorate.reader.CertifiedLog;
import org.quorate.reader.Outcome;

/**
 * What a range of the log adds up to: a pure function of the authority's keys and those entries.
 * Counts of neighbouring ranges join, and only those, so nothing is added twice or skipped. It
 * holds secret sums. One thread at a time.
 */
final class Count {
  /**
   * Larger batches verify hardly any cheaper, and their decoded points outlive young collections.
   */
  private static final int VERIFIED_TOGETHER = 128;

  /** The close entry, and the tree head that ends with it. */
  record Closing(long size, byte[] root, byte[] entry) {
    Closing {
      requireNonNull(root);
      requireNonNull(entry);
    }
  }

  record LoggedEntry(long position, byte[] entry) {
    LoggedEntry {
      requireNonNull(entry);
    }
  }

  /** A count as JSON, for checkpoints and shards. */
  record Stored(
      long from,
      long to,
      byte[] publicSums,
      byte[] privateSums,
      @Nullable Closing closing,
      List<LoggedEntry> openings) {
    Stored {
      requireNonNull(publicSums);
      requireNonNull(privateSums);
      openings = List.copyOf(openings);
    }
  }

  /** A range's count, and the members whose ballots are in it. */
  record Segment(Count count, int[] members) {}

  private final Authority self;
  private final long from;
  private long to;
  private final PublicSums publicSums;
  private final PrivateSums privateSums;
  private @Nullable Closing closing;
  private final List<LoggedEntry> openings = new ArrayList<>();

  private Count(Authority self, long from, PublicSums publicSums, PrivateSums privateSums) {
    this.self = self;
    this.from = from;
    this.to = from;
    this.publicSums = publicSums;
    this.privateSums = privateSums;
  }

  static Count empty(Authority self, long from) {
    return new Count(
        self,
        from,
        new PublicSums(self.parameters()),
        new PrivateSums(self.manifest(), self.number(), self.secrets()));
  }

  /**
   * Verifies and adds up the log's entries from a position on.
   *
   * @throws Halt if an entry is invalid or out of place
   */
  static Segment verify(
      Authority self, BallotVerifier verifier, CertifiedLog log, long from, List<byte[]> entries)
      throws IOException {
    Count count = empty(self, from);
    List<byte[]> ballots = new ArrayList<>();
    List<Long> positions = new ArrayList<>();
    for (byte[] entry : entries) {
      long position = count.to++;
      try {
        if (count.place(log, position, entry) == Entry.Kind.BALLOT) {
          ballots.add(entry);
          positions.add(position);
        }
      } catch (IllegalArgumentException e) {
        throw new Halt("entry " + position + " is invalid: " + e.getMessage());
      }
    }
    for (int start = 0; start < ballots.size(); start += VERIFIED_TOGETHER) {
      List<VerifiedBallot> verified = new ArrayList<>();
      int end = Math.min(ballots.size(), start + VERIFIED_TOGETHER);
      for (Result<VerifiedBallot> result : verifier.verify(ballots.subList(start, end))) {
        if (!result.ok()) {
          long position = positions.get(start + verified.size());
          throw new Halt("entry " + position + " is an invalid ballot: " + result.cause());
        }
        verified.add(result.value());
      }
      count.publicSums.add(verified);
      count.privateSums.add(verified);
    }
    return new Segment(count, ballots.stream().mapToInt(Entry::member).toArray());
  }

  /** Checks an entry's place in the log, and keeps it unless it is a ballot or the manifest. */
  private Entry.Kind place(CertifiedLog log, long position, byte[] entry) throws IOException {
    Entry.Kind kind = Entry.kind(entry);
    if (position == 0 || kind == Entry.Kind.MANIFEST) {
      if (position != 0 || !Arrays.equals(entry, self.election().manifestBytes())) {
        throw new IllegalArgumentException("this election's manifest belongs at 0, and only there");
      }
    } else if (kind == Entry.Kind.OPENING) {
      Opening.decode(self.manifest(), entry);
      openings.add(new LoggedEntry(position, entry));
    } else if (closing != null || !openings.isEmpty()) {
      throw new IllegalArgumentException("it follows the close entry or an opening");
    } else if (kind == Entry.Kind.CLOSE) {
      Close.decode(self.manifest(), entry);
      closing = new Closing(position + 1, log.root(position + 1).bytes(), entry);
    }
    return kind;
  }

  /**
   * Extends this count with that of the range right after it.
   *
   * @throws Halt with nothing changed, if a ballot or second close follows the close
   */
  void append(Count next) {
    if (next.from != to) {
      throw new IllegalStateException("a count to " + to + " cannot take one from " + next.from);
    }
    if (closing != null && (next.ballots() > 0 || next.closing != null)) {
      throw new Halt("a ballot or a second close follows the close entry");
    }
    if (closing == null && next.closing == null && !next.openings.isEmpty()) {
      throw new Halt("entry " + next.openings.getFirst().position() + " opens before the close");
    }
    publicSums.merge(next.publicSums);
    privateSums.merge(next.privateSums);
    closing = closing == null ? next.closing : closing;
    openings.addAll(next.openings);
    to = next.to;
  }

  long from() {
    return from;
  }

  long to() {
    return to;
  }

  long ballots() {
    return publicSums.ballots();
  }

  Optional<Closing> closing() {
    return Optional.ofNullable(closing);
  }

  List<Tally.Logged> openings() {
    return openings.stream()
        .map(
            each ->
                new Tally.Logged(each.position(), Opening.decode(self.manifest(), each.entry())))
        .toList();
  }

  /** Where the election stands, if this count is of a prefix of the log. */
  Outcome outcome() {
    if (closing == null) {
      return Outcome.open(ballots());
    }
    Tally tally = Tally.of(publicSums, closing.size(), closing.root(), openings());
    return Outcome.of(tally, closing.size(), closing.root());
  }

  /** This authority's opening; throws IllegalStateException unless it opens the public sums. */
  Opening open(long size, byte[] root) {
    return privateSums.open(publicSums, size, root);
  }

  Stored store() {
    return new Stored(from, to, publicSums.encode(), privateSums.encode(), closing, openings);
  }

  /** Throws IllegalArgumentException unless the sums decode and this authority's keys open them. */
  static Count restore(Authority self, Stored stored) {
    Count count =
        new Count(
            self,
            stored.from(),
            PublicSums.decode(self.parameters(), stored.publicSums()),
            PrivateSums.decode(
                self.manifest(), self.number(), self.secrets(), stored.privateSums()));
    count.to = stored.to();
    count.closing = stored.closing();
    count.openings.addAll(stored.openings());
    try {
      count.open(1, new byte[32]);
    } catch (IllegalStateException e) {
      throw new IllegalArgumentException("the secret sums do not open the public ones", e);
    }
    return count;
  }
}
