package org.quorate.cli;

import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;
import static org.quorate.cli.SmallElection.codesIn;
import static org.quorate.lab.fixture.Cli.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.Require;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.election.ElectionFolder;
import org.quorate.election.ReplicaKeyring;
import org.quorate.net.HttpNetwork;
import org.quorate.net.ListenOptions;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;

@Timeout(240)
class ReceiptCommandTest {
  private static void awaitHeadsOfTwo(SmallElection small) throws IOException {
    Manifest manifest = ElectionFolder.readManifest(small.election);
    try (Network network = HttpNetwork.client(1)) {
      new BoardQuery(manifest, network)
          .askQuorum(
              Request.get("/checkpoint"),
              reply -> {
                Require.that(manifest.policy().verify(reply.body()).size() == 2, "not yet");
                return reply;
              },
              Duration.ofMinutes(1));
    }
  }

  /** The one replica that is left answers with something else than this election's record. */
  private static void aWrongAnswerYieldsOnlyToAFinishedCopy(SmallElection small, Path receipt)
      throws IOException {
    Path site = small.dir.resolve("site");
    small.command(0, "site", "--out", site);
    Object[] check = {"receipt", "check", receipt, small.id(), "--election", site};
    var keys = ReplicaKeyring.read(small.dir.resolve("r1.key"));
    var worker =
        ElectionFolder.readManifest(small.election).definition().replica(1).workers().getFirst();
    try (Network network = HttpNetwork.node(keys.tls(), 1);
        var _ =
            network.listen(
                ListenOptions.open(worker.address(), keys.tls(), 16),
                _ -> Response.text(200, "another log").now())) {
      run(1, check);
      run(0, "mirror", small.dir.resolve("record"), small.id(), "--out", site.resolve("record"));
      assertHolds("In the count: yes", run(0, check));
    }
  }

  @Test
  void oneReplicaWithNoQuorumDoesNotShowThatVotingIsOpen(@TempDir Path dir) throws Exception {
    SmallElection small = new SmallElection(dir, "");
    try {
      String secret = "--secret=" + dir.resolve("roll.secret");
      Path codes = dir.resolve("codes.csv");
      small.command(0, "roll", "publish", small.members, secret);
      small.signAndStart();
      small.command(0, "roll", "issue", small.members, secret, SITE, "--out", codes);
      small.startLate();
      small.awaitStatus("Open");
      small.stop("r4");
      Path code =
          Files.writeString(dir.resolve("code"), codesIn(Files.readString(codes)).getFirst());
      Path receipt = dir.resolve("receipt");
      small.command(
          0,
          "vote",
          small.id(),
          "--code-file=" + code,
          "--answers=yes",
          "--data=" + dir.resolve("device"),
          "--receipt=" + receipt);
      Object[] check = {"receipt", "check", receipt, small.id()};
      awaitHeadsOfTwo(small);
      assertHolds("voting has not closed", small.command(0, check));

      small.stop("r2", "r3");
      assertHolds("In the count: not known", small.command(0, check));

      small.start("r2", "r3");
      small.awaitStatus("Open");
      for (String other : codesIn(Files.readString(codes)).subList(1, 3)) {
        small.vote(0, other);
      }
      small.command(0, "close", small.keys("officer"), "--yes");
      small.result();
      small.stop("r1", "r2", "r3");
      aWrongAnswerYieldsOnlyToAFinishedCopy(small, receipt);
    } finally {
      small.close();
    }
  }
}
