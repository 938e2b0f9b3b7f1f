package org.quorate.protocol.standby;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.protocol.ballot.FreshSlot;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.batch.StagedBatch;
import org.quorate.protocol.definition.Manifest;

/**
 * Checks, given k, that each fresh slot's residue is sigma_j H. The sealer does so at every commit,
 * and the voter does the same once k is revealed to her.
 *
 * @param sigmas sigma_j for every authority, zero where the slot is not fresh
 * @param wrong the authorities whose residues differ
 */
record Residues(List<Scalar> sigmas, List<Integer> wrong) {
  /** A session's slots, and the residues of the fresh ones in order. */
  record Question(SessionName name, Scalar k, List<Slot> slots, List<byte[]> residues) {
    List<Integer> fresh() {
      return Slot.authorities(slots, Slot.Kind.FRESH);
    }
  }

  private record Derived(Question question, List<Scalar> sigmas) {}

  /** Adds this check to a batch as one stage. */
  static <T, U> StagedBatch<U> check(
      Manifest manifest,
      StagedBatch<T> batch,
      Function<T, Question> question,
      BiFunction<T, Residues, U> then) {
    return batch.together(all -> check(manifest, all.stream().map(question).toList()), then);
  }

  static List<Residues> check(Manifest manifest, List<Question> questions) {
    return StagedBatch.of(questions)
        .combine(
            (q, sums) -> q.fresh().forEach(j -> sums.get().add(q.k, manifest.sessionKey(j))),
            (q, shared) -> new Derived(q, sigmas(manifest, q, shared.iterator())))
        .combine(
            (d, sums) -> {
              for (int j : d.question.fresh()) {
                sums.get().add(d.sigmas.get(j - 1), manifest.generators().h);
              }
            },
            (d, expected) -> new Residues(d.sigmas, wrong(d.question, expected)))
        .values();
  }

  private static List<Scalar> sigmas(Manifest manifest, Question q, Iterator<Point> shared) {
    List<Scalar> sigmas = new ArrayList<>(Collections.nCopies(q.slots.size(), Scalar.ZERO));
    for (int j : q.fresh()) {
      byte[] serial = FreshSlot.of(q.slots, j).serial();
      sigmas.set(j - 1, StandbyMasks.hidden(manifest, q.name, j, serial, shared.next()).blinding());
    }
    return sigmas;
  }

  private static List<Integer> wrong(Question question, List<Point> expected) {
    List<Integer> fresh = question.fresh();
    List<Integer> wrong = new ArrayList<>();
    for (int i = 0; i < fresh.size(); i++) {
      if (!Arrays.equals(expected.get(i).encode(), question.residues.get(i))) {
        wrong.add(fresh.get(i));
      }
    }
    return wrong;
  }
}
