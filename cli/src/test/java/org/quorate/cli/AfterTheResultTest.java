package org.quorate.cli;

import com.sun.net.httpserver.HttpServer;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quorate.lab.fixture.Cli;

/** The nodes are off, and the site has the finished record. */
@Timeout(240)
class AfterTheResultTest extends DeskFixture {
  @Test
  void oneWhoHasNotVotedIsToldOfTheCloseAndAskedNoQuestion() throws Exception {
    open(1, 10, "");
    small.vote(0, firstCode(0));
    small.vote(0, firstCode(1));
    small.ahead = Duration.ofMinutes(90);
    small.awaitStatus("3 of 3 authorities have opened");
    Path site = Files.createDirectory(dir.resolve("site"));
    Files.copy(small.election.resolve("manifest"), site.resolve("manifest"));
    Cli.run(0, "mirror", small.election, "--replicas", "--out", site.resolve("record"));
    small.stop("a1", "a2", "a3", "r1", "r2", "r3", "r4");

    HttpServer host = SmallElection.serve(site);
    InputStream keyboard = System.in;
    // With no input, a question ends the command.
    System.setIn(InputStream.nullInputStream());
    try {
      Cli.run(
          4,
          "vote",
          "--election=http://127.0.0.1:" + host.getAddress().getPort() + "/",
          small.id(),
          "--code-file",
          file(firstCode(2)),
          "--data",
          dir.resolve("device"));
    } finally {
      System.setIn(keyboard);
      host.stop(0);
    }
  }

  @Override
  String settings(int registrars, int spares) {
    return super.settings(registrars, spares) + "\nminimum_turnout = 2";
  }
}
