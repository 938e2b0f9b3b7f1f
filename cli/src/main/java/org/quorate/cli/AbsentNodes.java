package org.quorate.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;
import org.quorate.replica.worker.HeadSurvey;
import picocli.CommandLine.Option;

/** The options of a command that first asks every node what log it has saved. */
final class AbsentNodes {
  // "registrar" lets a board go on without the journal. Off, since a revoked code may then vote.
  // Give
  // it only if the register is lost too. See journal/register-journal.md.
  @Option(
      names = "--without",
      split = ",",
      paramLabel = "NODE",
      description =
          "Go on although these nodes do not answer, such as replica-2,authority-1. Whatever only"
              + " they hold is lost. With registrar, go on although the authorities have lost the register's journal: a code that was revoked after the copy was made may then vote.")
  private List<String> without = new ArrayList<>();

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      defaultValue = "20",
      description = "How long to wait for the other nodes. Default: 20.")
  private int seconds;

  HeadSurvey survey(Manifest manifest, Network network) {
    return new HeadSurvey(manifest, network, without, Duration.ofSeconds(seconds));
  }
}
