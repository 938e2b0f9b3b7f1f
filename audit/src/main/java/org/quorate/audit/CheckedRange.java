package org.quorate.audit;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Require;
import org.quorate.boardclient.reading.BadRecordException;
import org.quorate.boardclient.reading.Entries;
import org.quorate.protocol.ballot.BallotVerifier;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Entry;
import org.quorate.protocol.scheme.TallyScheme;
import org.quorate.protocol.tally.PublicSums;

/**
 * A range of the log after the work that needs no other range, which is nearly all the curve
 * arithmetic. It keeps what {@link LogWalk} needs, and no ballot's bytes.
 *
 * @param members the member of each ballot, in order
 * @param others every other entry, by position
 * @param sums over the ballots
 * @param sealing likewise
 * @param fault why the entry at which the range ends early is invalid, if it does
 */
record CheckedRange(
    long from,
    int[] members,
    SortedMap<Long, byte[]> others,
    PublicSums sums,
    Sealing sealing,
    @Nullable String fault) {
  static CheckedRange check(Entries entries, BallotVerifier verifier, Manifest manifest) {
    SortedMap<Long, byte[]> others = new TreeMap<>();
    List<byte[]> ballots = new ArrayList<>();
    List<Long> positions = new ArrayList<>();
    String fault = null;
    long position = entries.start();
    try {
      for (byte[] entry : entries.entries()) {
        if (Entry.kind(entry) == Entry.Kind.BALLOT) {
          ballots.add(entry);
          positions.add(position++);
        } else {
          others.put(position++, entry);
        }
      }
    } catch (IllegalArgumentException e) {
      fault = String.valueOf(e.getMessage());
    }
    int authorities = manifest.parameters().authorities();
    PublicSums sums = TallyScheme.of(manifest).publicSums();
    Sealing sealing = Sealing.of(authorities, List.of());
    IntStream.Builder members = IntStream.builder();
    for (List<byte[]> batch : BallotVerifier.inBatches(manifest, ballots)) {
      List<Result<VerifiedBallot>> verdicts = verifier.verify(batch);
      List<VerifiedBallot> valid =
          verdicts.stream().takeWhile(Result::ok).map(Result::value).toList();
      sums.add(valid);
      sealing = sealing.plus(Sealing.of(authorities, valid));
      valid.forEach(ballot -> members.add(ballot.member()));
      if (valid.size() < batch.size()) {
        fault = "invalid ballot: " + verdicts.get(valid.size()).cause();
        others.tailMap(positions.get((int) sums.ballots())).clear();
        break;
      }
    }
    return new CheckedRange(
        entries.start(), members.build().toArray(), others, sums, sealing, fault);
  }

  /** Adds its sums to those of another range, and returns itself without them. */
  CheckedRange leavingSumsTo(CheckedRange other, Manifest manifest) {
    other.sums.merge(sums);
    return new CheckedRange(
        from, members, others, TallyScheme.of(manifest).publicSums(), sealing, fault);
  }

  long to() {
    return from + members.length + others.size();
  }

  /** Throws an UncheckedIOException around a BadRecordException if it ends at an invalid entry. */
  void requireNoFault() {
    if (fault != null) {
      throw new UncheckedIOException(new BadRecordException(to(), fault));
    }
  }

  /** Joins neighbouring ranges, which it is given in order. */
  static final class Joiner {
    private final long from;
    private final IntStream.Builder members = IntStream.builder();
    private final SortedMap<Long, byte[]> others = new TreeMap<>();
    private final PublicSums sums;
    private Sealing sealing;

    Joiner(Manifest manifest, long from) {
      this.from = from;
      sums = TallyScheme.of(manifest).publicSums();
      sealing = Sealing.of(manifest.parameters().authorities(), List.of());
    }

    void add(CheckedRange next) {
      next.requireNoFault();
      Arrays.stream(next.members).forEach(members);
      others.putAll(next.others);
      sums.merge(next.sums);
      sealing = sealing.plus(next.sealing);
    }

    CheckedRange finish() {
      return new CheckedRange(from, members.build().toArray(), others, sums, sealing, null);
    }
  }

  void write(ByteWriter out) {
    out.u32(members.length);
    Arrays.stream(members).forEach(out::u32);
    out.u32(others.size());
    others.forEach((position, entry) -> out.u64(position).countedBytes(entry));
    sealing.write(out.countedBytes(sums.encode()));
  }

  /** Refuses a range that does not have exactly one entry at each of these positions. */
  static CheckedRange read(ByteReader in, Manifest manifest, long from, long to) {
    int ballots = in.u32();
    Require.that(ballots <= in.remaining() / Integer.BYTES, "its list of members is cut short");
    int[] members = IntStream.range(0, ballots).map(_ -> in.u32()).toArray();
    SortedMap<Long, byte[]> others = new TreeMap<>();
    for (int left = in.u32(); left > 0; left--) {
      long position = in.u64();
      long least = others.isEmpty() ? from : others.lastKey() + 1;
      Require.that(position >= least && position < to, "one of its entries is out of place");
      others.put(position, in.countedBytes(Entry.MAX_BYTES));
    }
    PublicSums sums = TallyScheme.of(manifest).publicSums(in.countedBytes(in.remaining()));
    Sealing sealing = Sealing.read(in, manifest.parameters().authorities());
    CheckedRange range = new CheckedRange(from, members, others, sums, sealing, null);
    Require.that(range.to() == to && sums.ballots() == ballots, "it does not fill its range");
    return range;
  }
}
