package org.quorate.protocol.standby;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.quorate.group.Scalar;
import org.quorate.lab.fixture.memory.Unwrapped;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.masking.MaskReply;
import org.quorate.protocol.masking.TrialOrder;
import org.quorate.protocol.scheme.BallotScheme;

class TrialOrderTest {
  private final Manifest manifest = Fixtures.ELECTION.manifest();
  private final TrialOrder trial = BallotScheme.of(manifest).trialOrder(2);

  @Test
  void onlyAMaskThatAMemberCouldUsePasses() {
    assertTrue(trial.isGood(3, note(mask -> mask)));
    assertFalse(trial.isGood(4, note(mask -> mask)), "another authority's");
    assertFalse(trial.isGood(3, new byte[0]), "none");
    assertFalse(
        trial.isGood(
            3,
            note(
                m ->
                    new MaskReply(
                        m.serial(),
                        m.mask(),
                        m.rho().add(Scalar.ONE),
                        m.commitment(),
                        m.signature()))),
        "not the committed one");
    assertFalse(
        trial.isGood(
            3,
            note(m -> new MaskReply(m.serial(), m.mask(), m.rho(), m.commitment(), new byte[64]))),
        "not signed");
  }

  private byte[] note(UnaryOperator<MaskReply> change) {
    return BallotScheme.of(manifest)
        .issuer(3, Fixtures.ELECTION.secrets(3))
        .issue(List.of(trial.job()), (_, mask) -> Unwrapped.note(change.apply(mask)))
        .getFirst()
        .value();
  }
}
