package org.quorate.protocol.definition;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.protocol.standby.Fixtures;

class TermsTest {
  private static final Definition NEW = Fixtures.MANIFEST.definition();
  private static final Definition OLD = NEW.with(1, Terms.NONE);

  @Test
  void bothVersionsKeepTheirBytes() {
    assertEquals(2, Definition.decode(NEW.encode()).version());
    Definition old = Definition.decode(OLD.encode());
    assertEquals(1, old.version());
    assertEquals(0, old.minimumTurnout());
    assertArrayEquals(OLD.encode(), old.encode());
    assertEquals(
        7, Definition.decode(withTerms("01" + "0100000004" + "00000007")).minimumTurnout());
  }

  @ParameterizedTest
  @CsvSource({"1,1", "5,3", "19,10", "20,10", "100,10", "101,11", "4200000,420000"})
  void anEarlyCloseNeedsATenthOfTheRollAndOnASmallRollMore(int members, int ballots) {
    assertEquals(ballots, Definition.defaultMinimumTurnout(members));
  }

  @ParameterizedTest
  @CsvSource({
    "00, is missing",
    "0101000000047fffffff, must be from 0",
    "0101000000050000000700, follow its end",
    "02010000000400000007010000000400000007, out of order",
    "02010000000400000007ff00000000, needs a later release"
  })
  void wrongTermsAreRefused(String terms, String cause) {
    String message =
        assertThrows(IllegalArgumentException.class, () -> Definition.decode(withTerms(terms)))
            .getMessage();
    assertTrue(message.contains(cause), message);
  }

  @Test
  void eachAuthorityMayNameOneReplicaOfItsOwn() {
    List<Integer> own = new ArrayList<>(Collections.nCopies(NEW.authorities().size(), 0));
    own.set(1, 1);
    Definition read = Definition.decode(NEW.with(Term.OWN_REPLICAS, List.copyOf(own)).encode());
    assertEquals(own, read.terms().get(Term.OWN_REPLICAS).orElseThrow());
    assertThrows(IllegalArgumentException.class, () -> NEW.with(Term.OWN_REPLICAS, List.of(1)));
    for (int wrong : List.of(1, NEW.replicas().size() + 1)) {
      own.set(0, wrong);
      assertThrows(
          IllegalArgumentException.class, () -> NEW.with(Term.OWN_REPLICAS, List.copyOf(own)));
    }
  }

  private static byte[] withTerms(String hex) {
    byte[] start = OLD.encode();
    byte[] terms = HexFormat.of().parseHex(hex);
    byte[] bytes = Arrays.copyOf(start, start.length + terms.length);
    System.arraycopy(terms, 0, bytes, start.length, terms.length);
    bytes[0] = 2;
    return bytes;
  }
}
