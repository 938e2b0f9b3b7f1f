package org.quorate.memberlist;

import java.nio.file.Path;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** What the checks of a member list found. */
final class Findings {
  final Problems problems = new Problems();

  /** About who is counted. They come first, so that many bad addresses cannot hide one. */
  final Problems warnings = new Problems();

  final Problems addressWarnings = new Problems();

  private final LongPredicate kept;
  private final boolean later;
  private boolean doubted;

  /** {@code later} is as in {@link MemberList}. */
  Findings(LongPredicate kept, boolean later) {
    this.kept = kept;
    this.later = later;
  }

  /**
   * A row that may not be meant. A first list can be corrected after the warning. A later one is
   * acted on at once, so there it is a {@link #doubt}.
   */
  void caution(long line, String what) {
    if (later && !kept.test(line)) {
      doubt(line, what);
    } else {
      warnings.add(what);
    }
  }

  /** A row that is very likely no further member. It is refused, unless its line is to be kept. */
  void doubt(long line, String what) {
    if (kept.test(line)) {
      warnings.add(what + ", and counts all the same");
    } else {
      problems.add(what);
      doubted = true;
    }
  }

  void requireNoProblem(Path file) {
    if (!problems.isEmpty()) {
      throw new IllegalArgumentException(
          "correct %s and try again:\n  %s%s"
              .formatted(
                  file,
                  String.join("\n  ", problems.lines()),
                  doubted
                      ? "\nDelete each row that is no member of its own. To count one that is, give --keep-line with its line."
                      : ""));
    }
  }

  List<String> warnings() {
    return Stream.concat(warnings.lines().stream(), addressWarnings.lines().stream()).toList();
  }
}
