package org.quorate.cli;

import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneId;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quorate.election.DisplayText;
import org.quorate.election.LocalTimes;
import org.quorate.election.SafeText;
import org.quorate.election.standing.ExtensionCall;
import org.quorate.host.HostFolder;
import org.quorate.host.VoteFolder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What an operator can do to a vote that her standing service hosts. */
final class HostVoteCommands {
  private HostVoteCommands() {}

  abstract static class OnVote implements Callable<Integer> {
    @Parameters(paramLabel = "VOTE", description = "Its id, from `quorate host status`.")
    private String id;

    @Mixin private HostCommand.Folder folder;

    /** Returns false if it has only left an order for the service. */
    abstract boolean act(VoteFolder vote) throws IOException, InterruptedException;

    @Override
    public Integer call() throws IOException, InterruptedException {
      HostFolder host = folder.open();
      VoteFolder vote = host.find(id);
      System.out.println(SafeText.spelled(vote.request().sketch().title()));
      boolean isDone = act(vote);
      boolean hasHeard = host.announceChange(vote);
      if (!isDone) {
        System.out.println(
            hasHeard
                ? "The service does it now. `quorate host status` shows when it is done."
                : "The service does not answer. It does this when it next runs.");
      }
      return 0;
    }
  }

  @Command(
      name = "extend",
      description = "Approve the later close that the organiser asks for, or decline it.",
      footer = "%nIt signs the time as `quorate election extend` does, and cannot be taken back.")
  static final class Extend extends OnVote {
    @Option(
        names = "--closes",
        paramLabel = "TIME",
        description = "In the vote's time zone. Default: the time that she asks for.")
    private @Nullable String closes;

    @Option(names = "--decline", description = "Tell her that you will not sign it.")
    private boolean decline;

    @Mixin private Confirmation confirmation;

    @Override
    boolean act(VoteFolder vote) throws IOException, InterruptedException {
      ZoneId zone = vote.request().sketch().zone();
      Instant time = closes == null ? asked(vote) : LocalTimes.time(closes, zone);
      if (decline) {
        vote.extension().decline(time);
        System.out.println("Declined.");
      } else {
        confirmation.require("Move the close to " + DisplayText.time(time, zone) + "?");
        vote.extension().approve(time, InstantSource.system()).forEach(System.out::println);
      }
      return true;
    }

    private static Instant asked(VoteFolder vote) throws IOException {
      String now = DisplayText.time(vote.closes(), vote.request().sketch().zone());
      ExtensionCall call =
          vote.extension()
              .waiting(Instant.now())
              .orElseThrow(
                  () ->
                      new IllegalStateException(
                          "it closes on %s, and no later close waits for you. To sign one unasked, give --closes."
                              .formatted(now)));
      if (!call.reason().isEmpty()) {
        System.out.println("The organiser says: " + call.reason());
      }
      return call.closes();
    }
  }

  @Command(name = "erase", description = "Erase a vote's secrets now, even if it has no result.")
  static final class Erase extends OnVote {
    @Mixin private Confirmation confirmation;

    @Override
    boolean act(VoteFolder vote) throws IOException {
      confirmation.require(
          vote.state() == VoteFolder.State.RUNNING
              ? "This host knows of no result. Without these secrets your authority can never help to count the ballots. Erase them?"
              : "Erase this vote's secrets?");
      vote.ending().orderErasing();
      return false;
    }
  }

  @Command(name = "delete", description = "Delete an erased vote, with your copy of its record.")
  static final class Delete extends OnVote {
    @Mixin private Confirmation confirmation;

    @Override
    boolean act(VoteFolder vote) throws IOException {
      confirmation.require(
          (vote.mayBeUncounted()
                  ? "This host knows of no result, and a count needs the replicas' copies of the ballots. "
                  : "")
              + "Your replica will no longer serve its record or receipts. Delete it?");
      vote.ending().orderDeleting(Instant.now());
      return false;
    }
  }
}
