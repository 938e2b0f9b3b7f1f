package org.quorate.lab.drill.load;

import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.quorate.protocol.batch.StagedBatch;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.escrow.EscrowProver;
import org.quorate.protocol.masking.Blame;
import org.quorate.protocol.masking.Prover;
import org.quorate.protocol.masking.Step;
import org.quorate.protocol.masking.Voter;
import org.quorate.protocol.masking.VoterSession;
import org.quorate.protocol.roll.MemberMessage;

/**
 * Voters of version 3, of whom only a sample check their sealed ballots. The others send the same
 * bytes, so no server can tell them apart. The drill's tally still shows a ballot that was changed.
 */
final class SampledVoter extends Voter {
  private final Voter trusting;
  private final IntPredicate checks;

  /** {@code checks} says which members are in the sample. */
  SampledVoter(Manifest manifest, IntPredicate checks) {
    super(manifest, new EscrowProver(manifest));
    trusting = new Voter(manifest, new Unchecked(new EscrowProver(manifest)));
    this.checks = checks;
  }

  @Override
  public List<Step<byte[]>> finish(List<In<byte[]>> sealReplies) {
    Predicate<In<byte[]>> sampled = in -> checks.test(in.session().member());
    Iterator<Step<byte[]>> checked =
        super.finish(sealReplies.stream().filter(sampled).toList()).iterator();
    Iterator<Step<byte[]>> trusted =
        trusting.finish(sealReplies.stream().filter(sampled.negate()).toList()).iterator();
    return sealReplies.stream().map(in -> (sampled.test(in) ? checked : trusted).next()).toList();
  }

  private record Unchecked(EscrowProver prover) implements Prover {
    @Override
    public StagedBatch<MemberMessage.Draft> commit(List<In<boolean[]>> answers) {
      return prover.commit(answers);
    }

    @Override
    public StagedBatch<MemberMessage.Draft> respond(
        List<In<byte[]>> commitReplies, BiConsumer<VoterSession, List<Blame>> liars) {
      return prover.respond(commitReplies, liars);
    }

    @Override
    public StagedBatch<MemberMessage.Draft> finish(List<In<byte[]>> sealReplies) {
      return prover.finishUnchecked(sealReplies);
    }
  }
}
