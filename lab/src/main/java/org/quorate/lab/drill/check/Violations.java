package org.quorate.lab.drill.check;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the violations of one promise. */
final class Violations {
  /** Enough to start from; the history and the record hold the rest. */
  private static final int MAX_EXAMPLES = 5;

  private final String name;
  private final String promise;
  private final List<String> examples = new ArrayList<>();
  private long violations;

  Violations(String name, String promise) {
    this.name = name;
    this.promise = promise;
  }

  @SuppressWarnings("AnnotateFormatMethod")
  void add(String format, @Nullable Object... arguments) {
    if (violations++ < MAX_EXAMPLES) {
      examples.add(String.format(format, arguments));
    }
  }

  PromiseVerdict verdict() {
    return new PromiseVerdict(name, promise, violations == 0, violations, List.copyOf(examples));
  }
}
