package org.quorate.lab.drill.workload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.quorate.lab.drill.workload.Arrival.Behaviour;
import org.quorate.lab.drill.workload.Workload.Phase;
import org.quorate.lab.fixture.memory.Answers;

/**
 * Who arrives when, and what she answers: a pure function of the workload. Every load generator
 * draws the whole schedule and keeps the members of its share, so the shares together are exactly
 * the schedule of a single generator.
 */
public final class Schedule {
  private static final int BOOTHS_PER_REPLICA = 2;

  /** A malformed ballot comes this long before its member's real one, which must still count. */
  private static final long MALFORMED_LEAD_MICROS = 2_000_000;

  /** A repeat comes from a member who arrived at least this long before. */
  private static final long REPEAT_LAG_MICROS = 500_000;

  private static final double READING_SIGMA = 0.5;

  /** A member looks over her answers for this long, or a quarter of her time if that is less. */
  private static final long REVIEW_MICROS = 5_000_000;

  /** A member who does so for less than this is hasty. */
  private static final long HASTY_MICROS = 1_000_000;

  /** Members keep their pace for this long after the close, the last arrival and the last fault. */
  private static final long UNHURRIED_MICROS = 10_000_000;

  /** From then on, those who still read do so this many times as fast. */
  private static final int HURRY = 20;

  private static final List<Behaviour> SPOILS =
      List.of(Behaviour.BAD_PROOF, Behaviour.BAD_SHARE, Behaviour.BAD_SIGNATURE);

  private Schedule() {}

  /** How many booths there are. Booth b, from 0, prefers replica {@code b mod replicas + 1}. */
  public static int booths(Workload workload) {
    return workload.replicas() * BOOTHS_PER_REPLICA;
  }

  /** The arrivals of share {@code share} (from 1) of {@code shares}, in order of time. */
  public static List<Arrival> draw(Workload workload, int share, int shares) {
    SplittableRandom random = new SplittableRandom(workload.seed());
    long[] times = times(workload, random.split());
    int[] roll = IntStream.range(0, workload.members()).toArray();
    int booths = booths(workload);
    Zipf boothSkew = new Zipf(booths, workload.boothZipf());
    Zipf repeatSkew = new Zipf(times.length, workload.repeatZipf());
    int[] casters = new int[times.length];
    int casterCount = 0;
    int settled = 0;
    List<Arrival> kept = new ArrayList<>();
    List<Arrival> drawn = new ArrayList<>();
    for (int i = 0; i < times.length; i++) {
      long at = times[i];
      int pick = random.nextInt(i, roll.length);
      int member = roll[pick];
      roll[pick] = roll[i];
      roll[i] = member;
      int booth = boothSkew.draw(random, booths);
      Behaviour behaviour = behaviour(workload, random.nextDouble());
      if (behaviour == Behaviour.VOTE && member < Amending.spares(workload)) {
        behaviour = Behaviour.AMEND;
      }
      if (shareOf(member, shares) == share) {
        drawn.add(new Arrival(at, castMicros(workload, member, at), behaviour, member, booth));
      }
      if (behaviour != Behaviour.ABANDON) {
        casters[casterCount++] = i;
      }
      for (int n = count(workload.malformedShare(), random); n > 0; n--) {
        long early = at - Math.min(MALFORMED_LEAD_MICROS, at / 2);
        drawn.add(
            new Arrival(early, early, SPOILS.get(random.nextInt(SPOILS.size())), member, booth));
      }
      while (settled < casterCount && times[casters[settled]] <= at - REPEAT_LAG_MICROS) {
        settled++;
      }
      for (int n = count(workload.repeatShare(), random); n > 0 && settled > 0; n--) {
        int repeater = roll[casters[repeatSkew.draw(random, settled)]];
        drawn.add(new Arrival(at, at, Behaviour.REPEAT, repeater, boothSkew.draw(random, booths)));
      }
      for (Arrival arrival : drawn) {
        if (shareOf(arrival.member(), shares) == share) {
          kept.add(arrival);
        }
      }
      drawn.clear();
    }
    kept.sort(Comparator.comparingLong(Arrival::atMicros));
    return kept;
  }

  /** A member's answers, one character {@code 0} or {@code 1} for each counted bit. */
  public static String answers(Workload workload, int member) {
    return digits(workload, drawBoxes(workload, member, 1));
  }

  /** The answers of her racing or repeated ballot. They differ, so a mix-up shows in the tally. */
  public static String secondAnswers(Workload workload, int member) {
    List<List<Integer>> first = drawBoxes(workload, member, 1);
    List<List<Integer>> second = drawBoxes(workload, member, 2);
    for (int q = 0; q < second.size() && second.equals(first); q++) {
      double share = workload.yesShare().get(q);
      if (share > 0 && share < 1) {
        second.set(q, workload.kind(q).otherThan(second.get(q)));
      }
    }
    return digits(workload, second);
  }

  /** Whether she is one of those who reload the page while they wait. */
  public static boolean reloads(Workload workload, int member) {
    return drawsOf(workload, member, 4).nextDouble() < workload.reloadShare();
  }

  /** Whether she runs the real client. The others keep no secret, and cost a generator less. */
  public static boolean isReal(Workload workload, int member) {
    return drawsOf(workload, member, 20).nextDouble() < workload.realPart();
  }

  /** For how long before Cast she is shown her answers. */
  public static long reviewMicros(Workload workload, int member) {
    long usual = Math.min(REVIEW_MICROS, readingMicros(workload, member) / 4);
    SplittableRandom random = drawsOf(workload, member, 5);
    return random.nextDouble() < workload.hastyShare()
        ? Math.min(usual, random.nextLong(HASTY_MICROS))
        : usual;
  }

  /** Whether her session has less than a second before Cast. */
  public static boolean isHasty(Workload workload, int member) {
    return reviewMicros(workload, member) < HASTY_MICROS;
  }

  /** The round trip that the drill adds between every site and this member, or this booth. */
  public static Duration roundTrip(Workload workload, int member) {
    Workload.Spread spread = workload.memberRoundTripMs();
    return Duration.ofMillis(
        spread == null
            ? workload.roundTripMs()
            : drawsOf(workload, member, 6).nextInt(spread.from(), spread.to() + 1));
  }

  /** The sealer that she tries first, if the workload skews that. Authority 1 gets the most. */
  public static OptionalInt firstSealer(Workload workload, int member) {
    int count = Workload.AUTHORITIES;
    return workload.sealerZipf() == 0
        ? OptionalInt.empty()
        : OptionalInt.of(
            1 + new Zipf(count, workload.sealerZipf()).draw(drawsOf(workload, member, 7), count));
  }

  /** Her share, from 1. Mixed, since servers are chosen by member index and it should use all. */
  public static int shareOf(int member, int shares) {
    return (int) (((member * 0x9E3779B97F4A7C15L) >>> 33) % shares) + 1;
  }

  /** A slow reader would hold every machine for minutes after all others have finished. */
  private static long castMicros(Workload workload, int member, long arrivedMicros) {
    long read = arrivedMicros + readingMicros(workload, member);
    long over = Math.round(workload.lastEventS() * 1e6) + UNHURRIED_MICROS;
    return read <= over ? read : over + (read - over) / HURRY;
  }

  /** Log-normal, with the workload's reading time as its median. */
  private static long readingMicros(Workload workload, int member) {
    if (workload.readingS() == 0) {
      return 0;
    }
    double factor = StrictMath.exp(READING_SIGMA * drawsOf(workload, member, 3).nextGaussian());
    return Math.round(workload.readingS() * factor * 1e6);
  }

  /** One of a member's own streams of random numbers, which no other draw disturbs. */
  private static SplittableRandom drawsOf(Workload workload, int member, long stream) {
    long base = new SplittableRandom(workload.seed()).nextLong();
    return new SplittableRandom(base + (stream << 32) + member).split();
  }

  private static List<List<Integer>> drawBoxes(Workload workload, int member, long ballot) {
    SplittableRandom random = drawsOf(workload, member, ballot);
    List<List<Integer>> boxes = new ArrayList<>();
    for (double share : workload.yesShare()) {
      boxes.add(workload.kind(boxes.size()).draw(share, random));
    }
    return boxes;
  }

  private static String digits(Workload workload, List<List<Integer>> boxes) {
    return Answers.format(workload.layout().mark(boxes));
  }

  /** Poisson times, by inverting each phase's cumulative rate. They stop if the roll runs out. */
  private static long[] times(Workload workload, SplittableRandom random) {
    LongStream.Builder times = LongStream.builder();
    double start = 0;
    for (Phase phase : workload.phases()) {
      double from = phase.fromPerS();
      double slope = (phase.toPerS() - from) / phase.seconds();
      for (double due = gap(random); due < phase.expectedVoters(); due += gap(random)) {
        double rate = Math.sqrt(Math.max(0, from * from + 2 * slope * due));
        times.add(Math.round((start + 2 * due / (from + rate)) * 1e6));
      }
      start += phase.seconds();
    }
    long[] all = times.build().toArray();
    return Arrays.copyOf(all, Math.min(all.length, workload.members()));
  }

  private static double gap(SplittableRandom random) {
    return -StrictMath.log(1 - random.nextDouble());
  }

  private static int count(double mean, SplittableRandom random) {
    return (int) (mean + random.nextDouble());
  }

  private static Behaviour behaviour(Workload workload, double draw) {
    if (draw < workload.raceShare()) {
      return Behaviour.RACE;
    }
    if (draw < workload.raceShare() + workload.abandonShare()) {
      return Behaviour.ABANDON;
    }
    if (draw < workload.raceShare() + workload.abandonShare() + workload.lostReplyShare()) {
      return Behaviour.LOSE_REPLY;
    }
    return Behaviour.VOTE;
  }
}
