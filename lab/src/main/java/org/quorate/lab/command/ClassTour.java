package org.quorate.lab.command;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.quorate.cli.Main;
import org.quorate.lab.drill.Folders;
import org.quorate.lab.drill.InProcessElection;

/** Loads the classes that a restarting node needs. scripts/list-classes has the JVM list them. */
public final class ClassTour {
  private ClassTour() {}

  public static void main(String[] args) throws Exception {
    Main.configureLogging();
    for (String role : List.of("authority", "replica")) {
      String[] line = {role, "run", "--election=e", "--keys=k", "--data=d", "--threads=1"};
      Main.commandLine(line).parseArgs(line);
    }
    Path work = Files.createTempDirectory("quorate-class-tour");
    int status = 1;
    try {
      System.out.println("receipts: " + InProcessElection.play(work));
      status = 0;
    } catch (Exception e) {
      System.err.println("the miniature election failed: " + e);
    } finally {
      Folders.delete(work);
      // A node that failed to start may have left threads that would keep the build waiting.
      System.exit(status);
    }
  }
}
