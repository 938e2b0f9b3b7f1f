package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.definition.Definition;
import org.quorate.setup.electionfile.ElectionFile;
import org.quorate.voter.site.Explanations;
import picocli.CommandLine.Option;

/** Where the ballot's descriptions, links and contact come from. */
final class ExplanationOptions {
  @Option(
      names = "--election-file",
      paramLabel = "FILE",
      description = "The election file, for its descriptions, links, contact, pictures and colour.")
  private @Nullable Path file;

  boolean isGiven() {
    return file != null;
  }

  /** One for each of the definition's wordings. They are empty without the option. */
  List<Explanations> read(Definition definition) throws IOException {
    return file == null
        ? definition.wordings().stream().map(Explanations::none).toList()
        : ElectionFile.explanations(file, definition);
  }
}
