package org.quorate.replica.sequencer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.consensus.BlockId;
import org.quorate.consensus.Membership;
import org.quorate.consensus.Simplex;
import org.quorate.consensus.Timing;
import org.quorate.replica.sequencer.StretchMessage.Kind;
import org.quorate.tlog.Frontier;

/** Whom replica 4 asks for stretches, and when. No time-out passes in any of these runs. */
class StretchExchangeTest {
  private static final Membership MEMBERS = new Membership(4);

  private record Question(int to, int first) {}

  private final SimDisk disk = new SimDisk();
  private final StretchFile file = new StretchFile(disk, "test");
  private final Set<Integer> heard = new HashSet<>(Set.of(1, 2, 3));
  private final List<Question> asked = new ArrayList<>();
  private final StretchExchange exchange =
      new StretchExchange(
          4,
          MEMBERS,
          file,
          new ChainMender(List.of()),
          new StretchSealer(
              new Simplex.Config(4, MEMBERS, new FakeKeys(4), Timing.DEFAULT, 1),
              file,
              disk,
              "test"),
          heard::contains);
  private long now;

  private static byte[] stretch(int number) {
    return new Stretch(number, BlockId.GENESIS, new Frontier(), List.of()).encode();
  }

  private void offerEightStretches() {
    List<byte[]> digests =
        IntStream.range(0, 8).mapToObj(n -> StretchFile.digestOf(stretch(n)).bytes()).toList();
    for (int peer = 1; peer <= 3; peer++) {
      exchange.receive(peer, new StretchMessage(Kind.DIGESTS, 0, 0, digests), now);
    }
  }

  /** Returns the questions for stretches in that time. */
  private List<Question> runFor(long durationMs) {
    asked.clear();
    for (long end = now + durationMs; now < end; now += 100) {
      exchange.step(
          now,
          true,
          (to, bytes) -> {
            StretchMessage sent = StretchMessage.decode(bytes);
            if (sent.kind() == Kind.ASK_STRETCHES) {
              asked.add(new Question(to, sent.first()));
            }
          });
    }
    return asked;
  }

  @Test
  void aQuestionThatMayHaveBeenLostIsRepeatedToTheSameSource() {
    offerEightStretches();
    assertEquals(List.of(new Question(1, 0), new Question(1, 0)), runFor(1000));
  }

  @Test
  void aSecondAnswerToARepeatedQuestionRaisesNoFurtherOne() {
    offerEightStretches();
    runFor(100);
    var answer = new StretchMessage(Kind.STRETCHES, 0, 0, List.of(stretch(0), stretch(1)));
    exchange.receive(1, answer, now);
    assertEquals(List.of(new Question(1, 2)), runFor(100));
    exchange.receive(1, answer, now);
    assertEquals(List.of(), runFor(100));
  }

  @Test
  void aSourceThatFallsSilentIsLeftAtOnceForOneThatIsHeard() {
    offerEightStretches();
    runFor(100);
    heard.removeAll(Set.of(1, 2));
    assertEquals(List.of(new Question(3, 0)), runFor(100));
  }

  @Test
  void whileNobodyIsHeardTheSourceIsKept() {
    offerEightStretches();
    runFor(100);
    heard.clear();
    assertEquals(List.of(), runFor(300));
  }

  @Test
  void aDamagedStretchIsAskedOfAPeerThatIsHeard() {
    var stored = disk.open(StretchFile.NAME);
    int start = (int) stored.size();
    file.add(stretch(0));
    file.sync();
    byte[] bytes = stored.read(0, (int) stored.size());
    bytes[start + 30] ^= 1;
    stored.truncate(0);
    stored.append(bytes);
    assertNull(file.read(0));
    heard.removeAll(Set.of(1, 2));
    assertEquals(List.of(new Question(3, 0)), runFor(100));
  }
}
