package org.quorate.authority.counting;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.identity.Authority;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.boardclient.reading.CertifiedLog;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.protocol.ballot.BallotVerifier;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.encoding.Entry;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.entries.Close;
import org.quorate.protocol.entries.Extension;
import org.quorate.protocol.entries.LogEvent;
import org.quorate.protocol.scheme.TallyScheme;
import org.quorate.protocol.tally.CountFinder;
import org.quorate.protocol.tally.GroupCount;
import org.quorate.protocol.tally.Opening;
import org.quorate.protocol.tally.PrivateSums;
import org.quorate.protocol.tally.PublicSums;
import org.quorate.protocol.tally.Tally;
import org.quorate.protocol.tally.Teller;
import org.quorate.tlog.Hash;
import org.quorate.tlog.TreeHead;

/**
 * What a range of the log adds up to: a pure function of the authority's keys and those entries.
 * Counts of neighbouring ranges join, and only those, so nothing is added twice or skipped. It
 * holds secret sums. One thread at a time.
 */
public final class Count {
  // The first byte of each stored piece.
  private static final int PUBLIC_SUMS = 1;
  private static final int PRIVATE_SUMS = 2;
  private static final int OPENING = 3;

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

  /**
   * A count as JSON, for checkpoints and shards. Those of release 0.2.0 lack {@code changes}, and
   * up to 0.4.0 the amendments are among the changes.
   *
   * @param counts each group's counts once they are found, which spares a restart the search
   */
  record Stored(
      long from,
      long to,
      byte[] publicSums,
      byte[] privateSums,
      @Nullable Closing closing,
      List<LoggedEntry> openings,
      @Nullable List<LoggedEntry> changes,
      @JsonInclude(JsonInclude.Include.NON_NULL) byte @Nullable [] amendments,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<List<Long>> counts) {
    Stored {
      requireNonNull(publicSums);
      requireNonNull(privateSums);
      openings = List.copyOf(openings);
    }
  }

  /** A range's count, the members whose ballots are in it, and its leaf hashes, joined. */
  record Segment(Count count, int[] members, byte[] leaves) {}

  private final Authority self;
  private final long from;
  private long to;
  private final PublicSums publicSums;
  private final PrivateSums privateSums;
  private @Nullable Closing closing;

  private final LoggedAmendments amendments = new LoggedAmendments();
  private final List<LoggedEntry> extensions = new ArrayList<>();
  private final List<LoggedEntry> openings = new ArrayList<>();

  /** Made when first needed after the close. It has taken the first {@link #told} openings. */
  private @Nullable Teller teller;

  private int told;

  /** What an earlier run found. The teller checks it like any other claim. */
  private @Nullable List<List<Long>> savedCounts;

  private Count(Authority self, long from, PublicSums publicSums, PrivateSums privateSums) {
    this.self = self;
    this.from = from;
    this.to = from;
    this.publicSums = publicSums;
    this.privateSums = privateSums;
  }

  static Count empty(Authority self, long from) {
    TallyScheme scheme = TallyScheme.of(self.manifest());
    return new Count(
        self, from, scheme.publicSums(), scheme.privateSums(self.number(), self.secrets()));
  }

  /**
   * Verifies and adds up the log's entries from a position on.
   *
   * @throws Halt if an entry is invalid. The {@link CountedPrefix} checks their order
   */
  static Segment verify(
      Authority self,
      Function<List<byte[]>, List<Result<VerifiedBallot>>> verifier,
      CertifiedLog log,
      long from,
      List<byte[]> entries,
      List<Hash> leaves)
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
    int start = 0;
    for (List<byte[]> batch : BallotVerifier.inBatches(self.manifest(), ballots)) {
      List<VerifiedBallot> verified = new ArrayList<>();
      for (Result<VerifiedBallot> result : verifier.apply(batch)) {
        if (!result.ok()) {
          long position = positions.get(start + verified.size());
          throw new Halt("entry " + position + " is an invalid ballot: " + result.cause());
        }
        verified.add(result.value());
      }
      count.publicSums.add(verified);
      count.privateSums.add(verified);
      start += batch.size();
    }
    return new Segment(
        count, ballots.stream().mapToInt(Entry::member).toArray(), Hash.join(leaves));
  }

  /** Checks and keeps an entry, unless it is a ballot or the manifest. */
  private Entry.Kind place(CertifiedLog log, long position, byte[] entry) throws IOException {
    Entry.Kind kind = Entry.kind(entry);
    if (position == 0 || kind == Entry.Kind.MANIFEST) {
      if (position != 0 || !Arrays.equals(entry, self.election().manifestBytes())) {
        throw new IllegalArgumentException("this election's manifest belongs at 0, and only there");
      }
    } else if (kind == Entry.Kind.OPENING) {
      TallyScheme.of(self.manifest()).opening(entry);
      openings.add(new LoggedEntry(position, entry));
    } else if (kind == Entry.Kind.AMENDMENT) {
      Amendment.decode(self.manifest(), self.election(), entry);
      keepChange(new LoggedEntry(position, entry));
    } else if (kind == Entry.Kind.EXTENSION) {
      Extension.decode(self.manifest(), entry);
      keepChange(new LoggedEntry(position, entry));
    } else if (kind == Entry.Kind.CLOSE) {
      if (closing != null) {
        throw new IllegalArgumentException("it is a second close entry");
      }
      for (TreeHead head : Close.decode(self.manifest(), entry).heads()) {
        if (head.size() > position || !log.root(head.size()).equals(head.root())) {
          throw new IllegalArgumentException("it closes another log than this one");
        }
      }
      closing = new Closing(position + 1, log.root(position + 1).bytes(), entry);
    }
    return kind;
  }

  private void keepChange(LoggedEntry change) {
    if (LogEvent.of(change.entry()) instanceof LogEvent.Amended amended) {
      amendments.add(change.position(), amended);
    } else {
      extensions.add(change);
    }
  }

  /** Extends this count with that of the range right after it. */
  void append(Count next) {
    if (next.from != to) {
      throw new IllegalStateException("a count to " + to + " cannot take one from " + next.from);
    }

    publicSums.merge(next.publicSums);
    privateSums.merge(next.privateSums);
    closing = closing == null ? next.closing : closing;
    openings.addAll(next.openings);
    extensions.addAll(next.extensions);
    amendments.addAll(next.amendments.encode());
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

  public Optional<Closing> closing() {
    return Optional.ofNullable(closing);
  }

  Optional<Close> close() {
    return closing().map(known -> Close.decode(self.manifest(), known.entry()));
  }

  /** Every entry but the manifest and the ballots, by position. */
  SortedMap<Long, LogEvent> events() {
    SortedMap<Long, LogEvent> events = new TreeMap<>();
    amendments.addTo(events);
    Stream.concat(extensions.stream(), openings.stream())
        .forEach(each -> events.put(each.position(), LogEvent.of(each.entry())));
    closing().ifPresent(known -> events.put(known.size() - 1, LogEvent.of(known.entry())));
    return events;
  }

  /** This authority's own openings in the log, right or wrong. */
  List<Opening> ownOpenings() {
    return openings.stream()
        .filter(each -> Entry.authority(each.entry()) == self.number())
        .map(this::decode)
        .toList();
  }

  /** Where the election stands, if this count is of a prefix of the log. */
  Outcome outcome(CountFinder finder) {
    if (closing != null) {
      var _ =
          teller(closing).tally(finder, () -> Objects.requireNonNullElse(savedCounts, List.of()));
    }
    return withoutSearch();
  }

  /** The same, with counts only if they have been found already. */
  Outcome withoutSearch() {
    return closing == null
        ? Outcome.open(ballots())
        : Outcome.of(
            self.definition(), teller(closing).withoutSearch(), closing.size(), closing.root());
  }

  /** The parts of which a closed log has no right opening by this authority. */
  List<Integer> unopened() {
    return teller(requireNonNull(closing)).unopened(self.number());
  }

  private Teller teller(Closing closed) {
    if (teller == null) {
      teller = new Teller(publicSums.finish(), closed.size(), closed.root());
    }
    while (told < openings.size()) {
      LoggedEntry next = openings.get(told++);
      teller.take(new Tally.Logged(next.position(), decode(next)));
    }
    return teller;
  }

  private Opening decode(LoggedEntry opening) {
    return TallyScheme.of(self.manifest()).opening(opening.entry());
  }

  /** This authority's opening of each part. Throws IllegalStateException unless they are right. */
  List<Opening> open(long size, byte[] root) {
    return privateSums.open(publicSums, size, root);
  }

  /** All of it at once, which only a range is small enough for. */
  Stored store() {
    return storeWithPiecesOf(this);
  }

  /** All but what {@link #storePieces} gives. */
  Stored storeWithoutPieces() {
    return storeWithPiecesOf(empty(self, from));
  }

  /** Gives the sums and the openings in small pieces, none of which is empty. */
  void storePieces(Consumer<byte[]> out) {
    publicSums.encodeInPieces(
        sums -> out.accept(new ByteWriter().u8(PUBLIC_SUMS).raw(sums).bytes()));
    privateSums.encodeInPieces(
        sums -> out.accept(new ByteWriter().u8(PRIVATE_SUMS).raw(sums).bytes()));
    for (LoggedEntry opening : openings) {
      out.accept(new ByteWriter().u8(OPENING).u64(opening.position()).raw(opening.entry()).bytes());
    }
  }

  private void restorePiece(ByteReader in) {
    TallyScheme scheme = TallyScheme.of(self.manifest());
    switch (in.u8()) {
      case PUBLIC_SUMS -> publicSums.merge(scheme.publicSums(in.raw(in.remaining())));
      case PRIVATE_SUMS ->
          privateSums.merge(
              scheme.privateSums(self.number(), self.secrets(), in.raw(in.remaining())));
      case OPENING -> openings.add(new LoggedEntry(in.u64(), in.raw(in.remaining())));
      default -> throw in.malformed("a piece is of no known kind");
    }
  }

  private Stored storeWithPiecesOf(Count source) {
    List<GroupCount> found = teller == null ? null : teller.counts();
    return new Stored(
        from,
        to,
        source.publicSums.encode(),
        source.privateSums.encode(),
        closing,
        source.openings,
        extensions,
        amendments.encode(),
        found == null ? savedCounts : found.stream().map(GroupCount::yes).toList());
  }

  /** Throws IllegalArgumentException unless the sums decode and this authority's keys open them. */
  static Count restore(Authority self, Stored stored) {
    return restore(self, stored, () -> new byte[0]);
  }

  /** The same, with what {@link #storePieces} gave, up to an empty piece. */
  static Count restore(Authority self, Stored stored, Supplier<byte[]> pieces) {
    TallyScheme scheme = TallyScheme.of(self.manifest());
    Count count =
        new Count(
            self,
            stored.from(),
            scheme.publicSums(stored.publicSums()),
            scheme.privateSums(self.number(), self.secrets(), stored.privateSums()));
    count.savedCounts = stored.counts();
    count.to = stored.to();
    count.closing = stored.closing();
    count.openings.addAll(stored.openings());
    Objects.requireNonNullElse(stored.changes(), List.<LoggedEntry>of()).forEach(count::keepChange);
    count.amendments.addAll(Objects.requireNonNullElse(stored.amendments(), new byte[0]));
    for (byte[] piece = pieces.get(); piece.length > 0; piece = pieces.get()) {
      count.restorePiece(new ByteReader(piece));
    }
    if (!count.privateSums.opens(count.publicSums)) {
      throw new IllegalArgumentException("the secret sums do not open the public ones");
    }
    return count;
  }
}
