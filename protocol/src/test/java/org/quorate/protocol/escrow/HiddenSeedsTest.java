package org.quorate.protocol.escrow;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.quorate.protocol.escrow.Sitting.ELECTION;
import static org.quorate.protocol.escrow.Sitting.MANIFEST;
import static org.quorate.protocol.escrow.Sitting.SEALER;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.quorate.group.Entropy;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.protocol.masking.Blame;
import org.quorate.protocol.masking.CommitReply;
import org.quorate.protocol.masking.HiddenSeeds;
import org.quorate.protocol.masking.MaskJob;
import org.quorate.protocol.masking.MaskNote;
import org.quorate.protocol.masking.MaskReply;
import org.quorate.protocol.masking.UnwrapKey;
import org.quorate.protocol.masking.Voter;
import org.quorate.protocol.masking.VoterSession;

/** What a sealer tells authorities, and one that gives authority 3 or her a false seed or hash. */
class HiddenSeedsTest {
  private final Sitting sitting = new Sitting(Sitting.ONE);
  private final UnwrapKey key = UnwrapKey.draw(1, Entropy.secure()).getFirst();
  private final HiddenSeeds others = HiddenSeeds.of(MANIFEST, Scalar.random());

  @Test
  void aNoteOpensOnlyIfItsAuthorityWasToldTheSeedWhoseHashSheHas() {
    byte[] real = sitting.opened.hiddenSeeds().get(3);
    assertEquals(Set.of(3), unwrap(real).keySet());
    assertEquals(Map.of(), unwrap(others.get(3)));
    assertEquals(Map.of(), unwrap(sitting.opened.hiddenSeeds().get(4)));
    showHerAFalseHash();
    assertEquals(Map.of(), unwrap(real));
  }

  /** Or the sealer could make honest helpers witness that an honest authority is silent. */
  @Test
  void aHelpersNoteOpensWhateverHashTheSealerShowedHer() {
    showHerAFalseHash();
    take(unwrap(null));
    assertArrayEquals(Sitting.ANSWERS, ELECTION.read(sitting.ballot()));
  }

  @Test
  void aSealerThatGivesBothAFalseSeedAndRevealsItsKeyIsBlamedAlone() {
    showHerAFalseHash();
    take(unwrap(others.get(3)));
    CommitReply reply = sitting.sendCommit(sitting.commit()).value();
    assertInstanceOf(CommitReply.Mismatch.class, reply);
    List<Blame> blame = sitting.respond(reply).blame();
    assertEquals(List.of(SEALER), blame.stream().map(Blame::authority).toList());
    assertEquals(Blame.Role.SEALER, blame.getFirst().role());
  }

  /**
   * Nothing proves that an authority holds its session key. One that lists a multiple of another's
   * could divide the sealer's product by that factor, and so have the other's seed.
   */
  @Test
  void theSealerTellsNoAuthorityTheProductOfItsListedKey() {
    for (int j = 1; j <= MANIFEST.parameters().authorities(); j++) {
      Point product = Point.decode(sitting.name.id()).multiply(ELECTION.secrets(j).session());
      assertFalse(Arrays.equals(product.encode(), sitting.opened.job(j, null).hiddenSeed()));
    }
  }

  private void showHerAFalseHash() {
    VoterSession.Gathering real = sitting.session.take(VoterSession.Gathering.class);
    List<byte[]> hashes = new ArrayList<>(real.seedHashes());
    hashes.set(2, others.hashes(MANIFEST).get(2));
    sitting.session.advance(new VoterSession.Gathering(real.name(), real.blinders(), hashes));
  }

  private Map<Integer, byte[]> unwrap(byte @Nullable [] told) {
    MaskJob job = new MaskJob(1, SEALER, sitting.name.id(), key.wrapKey(), told);
    Voter.Wrapped wrapped = new Voter.Wrapped(key, Map.of(3, Sitting.note(3, job, mask -> mask)));
    return sitting.step(sitting.voter::unwrap, wrapped).value();
  }

  private void take(Map<Integer, byte[]> opened) {
    assertEquals(Set.of(3), opened.keySet());
    MaskNote note = MaskNote.decode(MANIFEST.parameters(), List.copyOf(opened.values()).getFirst());
    sitting.masks.put(3, MaskReply.decode(Sitting.SHAPE, note.mask()));
  }
}
