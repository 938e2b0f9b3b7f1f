package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.codesIn;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.election.ElectionFolder;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.roll.Credential;

/** Rounds of random changes, each ending in the loss of the board and of the registrar's file. */
@Timeout(300)
class RepeatedRestoresTest extends RestoreFixture {
  private static final int MEMBERS = 40;
  private static final int ROUNDS = 3;

  private final Random random = new Random(Long.getLong("restore.seed", 1));

  /** The roll index of every code that each person was given, the latest last. */
  private final Map<String, List<Integer>> codes = new TreeMap<>();

  private final Set<String> offTheRoll = new HashSet<>();
  private Manifest manifest;
  private int entries = 1;

  @Override
  String settings(int registrars, int spares) {
    return super.settings(registrars, spares) + "\nmembers = " + MEMBERS;
  }

  private void note(String id, String code) {
    codes
        .computeIfAbsent(id, _ -> new ArrayList<>())
        .add(Credential.parse(manifest, code).member());
  }

  private void change(List<String> few, int times) {
    for (int i = 0; i < times; i++) {
      String id = few.get(random.nextInt(few.size()));
      if (offTheRoll.remove(id)) {
        note(id, codesIn(roll(0, 1, "add", id, SITE)).getFirst());
      } else if (offTheRoll.isEmpty() && random.nextInt(4) == 0) {
        roll(0, 1, "revoke", id);
        offTheRoll.add(id);
      } else {
        note(id, codesIn(roll(0, 1, "replace", id, SITE)).getFirst());
      }
      entries++;
    }
  }

  private void assertOneCodeEach() throws IOException {
    CredentialStates states = small.states();
    BitSet good = (BitSet) states.activated().clone();
    good.set(0, MEMBERS);
    good.andNot(states.revoked());
    BitSet wanted = new BitSet();
    codes.forEach((id, hers) -> wanted.set(hers.getLast(), !offTheRoll.contains(id)));
    assertEquals(wanted, good);
    List<Integer> all = codes.values().stream().flatMap(List::stream).toList();
    assertEquals(all.size(), Set.copyOf(all).size(), "a code went out twice");
  }

  @Test
  void eachPersonKeepsJustHerLatestCode() throws Exception {
    List<String> ids = IntStream.range(0, MEMBERS).mapToObj(i -> "M" + (10 + i)).toList();
    open(1, 100, "member_id\n" + String.join("\n", ids) + "\n");
    manifest = ElectionFolder.readManifest(small.election);
    for (int row = 0; row < MEMBERS; row++) {
      note(ids.get(row), firstCode(row));
    }
    backUp(1);

    for (int round = 0; round < ROUNDS; round++) {
      List<String> few = ids.subList(round, round + 3);
      change(few, random.nextInt(3));
      small.vote(0, firstCode(MEMBERS - 1 - round));
      mirror("copy-" + round, ++entries);
      change(few, 1 + random.nextInt(3));
      awaitCounted(entries);
      change(few, 1 + random.nextInt(2));
      lose(secret(1));
      Files.copy(secret(0), secret(1));
      switch (round) {
        case 0 -> loseDisksUnseen();
        case 1 -> loseDisksAfterTheHead();
        default -> loseDisks();
      }
      loseMachines(AUTHORITIES[round]);
      restoreAll(entries, from("copy-" + round), "--era=" + round);
      assertOneCodeEach();
    }
  }
}
