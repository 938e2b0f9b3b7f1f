package org.quorate.audit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.election.SafeText;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.definition.Definition;

/**
 * Who sealed the ballots, and whose shares went into escrow. Members pick sealers at random, so a
 * sealer with far more than its share may be one that a coercer names, and one with far more escrow
 * slots may be leaving authorities out. Each list has a number for each authority, in order.
 *
 * @param escrowBySealer the escrow slots in the ballots that it sealed
 * @param escrowByAuthority the ballots in which its own slot is in escrow
 */
public record Sealing(
    List<Long> ballotsBySealer, List<Long> escrowBySealer, List<Long> escrowByAuthority) {
  private static final String ROW = "%11s %6s %14s %14s  %s";

  static Sealing of(int authorities, List<VerifiedBallot> ballots) {
    long[] sealed = new long[authorities];
    long[] bySealer = new long[authorities];
    long[] byAuthority = new long[authorities];
    for (VerifiedBallot ballot : ballots) {
      int sealer = ballot.ballot().sealer();
      sealed[sealer - 1]++;
      for (int j : Slot.authorities(ballot.ballot().slots(), Slot.Kind.ESCROW)) {
        bySealer[sealer - 1]++;
        byAuthority[j - 1]++;
      }
    }
    return new Sealing(list(sealed), list(bySealer), list(byAuthority));
  }

  Sealing plus(Sealing other) {
    return new Sealing(
        plus(ballotsBySealer, other.ballotsBySealer),
        plus(escrowBySealer, other.escrowBySealer),
        plus(escrowByAuthority, other.escrowByAuthority));
  }

  void write(ByteWriter out) {
    List.of(ballotsBySealer, escrowBySealer, escrowByAuthority)
        .forEach(row -> row.forEach(out::u64));
  }

  static Sealing read(ByteReader in, int authorities) {
    Supplier<List<Long>> row = () -> in.list(authorities, ByteReader::u64);
    return new Sealing(row.get(), row.get(), row.get());
  }

  /** A table for a terminal, of a log with at least one ballot. */
  List<String> lines(Definition definition) {
    long ballots = ballotsBySealer.stream().mapToLong(Long::longValue).sum();
    List<String> lines = new ArrayList<>();
    lines.add(ROW.formatted("sealed", "share", "escrow sealed", "own in escrow", "authority"));
    for (int j = 1; j <= ballotsBySealer.size(); j++) {
      long sealed = ballotsBySealer.get(j - 1);
      lines.add(
          ROW.formatted(
              CountTable.number(sealed),
              String.format(Locale.ROOT, "%.1f%%", 100.0 * sealed / ballots),
              CountTable.number(escrowBySealer.get(j - 1)),
              CountTable.number(escrowByAuthority.get(j - 1)),
              j + ". " + SafeText.blanked(definition.authority(j).name())));
    }
    return lines;
  }

  private static List<Long> list(long[] counts) {
    return Arrays.stream(counts).boxed().toList();
  }

  private static List<Long> plus(List<Long> left, List<Long> right) {
    return IntStream.range(0, left.size()).mapToObj(j -> left.get(j) + right.get(j)).toList();
  }
}
