package org.quorate.cli;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.election.DisplayText;
import org.quorate.election.SafeText;
import org.quorate.election.standing.Organisation;
import org.quorate.election.standing.VoteRequest;
import org.quorate.host.HostFolder;
import org.quorate.host.VoteFolder;
import org.quorate.net.Health;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Routes;
import org.quorate.protocol.definition.Definition;
import org.quorate.setup.electionfile.DefinitionSummary;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "status",
    description = "Show your line, whom you allow to ask, and every vote.",
    footer = "%nIt exits with 1 if the service does not answer, or if a vote has trouble.")
final class HostStatusCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  @Parameters(arity = "0..1", paramLabel = "VOTE", description = "Show only this vote, in full.")
  private @Nullable String id;

  @Mixin private HostCommand.Folder folder;

  @Override
  public Integer call() throws IOException {
    HostFolder host = folder.open();
    if (id != null) {
      VoteFolder vote = host.find(id);
      System.out.println(describe(host, vote.request()));
      return show(vote) ? 0 : 1;
    }
    System.out.println(host.self().line());
    boolean isWell = answers(host.self());
    host.permissions().forEach(permission -> System.out.println(permission.describe()));
    for (VoteFolder vote : host.votes()) {
      isWell &= show(vote);
    }
    return isWell ? 0 : 1;
  }

  private static boolean answers(Organisation self) {
    try (Network network = HttpNetwork.client(1)) {
      Health health =
          Health.of(
              Futures.awaitIo(
                  network.send(self.endpoint(), Request.get(Routes.HEALTH), PATIENCE), PATIENCE));
      System.out.println(
          "The service answers at "
              + self.address()
              + (health.ready() ? "." : ", but " + health.cause() + "."));
      return health.ready();
    } catch (IOException e) {
      System.out.println(
          "The service does not answer, so what follows may be old: " + e.getMessage());
      return false;
    }
  }

  /** Returns false if it has trouble. */
  private static boolean show(VoteFolder vote) {
    List<String> troubles;
    try {
      VoteRequest request = vote.request();
      Definition sketch = request.sketch();
      System.out.printf(
          "%s  %-10s  closes %s  %s members  %s%n",
          vote.shortId(),
          vote.state().label(),
          DisplayText.time(vote.closes(), sketch.zone()),
          DisplayText.count(sketch.members()),
          SafeText.spelled(sketch.title()));
      if (vote.state() == VoteFolder.State.ASKED) {
        System.out.println("  It waits for you: quorate host agree " + vote.shortId());
      }
      if (vote.extension().waiting(Instant.now()).isPresent()) {
        System.out.println("  A later close waits for you: quorate host extend " + vote.shortId());
      }
      troubles = vote.troubles();
    } catch (IOException | IllegalArgumentException e) {
      System.out.println(vote.shortId() + "  damaged");
      troubles = List.of(Failures.describe(e));
    }
    troubles.forEach(line -> System.out.println("  TROUBLE: " + line));
    return troubles.isEmpty();
  }

  /** All that an operator agrees to. A name proves nothing, so it says which lines she knows. */
  static String describe(HostFolder host, VoteRequest request) throws IOException {
    StringBuilder text =
        new StringBuilder(
            "%s asks for this vote. Its secrets are to be erased on %s.%n%n%s%n"
                .formatted(
                    request.organiser().name(),
                    DisplayText.time(request.erases(), request.sketch().zone()),
                    DefinitionSummary.of(request, Instant.now())));
    List<Organisation> unknown = host.unknownIn(request);
    if (!unknown.isEmpty()) {
      text.append(
          "\nNo rule of yours lists these lines. Anyone can make one with any name, so compare each with that organisation:\n");
      unknown.forEach(one -> text.append("  ").append(one.line()).append('\n'));
    }
    return text.toString();
  }
}
