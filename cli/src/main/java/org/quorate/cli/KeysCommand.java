package org.quorate.cli;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.election.Card;
import org.quorate.election.KeyFile;
import org.quorate.election.Keyring;
import org.quorate.election.Passphrase;
import org.quorate.registrar.store.RegisterFiles;
import org.quorate.setup.Backup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "keys",
    description = "Make a party's keys, and prove that a backup of them works.",
    footer = {
      "%nExamples:",
      "  quorate keys new authority --keys north.key --card north.card",
      "  quorate keys check /media/usb/north.key --card north.card"
    })
final class KeysCommand {
  enum Role {
    AUTHORITY,
    REPLICA,
    OFFICER
  }

  @Command(
      name = "new",
      description = "Make a private key file, and the public card to send to the organiser.",
      footer = {"%nExample:", "  quorate keys new replica --keys replica.key --card replica.card"})
  void generate(
      @Parameters(paramLabel = "ROLE", description = "authority, replica or officer.") Role role,
      @Option(
              names = "--keys",
              required = true,
              paramLabel = "FILE",
              description = "The private key file to make.")
          Path file,
      @Option(
              names = "--card",
              required = true,
              paramLabel = "FILE",
              description = "The public card to make.")
          Path card,
      // A stolen copy of the file then gives nothing away. That gain was not measured. Off, since a
      // node must restart unattended, and a forgotten passphrase is a lost key. Give it if the file
      // or a backup lies on an unencrypted disk. See journal/set-up-by-files.md.
      @Option(names = "--passphrase", description = "Encrypt the key file with a passphrase.")
          boolean locked)
      throws IOException {
    if (file.toAbsolutePath().normalize().equals(card.toAbsolutePath().normalize())) {
      throw new IllegalArgumentException("the key file and the card need different names.");
    }
    for (Path path : List.of(file, card)) {
      if (Files.exists(path)) {
        throw new FileAlreadyExistsException(path.toString());
      }
    }
    Keyring keys = Keyring.generate(role.name().toLowerCase(Locale.ROOT));
    KeyFile.create(file, keys, locked ? Passphrase.choose() : null);
    try {
      keys.card().write(card);
    } catch (IOException e) {
      Files.delete(file); // Keys without their card are of no use, and would block a second try.
      throw e;
    }
    System.out.printf(
        "Fingerprint %s%nKeep %s secret. Back it up now, and test the copy with `quorate keys check`.%nSend %s to the organiser.%n",
        keys.card().fingerprint(), file, card);
  }

  @Command(
      name = "passphrase",
      description =
          "Encrypt a key file or a registrar's secret with a passphrase, change it, or remove it.",
      footer = {
        "%nCommands then ask for it at the terminal, or read the first line of the file that",
        "QUORATE_PASSPHRASE_FILE names. QUORATE_NEW_PASSPHRASE_FILE does that for a new one.",
        "%nExample:",
        "  quorate keys passphrase north.key"
      })
  void passphrase(
      @Parameters(paramLabel = "FILE", description = "The key file, or the registrar's secret.")
          Path file,
      @Option(names = "--remove", description = "Store it unencrypted.") boolean remove)
      throws IOException {
    Supplier<@Nullable String> passphrase = () -> remove ? null : Passphrase.choose();
    if (RegisterFiles.isRegister(file)) {
      RegisterFiles.relock(file, passphrase, text -> System.err.println("note: " + text));
    } else {
      KeyFile.relock(file, passphrase);
    }
    System.out.printf(
        "%s is now %s. Its backups are as they were.%n",
        file, remove ? "unencrypted" : "encrypted");
  }

  @Command(
      name = "check",
      description = "Prove that a key file, such as a backup, is whole and is the right one.",
      footer = {
        "%nWith --election, an authority's copy must also give its escrow key, as the manifest has it.",
        "%nExamples:",
        "  quorate keys check /media/usb/north.key --card north.card",
        "  quorate keys check /media/usb/north.key --election election"
      })
  void check(
      @Parameters(paramLabel = "FILE", description = "The key file to test.") Path file,
      @Option(names = "--card", paramLabel = "FILE", description = "The card that it must match.")
          Optional<Path> card,
      @Option(
              names = "--election",
              paramLabel = "DIR",
              description = "The election that must list it.")
          Optional<Path> election)
      throws IOException {
    if (card.isEmpty() && election.isEmpty()) {
      throw new IllegalArgumentException(
          "say what the keys must match, with --card or --election.");
    }
    Keyring keys = Keyring.read(file);
    if (card.isPresent()) {
      Backup.checkAgainst(keys, Card.read(card.get()));
    }
    String owner =
        election.isPresent() ? Backup.checkAgainst(keys, election.get()) : "the card's owner";
    System.out.printf(
        "%s works: it holds every secret of %s.%nFingerprint %s%n",
        file, owner, keys.card().fingerprint());
  }
}
