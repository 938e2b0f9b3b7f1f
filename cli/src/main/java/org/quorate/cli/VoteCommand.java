package org.quorate.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.quorate.base.SecretDraft;
import org.quorate.boardclient.lights.LightReader;
import org.quorate.boardclient.reading.MirroredBallots;
import org.quorate.boardclient.reading.Proven;
import org.quorate.election.SmallFile;
import org.quorate.mail.QrCode;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Wording;
import org.quorate.voter.casting.SiteLights;
import org.quorate.voter.casting.VotingClient;
import org.quorate.voter.terminal.BoardNotice;
import org.quorate.voter.terminal.Dialogue;
import org.quorate.voter.terminal.TerminalVote;
import org.quorate.voter.visit.Verdict;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "vote",
    description = {
      "Cast a member's ballot, and save the receipt.",
      "Asks for the code and the answers unless they are given. If it is interrupted, run it again:"
          + " it posts the same ballot, and never makes a second.",
      "Exits with 0 for a receipt, 3 if the code has voted already, 4 if voting has closed"
          + " and 5 if the code was revoked."
    },
    footer = {
      "%nExamples:",
      "  quorate vote --election https://vote.example.org --id 3f9a...",
      "  quorate vote --election election --id 3f9a... --code-file code.txt \\",
      "      --answers yes,no,yes --receipt my.tlog-proof"
    })
public final class VoteCommand implements Callable<Integer> {
  /** Allows for a first connection from a JVM that has only just started. */
  private static final Duration ROUND_TRIP = Duration.ofMillis(250);

  private static final int ALREADY_VOTED = 3;
  private static final int CLOSED = 4;
  private static final int REVOKED = 5;

  /** Room for a code in a link, or in the text of its mail. */
  public static final int MAX_CODE_BYTES = 16 * 1024;

  @Spec CommandSpec spec;
  @Mixin PinnedElection election;

  @Option(
      names = "--code-file",
      paramLabel = "FILE",
      description = "A file that holds the code or its link.")
  @Nullable Path codeFile;

  @Option(
      names = "--answers",
      paramLabel = "LIST",
      description =
          "For each of your own questions yes, no, abstain, or options' numbers joined by +, as in yes,abstain,1+3. A ranking has your first choice first, and scores go in the options' order. Beware: your shell's history keeps them.")
  @Nullable String answers;

  @Option(
      names = "--language",
      paramLabel = "TAG",
      description =
          "The questions' language, such as fr. Default: this computer's, if the election has it.")
  @Nullable String language;

  @Option(
      names = "--receipt",
      paramLabel = "FILE",
      description = "Also save the receipt in this new file.")
  @Nullable Path receipt;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      defaultValue = "${sys:user.home}/.local/state/quorate",
      description = "Keeps the ballot and the receipt. Default: ~/.local/state/quorate.")
  Path data;

  @Option(
      names = "--check",
      description =
          "Check this device with a second one before you cast, if the election allows that.")
  boolean check;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Manifest manifest = election.manifest();

    Wording wording = wording(manifest.definition().wordings());
    String code = codeFile == null ? null : SmallFile.readText(codeFile, MAX_CODE_BYTES);
    try (Network network = election.network(manifest);
        VotingClient client = new VotingClient(manifest, network, 1)) {
      Dialogue dialogue = Dialogue.standard(spec.commandLine().getErr());
      Callable<BoardNotice.Deadline> deadline = () -> BoardNotice.deadline(manifest, network);
      VotingClient hers =
          client
              .atHome(network, ROUND_TRIP)
              .readingLights(SiteLights.of(LightReader.at(manifest, election.source)));
      IntFunction<Optional<Proven>> inCopy =
          member -> MirroredBallots.find(VotingSite.recordOf(election.source), manifest, member);
      TerminalVote vote =
          new TerminalVote(
              manifest,
              hers,
              inCopy,
              deadline,
              member -> BoardNotice.isInactive(manifest, network, member),
              dialogue,
              wording);
      if (check) {
        vote.checkDevice(
            link -> (CommandLine.Help.Ansi.AUTO.enabled() ? QrCode.forTerminal(link) : "") + link);
      }
      return report(vote.run(code, answers, data));
    } catch (TerminalVote.Unanswered closed) {
      spec.commandLine().getOut().printf("%s%n", closed.getMessage()).flush();
      return CLOSED;
    }
  }

  private Wording wording(List<Wording> all) {
    if (language == null) {
      return Wording.find(all, Locale.getDefault().toLanguageTag()).orElse(all.getFirst());
    }
    List<String> tags = all.stream().map(Wording::language).filter(tag -> !tag.isEmpty()).toList();
    return Wording.find(all, language)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    tags.isEmpty()
                        ? "this election has no translations; leave out --language"
                        : "--language must be one of " + String.join(", ", tags)));
  }

  private int report(TerminalVote.Ending ending) throws IOException {
    PrintWriter out = spec.commandLine().getOut();
    int status =
        switch (ending.verdict()) {
          case Verdict.Receipt cast -> {
            out.println("Your ballot is cast, at position " + cast.position() + " on the board.");
            yield 0;
          }
          case Verdict.AlreadyVoted earlier -> {
            out.println(
                "This code has voted already, at position "
                    + earlier.position()
                    + ". That ballot stands. If it is not yours, tell the organiser.");
            yield ALREADY_VOTED;
          }
          case Verdict.Revoked revoked -> {
            out.println(
                "The registrar has %s this code, at position %d on the board. %s"
                    .formatted(
                        revoked.replaced() ? "replaced" : "revoked",
                        revoked.position(),
                        revoked.replaced()
                            ? "Use your new one. If you have none, tell the organiser."
                            : "If that is a mistake, tell the organiser."));
            yield REVOKED;
          }
          case Verdict.Closed _ -> {
            out.println("Voting has closed, and the board holds no ballot for this code.");
            yield CLOSED;
          }
          case Verdict.Invalid invalid ->
              throw new IllegalStateException(
                  "the board refused the ballot ("
                      + invalid.cause()
                      + "), with no proof. Run this command again. If it is refused again, tell the organiser: the replicas may serve another election now");
        };
    Path saved = ending.receipt();
    if (saved != null) {
      out.println("Receipt: " + saved);
      out.flush();
      if (receipt != null) {
        copy(saved, receipt);
      }
    }
    out.flush();
    return status;
  }

  /** Her vote stands whether or not this works, so a failure does not change the exit status. */
  private void copy(Path saved, Path to) {
    try {
      SecretDraft.create(to, Files.readAllBytes(saved));
    } catch (IOException e) {
      String why = Files.exists(to) ? "it exists already" : "it cannot be written";
      spec.commandLine()
          .getErr()
          .printf("The receipt was not copied to %s: %s.%n", to, why)
          .flush();
    }
  }
}
