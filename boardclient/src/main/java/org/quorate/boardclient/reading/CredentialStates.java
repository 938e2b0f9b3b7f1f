package org.quorate.boardclient.reading;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.quorate.base.Malformed;
import org.quorate.base.Require;
import org.quorate.net.Request;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.entries.LogEvent;

/**
 * Which credentials have voted, been revoked and been activated, by roll index. It spares a
 * registrar reading the whole log. One replica's word proves nothing.
 *
 * @param restoredRound the round of the board's latest restore, or 0 if there has been none
 */
public record CredentialStates(
    boolean closed, BitSet voted, BitSet revoked, BitSet activated, long restoredRound) {
  public static final String PATH = "/credentials";

  /** The header that has {@link #restoredRound}. */
  public static final String RESTORED = "restored-round";

  private static final byte VERSION = 1;

  public CredentialStates(boolean closed, BitSet voted, BitSet revoked, BitSet activated) {
    this(closed, voted, revoked, activated, 0);
  }

  /** What f + 1 of a quorum say, so that liars can neither add nor hide what all others know. */
  public static CredentialStates ask(BoardQuery board, Duration patience) throws IOException {
    Definition definition = board.manifest().definition();
    Request request = Request.get(PATH).allowingAnswerOf(2 + 3L * mapBytes(definition));
    List<CredentialStates> answers =
        board.askQuorum(
            request,
            reply ->
                decode(definition, reply.body())
                    .restoredTo(Long.parseLong(reply.headers().getOrDefault(RESTORED, "0"))),
            patience);
    int needed = definition.faults() + 1;
    return new CredentialStates(
        answers.stream().filter(CredentialStates::closed).count() >= needed,
        vouched(answers, CredentialStates::voted, needed),
        vouched(answers, CredentialStates::revoked, needed),
        vouched(answers, CredentialStates::activated, needed),
        answers.stream()
            .map(CredentialStates::restoredRound)
            .sorted()
            .toList()
            .get(answers.size() - needed));
  }

  /**
   * What a copy of the record shows, by its certified log. It needs no node.
   *
   * @param place a folder or an address
   * @throws IllegalArgumentException if that log ends before the close
   */
  public static CredentialStates inRecord(String place, Manifest manifest) throws IOException {
    CredentialStates states = new CredentialStates(true, new BitSet(), new BitSet(), new BitSet());
    AtomicBoolean closed = new AtomicBoolean();
    try (PublicRecord record = PublicRecord.at(place)) {
      CertifiedLog log = new HeadTracker(record, manifest, _ -> {}).refresh();
      log.read(
          1,
          log.size(),
          Runtime.getRuntime().availableProcessors(),
          bundle -> bundle.entries().stream().map(LogEvent::of).toList(),
          events -> events.forEach(event -> closed.compareAndSet(false, states.mark(event))));
    }
    Require.that(
        closed.get(), "this copy of the record ends before the close. Run `quorate mirror` again.");
    return states;
  }

  /** Returns whether it is the close. */
  private boolean mark(LogEvent event) {
    switch (event) {
      case LogEvent.Cast cast -> voted.set(cast.member());
      case LogEvent.Amended(int revoke, int activate) -> {
        if (revoke != Amendment.NONE) {
          revoked.set(revoke);
        }
        if (activate != Amendment.NONE) {
          activated.set(activate);
        }
      }
      case LogEvent.Closed _, LogEvent.ClosedAtDeadline _, LogEvent.ClosedByOrder _ -> {
        return true;
      }
      case LogEvent.Extended _, LogEvent.Opened _ -> {}
    }
    return false;
  }

  public CredentialStates restoredTo(long round) {
    return new CredentialStates(closed, voted, revoked, activated, round);
  }

  private static BitSet vouched(
      List<CredentialStates> answers, Function<CredentialStates, BitSet> part, int needed) {
    // inMoreThan[k] has the bits that more than k of the answers so far have set.
    BitSet[] inMoreThan = new BitSet[needed];
    Arrays.setAll(inMoreThan, _ -> new BitSet());
    for (CredentialStates answer : answers) {
      for (int k = needed - 1; k > 0; k--) {
        BitSet again = (BitSet) inMoreThan[k - 1].clone();
        again.and(part.apply(answer));
        inMoreThan[k].or(again);
      }
      inMoreThan[0].or(part.apply(answer));
    }
    return inMoreThan[needed - 1];
  }

  /** The version, a flag, and three maps of one length. Index i is bit i mod 8 of byte i / 8. */
  public byte[] encode(Definition definition) {
    int length = mapBytes(definition);
    ByteBuffer out = ByteBuffer.allocate(2 + 3 * length).put(VERSION).put((byte) (closed ? 1 : 0));
    out.put(2, voted.toByteArray());
    out.put(2 + length, revoked.toByteArray());
    return out.put(2 + 2 * length, activated.toByteArray()).array();
  }

  /** The inverse of {@link #encode}; anything else is an IllegalArgumentException. */
  public static CredentialStates decode(Definition definition, byte[] bytes) {
    int length = mapBytes(definition);
    if (bytes.length != 2 + 3 * length || bytes[0] != VERSION || (bytes[1] & ~1) != 0) {
      throw new Malformed("not the states of this roll's credentials");
    }
    return new CredentialStates(
        bytes[1] == 1,
        BitSet.valueOf(ByteBuffer.wrap(bytes, 2, length)),
        BitSet.valueOf(ByteBuffer.wrap(bytes, 2 + length, length)),
        BitSet.valueOf(ByteBuffer.wrap(bytes, 2 + 2 * length, length)));
  }

  private static int mapBytes(Definition definition) {
    return Math.ceilDiv(definition.rollSize(), Byte.SIZE);
  }
}
