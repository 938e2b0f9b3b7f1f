package org.quorate.protocol.lab;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.quorate.group.Entropy;
import org.quorate.group.Scalar;
import org.quorate.protocol.Ballot;
import org.quorate.protocol.BallotLayout;
import org.quorate.protocol.BallotVerifier;
import org.quorate.protocol.Credential;
import org.quorate.protocol.Definition;
import org.quorate.protocol.Majority;
import org.quorate.protocol.MemberKey;
import org.quorate.protocol.Parameters;
import org.quorate.protocol.QuestionRule;
import org.quorate.protocol.Result;
import org.quorate.protocol.lab.LocalBooth.Party;

/** Measures what each party spends on one ballot, on the calling thread, from bytes to bytes. */
public final class Bench {
  /** The widest packing for a roll of 4.2 million, which gives 18 questions two lanes. */
  public static final int DEFAULT_ANSWERS_PER_LANE = 10;

  /** Past this, set-up takes longer than the measurement and the figures no longer change. */
  public static final int MAX_BATCH = 4096;

  /** A median needs a few rounds, however short the time given. */
  private static final int MIN_ROUNDS = 3;

  /**
   * Microseconds per ballot, each the median over the rounds.
   *
   * @param voter all of her steps, checks and signatures
   * @param mask one authority authenticating a request and issuing its mask
   * @param seal the sealer's three steps, with their authentication
   * @param verify decoding, signatures and proof
   */
  public record Costs(int ballotBytes, double voter, double mask, double seal, double verify) {}

  private final Rehearsal election;
  private final BallotVerifier verifier;
  private final List<Credential> credentials;
  private final int spoiled;
  private final boolean byOutsider;

  /**
   * Sets up an election of 18 questions with 7 authorities.
   *
   * @param abstain whether each question allows abstention
   * @param batch how many ballots each step handles in one call
   * @param spoiled how many of each verified batch have a bad proof
   * @param byOutsider whether those lack the member's signature too
   */
  public Bench(boolean abstain, int answersPerLane, int batch, int spoiled, boolean byOutsider) {
    if (batch < 1 || batch > MAX_BATCH || spoiled < 0 || spoiled > batch) {
      throw new IllegalArgumentException(
          "the batch must be from 1 to " + MAX_BATCH + ", and hold all the spoiled ballots");
    }
    Parameters standard = Rehearsal.standard(batch);
    election =
        Rehearsal.create(
            new Parameters(
                standard.authorities(),
                standard.threshold(),
                new BallotLayout(
                    Collections.nCopies(
                        standard.answers(),
                        QuestionRule.yesOrNo(abstain, Majority.MORE_THAN_HALF))),
                answersPerLane,
                batch,
                standard.version()),
            Entropy.secure());
    verifier = new BallotVerifier(election.manifest(), election);
    credentials = IntStream.range(0, batch).mapToObj(election::credential).toList();
    this.spoiled = spoiled;
    this.byOutsider = byOutsider;
  }

  /** Casts and verifies batches for about this long. The first call serves to warm the code. */
  public Costs run(Duration duration) {
    List<Costs> rounds = new ArrayList<>();
    long start = System.nanoTime();
    while (rounds.size() < MIN_ROUNDS || System.nanoTime() - start < duration.toNanos()) {
      rounds.add(round());
    }
    return new Costs(
        rounds.getFirst().ballotBytes,
        median(rounds, Costs::voter),
        median(rounds, Costs::mask),
        median(rounds, Costs::seal),
        median(rounds, Costs::verify));
  }

  private Costs round() {
    Parameters parameters = election.manifest().parameters();
    Stopwatch watch = new Stopwatch();
    List<MemberKey> keys =
        watch.run(Party.VOTER, () -> MemberKey.derive(election.manifest(), credentials));
    List<boolean[]> answers =
        keys.stream().map(_ -> Answers.random(parameters.layout(), Entropy.secure())).toList();
    List<byte[]> ballots =
        spoil(election.booth().cast(keys, answers, LocalBooth.Outage.NONE, watch));

    long start = System.nanoTime();
    long valid = verifier.verify(ballots).stream().filter(Result::ok).count();
    long verifyNanos = System.nanoTime() - start;
    if (valid != ballots.size() - spoiled) {
      throw new IllegalStateException("the verifier gave a wrong verdict, which is a bug");
    }
    double scale = 1000.0 * ballots.size();
    return new Costs(
        ballots.getFirst().length,
        watch.nanos(Party.VOTER) / scale,
        watch.nanos(Party.MASK) / scale / parameters.authorities(),
        watch.nanos(Party.SEALER) / scale,
        verifyNanos / scale);
  }

  /** Spreads the bad ballots evenly, which is the costliest place for them. */
  private List<byte[]> spoil(List<byte[]> good) {
    Definition definition = election.manifest().definition();
    MemberKey outsider =
        MemberKey.derive(definition, Credential.generate(definition, 0, 1)).getFirst();
    List<byte[]> ballots = new ArrayList<>(good);
    for (int i = 0; i < spoiled; i++) {
      int member = i * good.size() / spoiled;
      Ballot ballot = Ballot.decode(election.manifest().parameters(), good.get(member));
      MemberKey signer = byOutsider ? outsider : election.key(member);
      ballots.set(member, ballot.withTau(Scalar.random()).sign(election.manifest(), signer));
    }
    return ballots;
  }

  private static double median(List<Costs> rounds, ToDoubleFunction<Costs> cost) {
    return rounds.stream().mapToDouble(cost).sorted().toArray()[rounds.size() / 2];
  }

  private static final class Stopwatch implements LocalBooth.Meter {
    private final Map<Party, Long> nanos = new EnumMap<>(Party.class);

    @Override
    public <T> T run(Party party, Supplier<T> work) {
      long start = System.nanoTime();
      T value = work.get();
      nanos.merge(party, System.nanoTime() - start, Long::sum);
      return value;
    }

    long nanos(Party party) {
      return nanos.getOrDefault(party, 0L);
    }
  }
}
