package org.quorate.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.quorate.base.Futures;
import org.quorate.base.PendingFile;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.reading.BadRecordException;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.election.SmallFile;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;
import org.quorate.voter.terminal.Pasted;
import org.quorate.voter.terminal.ReceiptCheck;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "receipt",
    description = "Check a member's receipt.",
    footer = {"%nExample:", "  quorate receipt check my.tlog-proof --election site --id 3f9a..."},
    subcommands = ReceiptCommand.Check.class)
final class ReceiptCommand {

  @Command(
      name = "check",
      description =
          "Check that a receipt's ballot is on the board, and whether it is in the count.",
      footer = {
        "%nExamples:",
        "  quorate receipt check my.tlog-proof --election https://vote.example.org \\",
        "      --id 3f9a...",
        "  quorate receipt check my.tlog-proof --election mirror --id 3f9a... --record"
      })
  static final class Check implements Callable<Integer> {
    private static final Duration PATIENCE = Duration.ofSeconds(8);
    private static final String COUNTED =
        "yes, it comes before the close. `quorate audit` checks the totals.";

    @Spec CommandSpec spec;
    @Mixin PinnedElection election;

    @Parameters(paramLabel = "FILE", description = "The receipt, or a text that holds one or more.")
    Path file;

    @Option(
        names = "--record",
        description = "Read the log from the copy of the record at --election, not from replicas.")
    boolean fromCopy;

    @Override
    public Integer call() throws IOException {
      List<byte[]> receipts = Pasted.receipts(SmallFile.readText(file, Pasted.MAX_BYTES));
      Manifest manifest = election.manifest();
      for (int i = 0; i < receipts.size(); i++) {
        if (receipts.size() > 1) {
          spec.commandLine().getOut().printf("Receipt %d of %d:%n", i + 1, receipts.size()).flush();
        }
        check(receipts.get(i), manifest);
      }
      return 0;
    }

    private void check(byte[] receipt, Manifest manifest) throws IOException {
      try {
        if (fromCopy) {
          checkCopy(
              receipt, manifest, VotingSite.recordAt(election.source).orElse(election.source));
        } else {
          checkBoard(receipt, manifest);
        }
      } catch (ReceiptCheck.Forked forked) {
        Path evidence = file.resolveSibling(forked.evidence().fileName());
        PendingFile.replace(evidence, forked.evidence().encode());
        throw new IllegalStateException(
            "the board shows two histories. Give the organiser this proof: " + evidence, forked);
      }
    }

    /** Once the nodes are stopped, the site's copy answers, as it does for the page. */
    private void checkBoard(byte[] receipt, Manifest manifest)
        throws IOException, ReceiptCheck.Forked {
      try (Directory network = election.network(manifest)) {
        try {
          checkReplicas(receipt, manifest, network);
        } catch (IOException failure) {
          if (!Futures.awaitIo(network.askAuthorities(), Duration.ofMinutes(1))) {
            throw failure;
          }
          checkReplicas(receipt, manifest, network);
        }
      } catch (BadRecordException wrongAnswer) {
        // An unfinished copy could hide that the board has lost her ballot since.
        ReceiptCheck counted =
            countedInTheSitesCopy(receipt, manifest).orElseThrow(() -> wrongAnswer);
        System.err.println(
            "note: this reads the site's copy, since the replicas gave: "
                + wrongAnswer.getMessage());
        print(counted, COUNTED);
      } catch (IOException unanswered) {
        String copy = VotingSite.recordAt(election.source).orElseThrow(() -> unanswered);
        System.err.println("note: the replicas do not answer, so this reads " + copy);
        checkCopy(receipt, manifest, copy);
      }
    }

    /** A head with no close under it may be an old one, so only current answers say "not yet". */
    private void checkReplicas(byte[] receipt, Manifest manifest, Network network)
        throws IOException, ReceiptCheck.Forked {
      ReceiptCheck check;
      try (PublicRecord record = PublicRecord.replicas(manifest.definition(), network)) {
        check = ReceiptCheck.of(receipt, manifest, record);
      }
      if (check.inCount()) {
        print(check, COUNTED);
        return;
      }
      var closes = new BoardQuery(manifest, network).closeOrNone(PATIENCE);
      if (closes.stream()
          .flatMap(Optional::stream)
          .anyMatch(c -> c.position() > check.position())) {
        print(check, COUNTED);
      } else if (closes.stream().filter(Optional::isEmpty).count()
          > manifest.definition().faults()) {
        print(check, "not yet, since voting has not closed. Check again afterwards.");
      } else if (countedInTheSitesCopy(receipt, manifest).isPresent()) {
        print(check, COUNTED);
      } else {
        print(
            check,
            "not known, since too few replicas say whether voting has closed. Check again later.");
      }
    }

    private Optional<ReceiptCheck> countedInTheSitesCopy(byte[] receipt, Manifest manifest)
        throws ReceiptCheck.Forked {
      try {
        Optional<String> copy = VotingSite.recordAt(election.source);
        return copy.isEmpty()
            ? Optional.empty()
            : Optional.of(inCopy(receipt, manifest, copy.get())).filter(ReceiptCheck::inCount);
      } catch (IOException | IllegalArgumentException e) {
        System.err.println("note: the site's copy does not help: " + e.getMessage());
        return Optional.empty();
      }
    }

    private void checkCopy(byte[] receipt, Manifest manifest, String place)
        throws IOException, ReceiptCheck.Forked {
      ReceiptCheck check = inCopy(receipt, manifest, place);
      print(
          check,
          check.inCount()
              ? COUNTED
              : "not known, since this copy ends before the close. Check against a later one.");
    }

    private static ReceiptCheck inCopy(byte[] receipt, Manifest manifest, String place)
        throws IOException, ReceiptCheck.Forked {
      try (PublicRecord record = PublicRecord.at(place)) {
        return ReceiptCheck.ofCopy(receipt, manifest, record);
      }
    }

    private void print(ReceiptCheck check, String inCount) {
      PrintWriter out = spec.commandLine().getOut();
      out.printf(
          "On the board: yes, at position %d of %d, for roll index %d.%n",
          check.position(), check.boardSize(), check.member());
      out.println("In the count: " + inCount);
      out.flush();
    }
  }
}
