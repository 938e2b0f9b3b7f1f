package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;
import static org.quorate.cli.SmallElection.codesIn;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.testing.Eventually;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.election.ElectionFolder;
import org.quorate.mail.VotingWatch;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;

@Timeout(240)
class MailCommandTest {
  @TempDir Path dir;

  @Test
  void theBoardDecidesWhichCodesGoOutAndUntilWhen() throws Exception {
    SmallElection small = new SmallElection(dir, "contact = \"The desk\"\nminimum_turnout = 1");
    try {
      String secret = "--secret=" + dir.resolve("roll.secret");
      Path file = dir.resolve("codes.csv");
      String list = Files.readString(small.members);
      Files.writeString(
          small.members,
          list.replace("email\n", "email,Street,Town/City,Zip\n")
              .replace(".org\n", ".org,Mill Lane,Ely,CB7\n"));
      small.command(0, "roll", "publish", small.members, secret);
      small.signAndStart();
      small.startLate();
      small.command(0, "roll", "issue", small.members, secret, SITE, "--out", file);
      List<String> codes = codesIn(Files.readString(file));
      small.vote(0, codes.get(0));
      small.command(0, "roll", "replace", "02", secret, SITE, "--out", dir.resolve("new.csv"));
      small.command(
          0, "mail", "letters", dir.resolve("new.csv"), "--all", "--out", dir.resolve("n"));
      assertHolds("Bo\nMill Lane\nEly\nCB7<", Files.readString(dir.resolve("n/letters-0001.html")));

      String about = "--election-file=" + dir.resolve("election.toml");
      String report =
          small.command(0, "mail", "letters", file, "--all", about, "--out", dir.resolve("l"));
      assertHolds("replaced or revoked: 1 (\"02\")", report);
      String letters = Files.readString(dir.resolve("l/letters-0001.html"));
      assertEquals(codes.subList(2, 5), codesIn(letters));
      assertHolds("Contact: The desk", letters);

      Manifest manifest = ElectionFolder.readManifest(small.election);
      BlockingQueue<String> warnings = new LinkedBlockingQueue<>();
      try (Network network = Directory.open(manifest, small.election);
          VotingWatch watch = VotingWatch.start(new BoardQuery(manifest, network), warnings::add)) {
        small.command(0, "close", small.keys("officer"), "--yes");
        Eventually.sees("the close", watch::get, state -> state.closed());
        small.stop("r1", "r2", "r3", "r4");
        assertHolds("has stopped answering", warnings.take());
      }
    } finally {
      small.close();
    }
  }
}
