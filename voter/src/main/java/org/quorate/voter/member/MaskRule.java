package org.quorate.voter.member;

import java.util.Set;

/** Which masks a member may go without. Each version of the ballot has its own rule. */
@FunctionalInterface
public interface MaskRule {
  /** {@code liars} are those whose masks she has proven wrong, at any sealer. The set grows. */
  Gathering at(int sealer, Set<Integer> liars);

  /** What she has learnt of the masks at one sealer, over all her sessions there. */
  interface Gathering {
    /** The authorities whose masks her next open here does not want, besides the liars'. */
    Set<Integer> unwanted();

    /** She has changed her answers, and is about to open again. */
    void startAfresh();

    /** Takes the notes that came in the answer to this request. */
    Next take(Ask ask, Answer.Masks masks);

    /** Whether t authorities have named her sealer, as they do when it is slow. */
    boolean isSealerNamed();
  }

  /** What she does after a delivery. */
  sealed interface Next {
    record Commit() implements Next {}

    record OpenAgain() implements Next {}

    record Leave() implements Next {}

    /** She keeps her session, and asks elsewhere for the masks that it lacks. */
    record AskOthers(Absences absences) implements Next {}
  }
}
