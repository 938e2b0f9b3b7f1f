package org.quorate.protocol.lab;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.quorate.group.Entropy;
import org.quorate.group.Scalar;
import org.quorate.protocol.BallotLayout;
import org.quorate.protocol.Majority;
import org.quorate.protocol.QuestionRule;
import org.quorate.protocol.lab.Transcript.Setup;

/**
 * One run of the argument for receipt-freeness: what a coercer makes of a true transcript and of
 * one forged for another answer to every question, alone and then with the sealer's secret k as a
 * control.
 */
public record CoercionTrial(
    boolean forgedBeforeCommit,
    boolean acceptsTruth,
    boolean acceptsLie,
    boolean acceptsTruthGivenK,
    boolean acceptsLieGivenK) {

  /** Of seven authorities: none away, one, and the most with which a member can still vote. */
  public static final List<Set<Integer>> OUTAGES = List.of(Set.of(), Set.of(5), Set.of(2, 3, 7));

  /** A question of each kind. */
  public static final BallotLayout EVERY_KIND =
      new BallotLayout(
          List.of(
              QuestionRule.PLAIN,
              QuestionRule.yesOrNo(true, Majority.MORE_THAN_HALF),
              QuestionRule.among(List.of("A", "B", "C"), 1, Majority.PLURALITY),
              QuestionRule.among(List.of("A", "B", "C", "D", "E"), 3, Majority.PLURALITY)));

  /** Member 0 votes at random, through authority 1. */
  public static CoercionTrial run(Rehearsal election, Program program, Set<Integer> absent) {
    BallotLayout layout = election.manifest().parameters().layout();
    boolean[] real = Answers.random(layout, Entropy.secure());
    boolean[] claimed = Answers.otherThan(layout, real, Entropy.secure());
    Setup setup =
        new Setup(
            election.manifest(), election.credential(0), program, Entropy.bytes(Scalar.BYTES), 1);
    RehearsalBooth booth = new RehearsalBooth(election, absent);
    Transcript truth = Recorder.record(setup, real, booth);
    boolean before = program == Program.HASH_IN_SERIALS || program == Program.HASH_IN_SIGNATURE;
    RehearsalBooth liars = before ? new RehearsalBooth(election, absent) : booth;
    Transcript lie =
        before
            ? Forger.deceive(setup, real, claimed, liars)
            : Forger.forge(truth, claimed).orElseThrow();
    if (!Arrays.equals(election.read(lie.ballot()), real)) {
      throw new IllegalStateException("the forgery changed her vote, which is a bug");
    }
    return new CoercionTrial(
        before,
        Coercer.objection(truth, null).isEmpty(),
        Coercer.objection(lie, null).isEmpty(),
        Coercer.objection(truth, booth.sealerSecret()).isEmpty(),
        Coercer.objection(lie, liars.sealerSecret()).isEmpty());
  }

  /** Whether he took both alike, and the control caught the lie alone. */
  public boolean held() {
    return acceptsTruth && acceptsLie && acceptsTruthGivenK && !acceptsLieGivenK;
  }
}
