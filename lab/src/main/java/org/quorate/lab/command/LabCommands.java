package org.quorate.lab.command;

import java.util.List;
import org.quorate.cli.MoreCommands;

/** The commands for which the launcher adds the lab's jar. */
public final class LabCommands implements MoreCommands {
  @Override
  public List<Class<?>> commands() {
    return List.of(
        DemoCommand.class,
        DrillCommand.class,
        CrowdCommand.class,
        BenchCommand.class,
        CoercionCommand.class,
        SecrecyCommand.class);
  }
}
