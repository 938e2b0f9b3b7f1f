package org.quorate.cli;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option by which an auditor names the election that a record or a proof must be of. */
final class ExpectedId {
  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "The election's id, from a source that you trust. No other is accepted.")
  private @Nullable String id;

  /** Release 0.2.0 documents this spelling. Everywhere else, --election is a place. */
  @Option(names = "--election", hidden = true)
  private @Nullable String formerSpelling;

  Optional<String> get() {
    if (formerSpelling != null && (id != null || !formerSpelling.matches("\\p{XDigit}+"))) {
      throw new IllegalArgumentException(
          "give the folder or address without --election, and the election's id of 64 hexadecimal digits with --id.");
    }
    return Optional.ofNullable(id == null ? formerSpelling : id);
  }
}
