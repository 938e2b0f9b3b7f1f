package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.PendingFile;
import org.quorate.client.site.Explanations;
import org.quorate.client.site.Translation;
import org.quorate.organiser.electionfile.ElectionFile;
import org.quorate.organiser.electionfile.PagePreview;
import org.quorate.organiser.mail.MailPreview;
import org.quorate.organiser.mail.Messages;
import org.quorate.organiser.mail.Messages.Kind;
import org.quorate.protocol.definition.Definition;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "preview",
    description =
        "Organiser: see an election file as members will: the page, the mails and the letters. It needs no keys or cards.",
    footer = {
      "%nExamples:",
      "  quorate preview election.toml --out preview",
      "  quorate preview election.toml --out preview --members members.csv --template cy.txt"
    })
final class PreviewCommand implements Callable<Integer> {
  /** Marks a folder as one that this command may write again. */
  private static final String MARK = ".quorate-preview";

  @Parameters(paramLabel = "FILE", description = "The election file.")
  private Path file;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      defaultValue = "preview",
      description = "A new folder, or an earlier preview to replace. Default: preview.")
  private Path out;

  @Option(
      names = "--site",
      paramLabel = "URL",
      defaultValue = "https://vote.example.org/",
      description = "The voting page's address, for the links.")
  private URI site;

  @Option(
      names = "--members",
      paramLabel = "FILE",
      description = "The member list, to show its first member and its members' languages.")
  private @Nullable Path members;

  @Mixin private RollCommand.ListFormat format;
  @Mixin private MailCommand.AddressOptions address;

  @Option(names = "--template", paramLabel = "FILE", description = "As for `mail send`.")
  private List<Path> codeTemplates = new ArrayList<>();

  @Option(names = "--reminder-template", paramLabel = "FILE", description = "For `mail remind`.")
  private List<Path> reminderTemplates = new ArrayList<>();

  @Option(names = "--letter-template", paramLabel = "FILE", description = "For `mail letters`.")
  private List<Path> letterTemplates = new ArrayList<>();

  @Option(names = "--language", paramLabel = "TAG", description = "As for `mail send`.")
  private String language = "";

  @Option(names = "--texts", paramLabel = "FILE", description = "As for `quorate site`.")
  private List<Path> texts = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    Definition definition = ElectionFile.sketch(file);
    List<Explanations> about = ElectionFile.explanations(file, definition);
    List<Translation> translations = new ArrayList<>();
    for (Path each : texts) {
      translations.add(Translation.read(each));
    }
    MailPreview mail = new MailPreview(definition, site);
    if (members != null) {
      mail.use(format.of(members), address.lines);
    }
    Map<String, String> files =
        mail.files(
            List.of(
                new Messages(definition, about, Kind.CODE, codeTemplates, language),
                new Messages(definition, about, Kind.REMINDER, reminderTemplates, language),
                new Messages(definition, about, Kind.LETTER, letterTemplates, language)));
    if (Files.exists(out) && !Files.exists(out.resolve(MARK))) {
      try (Stream<Path> others = Files.list(out)) {
        if (others.findAny().isPresent()) {
          throw new FileAlreadyExistsException(out.toString());
        }
      }
    }
    PendingFile.replace(out.resolve(MARK), new byte[0]);
    PagePreview.write(file, translations, out.resolve("page.html"));
    for (var each : files.entrySet()) {
      // She may have changed a template where it lies.
      Path target = out.resolve(each.getKey());
      if (each.getKey().endsWith(".html") || !Files.exists(target)) {
        PendingFile.replace(target, each.getValue().getBytes(UTF_8));
      }
    }
    System.out.printf("Open %s in a browser.%n", out.resolve("index.html"));
    return 0;
  }
}
