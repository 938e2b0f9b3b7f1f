package org.quorate.cli;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point. */
@Command(
    name = "quorate",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    subcommands = {
      DemoCommand.class,
      DrillCommand.class,
      AuditCommand.class,
      MirrorCommand.class,
      MonitorCommand.class,
      EvidenceCommand.class,
      RollCommand.class,
      ElectionCommand.class,
      KeysCommand.class,
      AuthorityCommand.class,
      ReplicaCommand.class,
      StatusCommand.class,
      CloseCommand.class,
      ResultCommand.class,
      VoteCommand.class,
      ReceiptCommand.class,
      SiteCommand.class,
      BenchCommand.class,
      CoercionCommand.class,
      SecrecyCommand.class
    })
public final class Main {
  private Main() {}

  public static void main(String[] args) {
    System.exit(new CommandLine(new Main()).execute(args));
  }
}
