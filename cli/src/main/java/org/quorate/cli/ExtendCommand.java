package org.quorate.cli;

import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ElectionFolder;
import org.quorate.election.SafeText;
import org.quorate.election.standing.ExtensionCall;
import org.quorate.net.Network;
import org.quorate.operations.closing.ExtensionRequest;
import org.quorate.operations.closing.LaterClose;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "extend",
    description = "Authority: sign a later closing time, at most 30 days on.",
    footer = {
      "%nIt takes effect once the threshold of authorities have signed the same time. It",
      "works while the board is down, even past the old closing time. It exits with 1 if",
      "the close was logged first.",
      "%nYour counter then signs no close before that time, until you sign another or give",
      "--withdraw. The signature itself cannot be taken back. If your counter is down, run",
      "this on its machine with its key file. Elsewhere it signs, but exits with 1.",
      "%nExample:",
      "  quorate election extend --election election --keys north.key \\",
      "    --closes \"2030-05-14 22:00\""
    })
final class ExtendCommand implements Callable<Integer> {
  private static final String NEW_HOLD =
      "Changing your counter's hold. That may take effect even if you stop now.";

  static final class Step {
    @Option(
        names = "--closes",
        paramLabel = "TIME",
        description = "The new closing time, in the election's time zone.")
    @Nullable String closes;

    @Option(
        names = "--request",
        paramLabel = "WORD",
        description = "A signed request from the election's desk, which has the time in it.")
    @Nullable String request;

    @Option(
        names = "--withdraw",
        description = "Stop holding the close back for a time that you signed.")
    boolean withdraw;
  }

  @Mixin private OperatorOptions operator;

  @ArgGroup(multiplicity = "1")
  private Step step = new Step();

  @Override
  public Integer call() throws IOException, InterruptedException {
    AuthorityKeyring keys = AuthorityKeyring.read(operator.keys);
    try (FinalStep sending = new FinalStep();
        Network network = operator.networkAs(keys.tls())) {
      LaterClose later =
          new LaterClose(
              operator.folder.dir,
              operator.keys,
              keys,
              network,
              InstantSource.system(),
              LaterClose.PATIENCE);
      if (step.closes == null && step.request == null) {
        sending.accept(NEW_HOLD);
        later.withdraw().forEach(System.out::println);
        return 0;
      }
      Instant deadline = step.closes == null ? requested(later) : later.parse(step.closes);
      if (!later.check(deadline)) {
        System.out.println("The deadline is " + later.text(deadline) + " already.");
        sending.accept(NEW_HOLD);
        later.replaceHold(deadline).forEach(System.out::println);
        return 0;
      }
      operator.confirmation.require("Move the close to " + later.text(deadline) + "?");
      later.sign(deadline, sending).forEach(System.out::println);
    }
    return 0;
  }

  private Instant requested(LaterClose later) throws IOException {
    ExtensionCall call =
        ExtensionRequest.verify(
            ElectionFolder.open(operator.folder.dir), Objects.requireNonNull(step.request));
    System.out.printf(
        "This election's office has signed a request for the deadline %s.%s%n",
        later.text(call.closes()),
        call.reason().isEmpty() ? "" : " Its reason: " + SafeText.spelled(call.reason()));
    return call.closes();
  }
}
