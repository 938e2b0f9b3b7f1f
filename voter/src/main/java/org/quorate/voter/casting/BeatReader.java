package org.quorate.voter.casting;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.quorate.base.Futures;
import org.quorate.protocol.line.Beat;
import org.quorate.protocol.line.CastingLimits;
import org.quorate.protocol.line.Waiting;
import org.quorate.voter.member.Ask;
import org.quorate.voter.member.Errand;

/** Reads one request's beats, one at a time, and tells her errand what they are worth. */
final class BeatReader {
  private final ClientParts parts;
  private final Ask ask;
  private final LongSupplier clock;
  private final Consumer<Consumer<Errand<?>>> tell;

  /** She checks one statement of each authority, so that a liar cannot keep her device busy. */
  private final Set<Integer> checked = new HashSet<>();

  BeatReader(ClientParts parts, Ask ask, LongSupplier clock, Consumer<Consumer<Errand<?>>> tell) {
    this.parts = parts;
    this.ask = ask;
    this.clock = clock;
    this.tell = tell;
  }

  void read(byte[] bytes) {
    try {
      List<Waiting> statements = Waiting.inBeat(parts.manifest().parameters(), bytes);
      if (statements.isEmpty()) {
        Beat beat = Beat.decode(bytes);
        tell.accept(hers -> hers.beat(ask, beat));
      }
      statements.forEach(this::check);
    } catch (IllegalArgumentException _) {
      // What does not decode is no sign of life.
    }
  }

  private void check(Waiting statement) {
    Waiting.Kind kind = ask.question instanceof Ask.Post ? Waiting.Kind.POSTS : Waiting.Kind.OPENS;
    if (statement.kind() == kind
        && statement.time() >= clock.getAsLong() - CastingLimits.PROOF_LIFE
        && checked.add(statement.authority())) {
      Futures.then(
          parts.common().curve().verify.run(statement.claim(parts.manifest()), false),
          (signed, _) -> {
            if (Boolean.TRUE.equals(signed)) {
              tell.accept(hers -> hers.vouched(ask, Set.of(statement.authority())));
            }
          });
    }
  }
}
