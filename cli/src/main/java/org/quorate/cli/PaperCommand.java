package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.audit.Audit;
import org.quorate.audit.PaperFiles;
import org.quorate.base.PendingFile;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.Card;
import org.quorate.election.ElectionFolder;
import org.quorate.election.OfficerKeyring;
import org.quorate.election.Progress;
import org.quorate.group.VerifyingKey;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.paper.Appointment;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.migration.CancelledLetters;
import org.quorate.results.paper.EnvelopeSort;
import org.quorate.results.paper.SignedPaper;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "paper",
    description = "Paper officer: sort the envelopes after the close, and sign their counts.",
    footer = {"%nExamples:", PaperCommand.SORT, PaperCommand.SIGN})
final class PaperCommand {
  static final String SORT =
      "  quorate paper sort record --keys paper.key --envelopes received.txt \\%n    --out counting";
  static final String SIGN =
      "  quorate paper sign record --keys paper.key --envelopes received.txt \\%n    --counts counting/counts.csv";

  /** What both steps start from. */
  static final class Received {
    @Parameters(paramLabel = "DIR", description = "The record, as `quorate mirror` copied it.")
    private Path record;

    @Mixin private ExpectedId id;

    @Option(
        names = "--keys",
        required = true,
        paramLabel = "FILE",
        description = "The paper officer's keys.")
    private Path keys;

    @Option(
        names = "--envelopes",
        required = true,
        paramLabel = "FILE",
        description = "The code of each envelope that came in time, one on a line.")
    private Path envelopes;

    @Option(
        names = "--appointment",
        paramLabel = "FILE",
        description =
            "For a deputy: one authority's file from `quorate paper appoint`. Repeat it for each.")
    private List<Path> appointments = new ArrayList<>();

    @Option(
        names = "--cancelled",
        paramLabel = "FILE",
        description = "If this asks for it: the registrar's file from `quorate roll cancelled`.")
    private @Nullable Path cancelled;

    EnvelopeSort sort() throws IOException {
      if (!Files.isDirectory(record)) {
        throw new IllegalArgumentException(
            record + " is not a folder. Copy the record with `quorate mirror`.");
      }
      OfficerKeyring officer = OfficerKeyring.read(keys);
      try (PublicRecord copy = PublicRecord.folder(record)) {
        Audit audit = new Audit(copy).progress(Progress.to(System.err));
        id.get().ifPresent(audit::election);
        return new EnvelopeSort(
            audit.run(), record, officer.signing(), keys, appointments, envelopes, cancelled);
      }
    }
  }

  @Command(
      name = "sort",
      description =
          "Say which envelopes to set aside, and write the sheet for counting the others.",
      footer = {"%nExample:", SORT})
  void sort(
      @Mixin Received received,
      @Option(names = "--out", required = true, paramLabel = "DIR", description = "A new folder.")
          Path out)
      throws IOException {
    // The filled sheet shows piles that may be too small to publish.
    ElectionFolder.requireOutside(received.record, out);
    EnvelopeSort sort = received.sort();
    sort.writeTo(out);
    System.out.println(sort.text());
    if (sort.hasNothingToCount()) {
      System.out.printf(
          "If that is right, run `quorate paper sign` with %s as it is.%n",
          out.resolve("counts.csv"));
      return;
    }
    System.out.printf(
        "%s has each envelope's pile. Fill in the papers column of %s, and run `quorate paper sign`.%n",
        out.resolve("piles.csv"), out.resolve("counts.csv"));
  }

  @Command(
      name = "appoint",
      description =
          "Authority: let a deputy sign the paper counts, if the paper officer cannot. She needs the threshold of authorities.",
      footer = {
        "%nExample:",
        "  quorate paper appoint deputy.card --election election --keys my.key \\%n    --out red.appointment"
      })
  void appoint(
      @Parameters(paramLabel = "CARD", description = "Hers, from `quorate keys new officer`.")
          Path cardFile,
      @Mixin ElectionCommand.Folder election,
      @Option(
              names = "--keys",
              required = true,
              paramLabel = "FILE",
              description = "Your authority's keys.")
          Path keys,
      @Option(
              names = "--out",
              required = true,
              paramLabel = "FILE",
              description = "A new file, to send to her.")
          Path out,
      @Mixin Confirmation confirmation)
      throws IOException {
    Manifest manifest = ElectionFolder.readManifest(election.dir);
    AuthorityKeyring own = AuthorityKeyring.read(keys);
    Card card = Card.read(cardFile);
    Appointment appointment =
        Appointment.sign(
            manifest,
            own.numberEvenIfErasedIn(manifest.definition()),
            own.secrets(),
            VerifyingKey.decode(card.asOfficerKey()));
    confirmation.require(
        "Let the keys with the fingerprint "
            + card.fingerprint()
            + " sign the paper counts? You cannot take that back.");
    PendingFile.create(out, appointment.encode());
    System.out.printf(
        "Wrote %s, for the keys %s. She needs one from each of %d authorities.%n",
        out, card.fingerprint(), manifest.definition().threshold());
  }

  @Command(
      name = "sign",
      description = "Sign the paper counts, and add them to the record.",
      footer = {"%nExample:", SIGN})
  void sign(
      @Mixin Received received,
      @Option(
              names = "--counts",
              required = true,
              paramLabel = "FILE",
              description = "The sheet from `quorate paper sort`, filled in.")
          Path counts,
      @Mixin Confirmation confirmation)
      throws IOException {
    SignedPaper signed = new SignedPaper(received.sort(), counts, Instant.now());
    System.out.println(signed.report().text());
    Path file = received.record.resolve(PaperFiles.COUNTS);
    confirmation.require(
        Files.exists(file)
            ? "Sign these paper counts, in place of those in the record?"
            : "Sign these paper counts?");
    signed.writeTo(received.record);
    System.out.printf(
        "%nWrote %s and %s. Publish both with the record.%n",
        file, received.record.resolve(PaperFiles.ENVELOPES));
  }

  @Command(
      name = "cancelled",
      description = "Registrar: list cancelled letters, if the paper officer's `paper sort` asks.",
      footer = {
        "%nExample:",
        "  quorate roll cancelled --election election --secret roll.secret \\",
        "    --out cancelled.csv"
      })
  static final class Cancelled extends HelpDeskCommands.MakesList {
    @Override
    int run(RegisterSession desk) throws IOException {
      CancelledLetters.write(desk, out);
      System.out.println("Wrote " + out + ", for the paper officer. It holds no name or code.");
      return 0;
    }
  }
}
