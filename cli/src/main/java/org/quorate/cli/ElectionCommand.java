package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Keyring;
import org.quorate.election.Progress;
import org.quorate.election.SetUp;
import org.quorate.election.SigningRecord;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.setup.Backup;
import org.quorate.setup.electionfile.DefinitionSummary;
import org.quorate.setup.electionfile.ElectionFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "election",
    description = "Set up an election, from its file to a manifest that all authorities signed.",
    subcommands = {
      NewElectionCommand.class,
      AskCommand.Introduce.class,
      AskCommand.class,
      CoordinateCommand.class,
      JoinCommand.class,
      ExtendCommand.class
    },
    footer = {
      "%nOn the organisations' standing services, with one command in all:",
      "  organiser   quorate election ask election.toml --election election \\",
      "                --key organiser.key --members members.csv --secret roll.secret",
      "%nOver the network, with one command each:",
      "  organiser   quorate election coordinate election.toml --election election \\",
      "                --address setup.example.org:7000",
      "  operator    quorate node INVITATION --election election \\",
      "                --keys my.key --data data",
      "  registrar   quorate election join INVITATION --election election \\",
      "                --members members.csv --secret roll.secret",
      "%nOr by passing files, where each party works on its own copy of the folder:",
      "  organiser   quorate election define election.toml --election election",
      "  registrar   quorate roll publish members.csv --election election \\",
      "                --secret roll.secret",
      "  authority   quorate election escrow-key --election election \\",
      "                --keys north.key",
      "  authority   quorate election sign --election election --keys north.key",
      "  organiser   quorate election assemble --election election",
      "  replica     quorate election check --election election --keys replica.key"
    })
final class ElectionCommand {
  /** The folder that every step works on. */
  static final class Folder {
    @Option(
        names = "--election",
        required = true,
        paramLabel = "DIR",
        description = "The election's folder of public files.")
    Path dir;

    SetUp open() throws IOException {
      return SetUp.open(dir, Progress.to(System.err)).requireCurrentVersion();
    }
  }

  static final class Keys {
    @Option(
        names = "--keys",
        required = true,
        paramLabel = "FILE",
        description = "This authority's key file.")
    private Path file;

    AuthorityKeyring read(Folder folder) throws IOException {
      ElectionFolder.requireOutside(folder.dir, file);
      return AuthorityKeyring.read(file);
    }
  }

  @Command(
      name = "summary",
      description =
          "Show an election file or folder in words, with its times in its zone and in UTC.",
      footer = {
        "%nExamples:",
        "  quorate election summary election.toml",
        "  quorate election summary --election election"
      })
  void summary(
      @Parameters(arity = "0..1", paramLabel = "FILE", description = "An election file.")
          Optional<Path> file,
      @Option(names = "--election", paramLabel = "DIR", description = "An election's folder.")
          Optional<Path> dir)
      throws IOException {
    if (file.isPresent() == dir.isPresent()) {
      throw new IllegalArgumentException(
          "name either an election file or, with --election, a folder.");
    }
    if (file.isPresent()) {
      System.out.println(DefinitionSummary.of(file.get(), Instant.now()));
      return;
    }
    SetUp setUp = SetUp.open(dir.get(), Progress.NONE);
    show(setUp.definition());
    if (setUp.isFinished()) {
      System.out.println("Election id " + ElectionFolder.readManifest(dir.get()).idHex());
    }
  }

  @Command(
      name = "define",
      description = "Organiser: start the election's folder from the election file.",
      footer = {"%nExample:", "  quorate election define election.toml --election election"})
  void define(
      @Parameters(paramLabel = "FILE", description = "The election file.") Path file,
      @Mixin Folder folder)
      throws IOException {
    Definition definition = ElectionFile.read(file);
    ElectionFile.requireFitToSign(file, definition, Instant.now());
    SetUp.define(folder.dir, definition, Progress.NONE);
    show(definition);
    System.out.println("Next, the registrar runs `quorate roll publish`.");
  }

  @Command(
      name = "escrow-key",
      aliases = "table",
      description = "Authority: check the roll, and make and sign this authority's escrow key.",
      footer = {"%nExample:", "  quorate election escrow-key --election election --keys north.key"})
  void escrowKey(@Mixin Folder folder, @Mixin Keys keys) throws IOException {
    askToSend(folder.open().publishPart(keys.read(folder)));
  }

  @Command(
      name = "sign",
      description =
          "Authority: check the roll and escrow keys, read the summary, and sign the manifest.",
      footer = {"%nExample:", "  quorate election sign --election election --keys north.key"})
  void sign(@Mixin Folder folder, @Mixin Keys keys, @Mixin Confirmation confirmation)
      throws IOException {
    SetUp setUp = folder.open();
    AuthorityKeyring keyring = keys.read(folder);
    int number = keyring.numberIn(setUp.definition());
    Manifest.Draft draft = setUp.check();
    show(setUp.definition());
    DefinitionSummary.reuseWarning(SigningRecord.others(keys.file, draft.definition()))
        .ifPresent(System.out::println);
    confirmation.require("Sign this as authority " + number + "?");
    if (!SigningRecord.claim(keys.file, draft)) {
      System.out.println(
          "You have signed this before, so it is the same election with the same id. To hold an"
              + " election again, the organiser starts from `quorate election define`.");
    }
    askToSend(List.of(setUp.sign(keyring)));
  }

  @Command(
      name = "assemble",
      description =
          "Organiser: join the authorities' signatures into the manifest, and print its id.",
      footer = {"%nExample:", "  quorate election assemble --election election"})
  void assemble(@Mixin Folder folder) throws IOException {
    Manifest manifest = folder.open().assemble();
    System.out.println("Election id " + manifest.idHex());
    System.out.println("Publish the id, and send " + folder.dir + " to every operator.");
  }

  @Command(
      name = "check",
      description =
          "Anyone: check the whole roll and the escrow keys, and the manifest once there is one.",
      footer = {"%nExample:", "  quorate election check --election election --keys replica.key"})
  void check(
      @Mixin Folder folder,
      @Option(
              names = "--keys",
              paramLabel = "FILE",
              description = "Keys that the election must list.")
          Optional<Path> keys)
      throws IOException {
    SetUp setUp = folder.open();
    String verdict;
    if (setUp.isFinished()) {
      ElectionFolder files = ElectionFolder.openAndCheck(folder.dir, Progress.to(System.err));
      files.checkRollKeys(Progress.to(System.err));
      verdict =
          "Election id " + files.manifest().idHex() + "\nAll files match the signed manifest.";
    } else {
      setUp.check();
      verdict = "The roll and all escrow keys are whole and signed. There is no manifest yet.";
    }
    if (keys.isPresent()) {
      ElectionFolder.requireOutside(folder.dir, keys.get());
      verdict +=
          "\nThe keys are those of "
              + Backup.checkAgainst(Keyring.read(keys.get()), folder.dir)
              + ".";
    }
    show(setUp.definition());
    System.out.println(verdict);
  }

  private static void show(Definition definition) {
    System.out.println(DefinitionSummary.of(definition, Instant.now()));
    System.out.println("Definition " + DefinitionSummary.fingerprint(definition));
  }

  private static void askToSend(List<Path> files) {
    System.out.println("Send to the organiser:");
    files.forEach(file -> System.out.println("  " + file));
  }
}
