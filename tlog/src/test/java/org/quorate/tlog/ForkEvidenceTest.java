package org.quorate.tlog;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ForkEvidenceTest {
  private static final int SHARED = 6;
  private static final int SIZE = 18;

  private final TestLog log = new TestLog(4);
  private final MerkleTree left = TestLog.branch("left", SHARED, SIZE);
  private final MerkleTree right = TestLog.branch("right", SHARED, SIZE);

  private ForkEvidence reread(ForkEvidence evidence) {
    return ForkEvidence.verify(evidence.encode(), log.policy);
  }

  @Test
  void aForkAtAnyTwoSizesNamesExactlyTheDoubleSigners() {
    for (int small = SHARED + 1; small <= SIZE; small++) {
      SignedHead smaller = log.sign(left.head(small), 1, 2, 3);
      for (int large = small; large <= SIZE; large++) {
        ForkEvidence evidence =
            reread(ForkEvidence.between(smaller, log.sign(right.head(large), 4, 2, 3), right));
        assertTrue(evidence.isFork());
        assertEquals(Set.of(2, 3), evidence.doubleSigners());
      }
    }
  }

  @Test
  void noFileMakesEvidenceOutOfOneHistory() {
    for (int small = 1; small <= SIZE; small++) {
      SignedHead smaller = log.sign(left.head(small), 1, 2, 3);
      SignedHead larger = log.sign(left.head(SIZE), 1, 2, 3);
      for (Tree rootFrom : List.of(left, right)) {
        for (Tree proofFrom : List.of(left, right)) {
          String file =
              "quorate/fork-evidence@v1\ncontext \nsmaller %s\nlarger %s\nroot %s\n%s"
                  .formatted(
                      StrictText.base64(smaller.note()),
                      StrictText.base64(larger.note()),
                      rootFrom.root(small).base64(),
                      proofFrom.consistency(small, SIZE).stream()
                          .map(hash -> "proof " + hash.base64() + "\n")
                          .collect(Collectors.joining()));
          String cause =
              assertThrows(
                      IllegalArgumentException.class,
                      () -> ForkEvidence.verify(file.getBytes(US_ASCII), log.policy))
                  .getMessage();
          assertTrue(cause.contains("one history") || cause.contains("does not show"), cause);
        }
      }
    }
  }

  @Test
  void aLoneSignerIsNamedOnlyIfItSignedBoth() {
    SignedHead certified = log.sign(left.head(9), 1, 2, 3);
    ForkEvidence both = reread(ForkEvidence.atOneSize(log.sign(right.head(9), 3), certified));
    assertFalse(both.isFork());
    assertEquals(Set.of(3), both.doubleSigners());
    // Replica 4 may be honest: this could be a real fork's head with signatures stripped off.
    ForkEvidence one = reread(ForkEvidence.between(certified, log.sign(right.head(12), 4), right));
    assertEquals(Set.of(), one.doubleSigners());
    assertThrows(
        IllegalArgumentException.class,
        () -> ForkEvidence.atOneSize(log.sign(left.head(9), 1), log.sign(right.head(9), 4)));
  }

  @Test
  void aFileCarriesItsContextAndFailsWithAnyOtherByteChanged() {
    byte[] context = {1, 2, 3};
    byte[] file =
        ForkEvidence.between(
                log.sign(left.head(7), 1, 2, 3), log.sign(right.head(13), 2, 3, 4), right)
            .withContext(context)
            .encode();
    assertArrayEquals(context, ForkEvidence.context(file));
    for (int at = new String(file, US_ASCII).indexOf("smaller"); at < file.length; at++) {
      byte[] changed = file.clone();
      changed[at] ^= 1;
      try {
        // A changed key name makes a stranger's signature, which is ignored and names nobody.
        ForkEvidence weaker = ForkEvidence.verify(changed, log.policy);
        assertFalse(weaker.isFork());
        assertTrue(Set.of(2, 3).containsAll(weaker.doubleSigners()));
      } catch (IllegalArgumentException expected) {
        // Every other change is refused.
      }
    }
  }
}
