package org.quorate.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.quorate.mail.Messages.Kind;
import picocli.CommandLine.Option;

/** The organiser's own words for each kind of message. */
final class TemplateOptions {
  @Option(names = "--template", paramLabel = "FILE", description = "As for `mail send`.")
  private List<Path> codes = new ArrayList<>();

  @Option(names = "--reminder-template", paramLabel = "FILE", description = "For `mail remind`.")
  private List<Path> reminders = new ArrayList<>();

  @Option(names = "--letter-template", paramLabel = "FILE", description = "For `mail letters`.")
  private List<Path> letters = new ArrayList<>();

  Map<Kind, List<Path>> byKind() {
    return Map.of(Kind.CODE, codes, Kind.REMINDER, reminders, Kind.LETTER, letters);
  }
}
