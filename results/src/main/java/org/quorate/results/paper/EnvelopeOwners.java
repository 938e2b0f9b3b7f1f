package org.quorate.results.paper;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.quorate.audit.PaperAudit;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.roll.EnvelopeCode;
import org.quorate.protocol.roll.EnvelopeCode.Rule;

/**
 * Whose vote each envelope is. An envelope bears the roll index of its letter. If that code was
 * replaced, the log leads to the index that she has now, and one envelope at most counts for that.
 */
final class EnvelopeOwners {
  private final Parameters parameters;
  private final PaperAudit log;
  private final BiPredicate<Integer, Integer> cancels;
  private final Set<Integer> replacements;
  private final Map<Integer, List<EnvelopeCode>> receivedByIndex;

  /**
   * {@code cancels} tells, of an old and a new index, whether that change cancelled letters outside
   * the log.
   */
  EnvelopeOwners(
      Parameters parameters,
      PaperAudit log,
      BiPredicate<Integer, Integer> cancels,
      List<EnvelopeCode> received) {
    this.cancels = cancels;
    this.parameters = parameters;
    this.log = log;
    replacements = new HashSet<>(log.replacedBy().values());
    receivedByIndex = received.stream().collect(Collectors.groupingBy(EnvelopeCode::member));
  }

  /** The index for which it would count. */
  int owner(EnvelopeCode envelope) {
    return log.codesFrom(envelope.member()).getLast();
  }

  /** Empty if it counts. */
  Optional<String> whySetAside(EnvelopeCode envelope) {
    return whyVoid(envelope)
        .or(
            () ->
                log.codesFrom(envelope.member()).stream()
                    .flatMap(index -> receivedWith(index).stream())
                    .filter(other -> isNewer(other, envelope) && whyVoid(other).isEmpty())
                    .findAny()
                    .map(_ -> "the envelope of her newer letter came too"));
  }

  /** Whether counts that list its owner may be of another of her letters. */
  boolean mayStandForAnother(EnvelopeCode envelope) {
    return envelope.rule() == Rule.LASTING
        && (replacements.contains(owner(envelope)) || receivedWith(envelope.member()).size() > 1);
  }

  /** Why it would not count even if it were her only one. */
  private Optional<String> whyVoid(EnvelopeCode envelope) {
    int owner = owner(envelope);
    Optional<String> barred = log.whySetAside(owner);
    if (barred.isPresent() || owner == envelope.member()) {
      return barred;
    }
    if (envelope.rule() == Rule.LAPSING) {
      return Optional.of("she got a new code, and its letter says that it then no longer counts");
    }
    if (!haveOneBallotPaper(envelope.member(), owner)) {
      return Optional.of("she was moved, and has another ballot paper");
    }
    List<Integer> codes = log.codesFrom(envelope.member());
    return IntStream.range(1, codes.size())
            .anyMatch(i -> cancels.test(codes.get(i - 1), codes.get(i)))
        ? Optional.of("its letter was cancelled")
        : Optional.empty();
  }

  private List<EnvelopeCode> receivedWith(int index) {
    return receivedByIndex.getOrDefault(index, List.of());
  }

  /** {@code other} bears the same index or a later one. A letter that is printed again lasts. */
  private static boolean isNewer(EnvelopeCode other, EnvelopeCode envelope) {
    return other.member() != envelope.member()
        || (other.rule() == Rule.LASTING && envelope.rule() == Rule.LAPSING);
  }

  /**
   * A paper that lacks a question, or differs in the warning that it is public, would count towards
   * its pile's minimum and yet hide nobody.
   */
  private boolean haveOneBallotPaper(int earlier, int later) {
    Sections all = parameters.sections();
    Sections.Band then = all.bands().get(parameters.band(earlier));
    Sections.Band now = all.bands().get(parameters.band(later));
    return then.isPublic() == now.isPublic()
        && Set.copyOf(all.sections().get(now.section()).papers())
            .equals(Set.copyOf(all.sections().get(then.section()).papers()));
  }
}
