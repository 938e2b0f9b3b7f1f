package org.quorate.replica.sequencer;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.TreeHead;

class ReplicaStateTest {
  @ParameterizedTest
  @CsvSource({
    "abstains,                     STARTING,             false",
    "abstains awaits,              AWAITING_AUTHORITIES, false",
    "abstains awaits lacks,        BEHIND_A_WITNESS,     false",
    "abstains awaits joining,      JOINING,              false",
    "abstains joining damaged,     DAMAGED,              false",
    "abstains damaged alone,       RESTORED_ALONE,       false",
    "caughtUp abstains,            ABSTAINING,           true",
    "caughtUp,                     VOTING,               true",
    "caughtUp damaged,             DAMAGED,              true",
    "caughtUp lacks,               BEHIND_A_WITNESS,     false",
    "caughtUp damaged retired,     RETIRED,              false"
  })
  void theStateFollowsFromTheFacts(String words, ReplicaState state, boolean serves) {
    List<String> is = List.of(words.split(" ", -1));
    var head = new Witnesses.Saved("authority-1", new TreeHead(9, Merkle.EMPTY), new byte[1]);
    var facts =
        new ReplicaState.Facts(
            is.contains("retired"),
            is.contains("alone"),
            is.contains("damaged"),
            is.contains("joining"),
            is.contains("caughtUp"),
            is.contains("abstains"),
            is.contains("lacks") ? head : null,
            is.contains("awaits") ? 1 : 0);
    assertEquals(state, facts.state());
    assertEquals(serves, facts.serves());
  }
}
