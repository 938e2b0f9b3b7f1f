package org.quorate.protocol.lab;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.quorate.protocol.Parameters;

/**
 * Voting software that a coercer might supply. Each makes a valid ballot. All but the first try to
 * pin the voter down, by hiding a hash of what she was shown in choices that reach the ballot.
 */
public enum Program {
  /** Its choices come from a seed that the coercer picked. */
  PLAIN(1),
  /** Its shares, its proof's randomness and its challenge are the hash. */
  HASH_IN_CHOICES(1),
  /** The same, and the hash also picks which authorities go on standby. */
  HASH_IN_STANDBY(1),
  /** The same as the second, and it asks each authority for many masks and lets the hash pick. */
  HASH_IN_SERIALS(64),
  /** The same as the second, and the nonce of its signature on the ballot is a hash too. */
  HASH_IN_SIGNATURE(1);

  /**
   * What a program was shown before its commit.
   *
   * @param offers each present authority's mask replies
   */
  record Shown(byte[] openReply, SortedMap<Integer, List<byte[]>> offers) {}

  /**
   * What it decided.
   *
   * @param picks for each fresh slot, which of that authority's offers it uses
   * @param seed the source of all its other choices
   */
  record Plan(SortedMap<Integer, Integer> picks, byte[] seed) {
    Set<Integer> standby(Parameters parameters) {
      return others(parameters, picks.keySet());
    }
  }

  private final int masksEach;

  Program(int masksEach) {
    this.masksEach = masksEach;
  }

  /** Reads what {@link #toString} gives. */
  public static Program named(String name) {
    return Arrays.stream(values())
        .filter(program -> program.toString().equals(name))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("the program must be one of " + List.of(values())));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** How many masks it asks of each authority. */
  int masksEach() {
    return masksEach;
  }

  Plan plan(Parameters parameters, byte[] seed, Shown shown) {
    HashStream hash = HashStream.of(seed);
    SortedMap<Integer, List<byte[]>> sorted = new TreeMap<>();
    // By serial, so that a forger gains nothing by changing the order of the replies.
    shown.offers.forEach((j, all) -> sorted.put(j, all.stream().sorted(Arrays::compare).toList()));
    if (this != PLAIN) {
      hash.absorb(shown.openReply);
      sorted.values().forEach(all -> all.forEach(hash::absorb));
    }
    Set<Integer> standby = others(parameters, sorted.keySet());
    if (this == HASH_IN_STANDBY) {
      standby = topUp(parameters, standby, parameters.maxStandby(), hash);
    }
    SortedMap<Integer, Integer> picks = new TreeMap<>();
    for (int j : others(parameters, standby)) {
      List<byte[]> all = sorted.getOrDefault(j, List.of());
      byte[] picked = all.get(hash.nextInt(all.size()));
      picks.put(j, shown.offers.getOrDefault(j, List.of()).indexOf(picked));
    }
    return new Plan(picks, hash.nextSeed());
  }

  /** Adds random authorities to a set until it has this size. */
  static Set<Integer> topUp(
      Parameters parameters, Set<Integer> some, int size, RandomGenerator random) {
    List<Integer> rest = new ArrayList<>(others(parameters, some));
    Collections.shuffle(rest, random);
    Set<Integer> all = new TreeSet<>(some);
    all.addAll(rest.subList(0, Math.max(0, size - some.size())));
    return all;
  }

  static Set<Integer> others(Parameters parameters, Set<Integer> some) {
    Set<Integer> others = new TreeSet<>();
    for (int j = 1; j <= parameters.authorities(); j++) {
      if (!some.contains(j)) {
        others.add(j);
      }
    }
    return others;
  }
}
