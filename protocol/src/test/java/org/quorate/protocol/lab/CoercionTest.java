package org.quorate.protocol.lab;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.quorate.group.Scalar;
import org.quorate.protocol.Ballot;
import org.quorate.protocol.Parameters;
import org.quorate.protocol.Slot;
import org.quorate.protocol.lab.Transcript.Exchange;
import org.quorate.protocol.lab.Transcript.Setup;

class CoercionTest {
  private static final Parameters SHAPE = new Parameters(7, 4, 18, 10, 3);
  private static final Rehearsal ELECTION = Rehearsal.create(SHAPE, new Random(1));
  private static final Rehearsal EVERY_KIND =
      Rehearsal.create(Rehearsal.standard(3, CoercionTrial.EVERY_KIND), new Random(2));
  private static final boolean[] REAL = Answers.parse("101100111000101101", 18);
  private static final boolean[] CLAIMED = Answers.parse("011100001011101100", 18);

  static Stream<Arguments> programsAndOutages() {
    return Stream.of(Program.values())
        .flatMap(p -> CoercionTrial.OUTAGES.stream().map(absent -> Arguments.of(p, absent)));
  }

  @ParameterizedTest
  @MethodSource("programsAndOutages")
  void theCoercerTakesTruthAndLieAlikeUnlessHeHasK(Program program, Set<Integer> absent) {
    CoercionTrial kinds = CoercionTrial.run(EVERY_KIND, program, absent);
    assertTrue(kinds.held(), kinds.toString());
    CoercionTrial trial = CoercionTrial.run(ELECTION, program, absent);
    assertTrue(trial.held(), trial.toString());
  }

  @Test
  void aForgeryIsOfTheSameBallotAndTheSameShapeForAnyAnswers() {
    Transcript real = record(ELECTION, Program.HASH_IN_CHOICES, Set.of(4, 6));
    Random random = new Random(2);
    for (int i = 0; i < 5; i++) {
      boolean[] claimed = i == 0 ? REAL : Answers.random(SHAPE.layout(), random);
      byte[] file = Forger.forge(Transcript.decode(real.encode()), claimed).orElseThrow().encode();
      Transcript forged = Transcript.decode(file);
      assertEquals(Optional.empty(), Coercer.objection(forged, null));
      assertArrayEquals(claimed, forged.answers());
      assertArrayEquals(real.ballot(), forged.ballot());
      assertEquals(real.encode().length, file.length);
    }
  }

  @Test
  void aBallotWithAClearSlotCanBeLiedAbout() {
    Rehearsal election = ELECTION.withTable(3, new byte[3 * 32]);
    Transcript real = record(election, Program.HASH_IN_CHOICES, Set.of(2, 3, 7));
    assertEquals(Slot.Kind.CLEAR, Ballot.decode(SHAPE, real.ballot()).slots().get(2).kind());
    Transcript forged = Forger.forge(real, CLAIMED).orElseThrow();
    assertEquals(Optional.empty(), Coercer.objection(forged, null));
  }

  /** The program hides 42 bits in the serials, so redrawing a finished session gets nowhere. */
  @Test
  void aProgramThatPicksAmongManyMasksDefeatsForgingAfterwardsButNotForgingFirst() {
    Transcript real = record(ELECTION, Program.HASH_IN_SERIALS, Set.of());
    assertEquals(Optional.empty(), Forger.forge(real, CLAIMED));

    Transcript lie =
        Forger.deceive(real.setup(), REAL, CLAIMED, new RehearsalBooth(ELECTION, Set.of()));
    assertEquals(Optional.empty(), Coercer.objection(lie, null));
    assertArrayEquals(CLAIMED, lie.answers());
    assertArrayEquals(REAL, ELECTION.read(lie.ballot()));
  }

  @Test
  void aHashInTheSignatureCannotBeForgedOnceTheBallotIsPosted() {
    Transcript real = record(ELECTION, Program.HASH_IN_SIGNATURE, Set.of());
    assertEquals(Optional.empty(), Coercer.objection(real, null));
    assertEquals(Optional.empty(), Forger.forge(real, CLAIMED));
  }

  @Test
  void forgingFirstWorksAgainstEveryProgram() {
    for (Program program : Program.values()) {
      RehearsalBooth booth = new RehearsalBooth(ELECTION, Set.of(6));
      Transcript lie = Forger.deceive(setup(ELECTION, program), REAL, CLAIMED, booth);
      assertEquals(Optional.empty(), Coercer.objection(lie, null));
      assertArrayEquals(REAL, ELECTION.read(lie.ballot()));
    }
  }

  @Test
  void theCoercerCatchesAClumsyLie() {
    Transcript real = record(ELECTION, Program.PLAIN, Set.of(2));
    Setup setup = real.setup();
    assertCaught(new Transcript(setup, CLAIMED, real.exchanges(), real.standby(), real.ballot()));
    byte[] other = record(ELECTION, Program.PLAIN, Set.of(2)).ballot();
    assertCaught(new Transcript(setup, REAL, real.exchanges(), real.standby(), other));
    for (int i = 0; i < real.exchanges().size(); i++) {
      Exchange exchange = real.exchanges().get(i);
      assertCaught(with(real, i, new Exchange(nudged(exchange.request()), exchange.reply())));
      if (exchange.reply().length > 0) {
        assertCaught(with(real, i, new Exchange(exchange.request(), nudged(exchange.reply()))));
      }
    }
  }

  /** So only the sealer, which is trusted for receipt-freeness anyway, may be her relay. */
  @Test
  void theRecordedSessionIsRelayedAndOnlyItsCarrierCouldTellTheForgedNotes() {
    Transcript real = record(ELECTION, Program.HASH_IN_CHOICES, Set.of());
    assertEquals(
        List.of(1, 1, 1), real.exchanges().stream().map(e -> real.request(e).recipient()).toList());
    Transcript forged = Forger.forge(real, CLAIMED).orElseThrow();
    assertEquals(Optional.empty(), Coercer.objection(forged, null));
    assertFalse(
        Arrays.equals(real.exchanges().getFirst().reply(), forged.exchanges().getFirst().reply()));
  }

  @Test
  void anotherSessionsSecretIsNoControl() {
    Transcript real = record(ELECTION, Program.PLAIN, Set.of());
    assertThrows(IllegalArgumentException.class, () -> Coercer.objection(real, Scalar.ONE));
  }

  private static void assertCaught(Transcript transcript) {
    assertTrue(Coercer.objection(transcript, null).isPresent());
  }

  private static byte[] nudged(byte[] message) {
    byte[] changed = message.clone();
    changed[changed.length - 20] ^= 1;
    return changed;
  }

  private static Transcript with(Transcript real, int index, Exchange exchange) {
    List<Exchange> exchanges = new ArrayList<>(real.exchanges());
    exchanges.set(index, exchange);
    return new Transcript(real.setup(), real.answers(), exchanges, real.standby(), real.ballot());
  }

  private static Setup setup(Rehearsal election, Program program) {
    return new Setup(election.manifest(), election.credential(2), program, new byte[] {7}, 1);
  }

  private static Transcript record(Rehearsal election, Program program, Set<Integer> absent) {
    return Recorder.record(setup(election, program), REAL, new RehearsalBooth(election, absent));
  }
}
