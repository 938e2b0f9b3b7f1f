package org.quorate.cli;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quorate.desk.prepare.PreviewFolder;
import org.quorate.memberlist.MemberList;
import org.quorate.voter.site.Translation;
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

  @Mixin private TemplateOptions templates;

  @Option(names = "--language", paramLabel = "TAG", description = "As for `mail send`.")
  private String language = "";

  @Option(names = "--texts", paramLabel = "FILE", description = "As for `quorate site`.")
  private List<Path> texts = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    List<Translation> translations = new ArrayList<>();
    for (Path each : texts) {
      translations.add(Translation.read(each));
    }
    MemberList list = members == null ? null : format.of(members);
    new PreviewFolder(file, site, list, address.lines, templates.byKind(), language, translations)
        .writeTo(out);
    System.out.printf("Open %s in a browser.%n", out.resolve("index.html"));
    return 0;
  }
}
