package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.client.orders.Willingness;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Caller;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;

class WillingAuthoritiesTest {
  private static Definition definition;

  private WillingAuthorities worker = new WillingAuthorities(definition);

  @BeforeAll
  static void define(@TempDir Path dir) throws IOException {
    definition = LocalElection.offline(7, 4).members(2).create(dir).folder().definition();
  }

  private Response call(Pin caller, String numbers) {
    return worker.answer(
        new Request(
            "POST", Willingness.PATH + numbers, new byte[0], Map.of(), new Caller(0, caller)));
  }

  /** One unbroken time of one authority. */
  private final class Spell {
    final int authority;
    final long deadline;
    String last = Willingness.FIRST_CALL;
    boolean shared;

    Spell(int authority, long deadline) {
      this.authority = authority;
      this.deadline = deadline;
    }

    int deliver(String echo) {
      Response reply = call(Pin.of(definition.authority(authority).pin()), deadline + "/" + echo);
      last = reply.text().strip();
      return reply.status();
    }
  }

  private record Sent(Spell by, String echo) {}

  /** Calls are delayed and reordered, and the worker restarts. */
  @Test
  void itSaysYesOnlyToOneOfFourThatWereWillingAtOnceAndInTheEndToAllOfThem() {
    int confirmed = 0;
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      worker = new WillingAuthorities(definition);
      Spell[] willing = new Spell[6];
      List<Sent> onTheirWay = new ArrayList<>();
      for (int step = 0; step < 300; step++) {
        int j = 1 + random.nextInt(5);
        int what = random.nextInt(100);
        if (what < 1) {
          worker = new WillingAuthorities(definition);
        } else if (what < 12) {
          willing[j] = willing[j] == null ? new Spell(j, random.nextInt(8) == 0 ? 2 : 1) : null;
          List<Spell> now =
              Arrays.stream(willing).filter(s -> s != null && s.deadline == 1).toList();
          now.forEach(spell -> spell.shared |= now.size() >= 4);
        } else if (what < 65 && willing[j] != null) {
          onTheirWay.add(new Sent(willing[j], willing[j].last));
        } else if (!onTheirWay.isEmpty()) {
          Sent sent = onTheirWay.remove(random.nextInt(onTheirWay.size()));
          if (sent.by().deliver(sent.echo()) == 200 && sent.by().deadline == 1) {
            assertTrue(sent.by().shared, "seed " + seed);
            confirmed++;
          }
        }
      }
      List<Spell> four = new ArrayList<>();
      for (int j = 1; j <= 4; j++) {
        four.add(willing[j] != null && willing[j].deadline == 1 ? willing[j] : new Spell(j, 1));
      }
      for (int round = 0; round < 3; round++) {
        four.forEach(spell -> spell.deliver(spell.last));
      }
      four.forEach(spell -> assertEquals(200, spell.deliver(spell.last)));
    }
    assertTrue(confirmed > 100, "confirmed " + confirmed);
  }

  @Test
  void itRefusesStrangersAndOtherPaths() {
    assertEquals(403, call(null, "1/0/0").status());
    assertEquals(403, call(Pin.of(definition.replica(1).pin()), "1/0/0").status());
    Pin authority = Pin.of(definition.authority(1).pin());
    assertThrows(IllegalArgumentException.class, () -> call(authority, "1/0"));
  }
}
