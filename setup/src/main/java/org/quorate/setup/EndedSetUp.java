package org.quorate.setup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.quorate.base.Futures;
import org.quorate.election.Keyring;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;

/** Recognises a party that has joined and has no note of it, as on a rebuilt machine. */
public final class EndedSetUp {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private EndedSetUp() {}

  /**
   * Whether the folder has a signed election that lists these keys, and the coordinator is gone.
   */
  public static boolean isIn(Path election, Path keyFile, Invitation invitation)
      throws IOException {
    if (Files.exists(Participant.joinedNote(election))
        || Files.notExists(keyFile)
        || SetUpFiles.finished(election).isEmpty()) {
      return false;
    }
    Keyring keys = Keyring.read(keyFile);
    try {
      var _ = Backup.checkAgainst(keys, election);
    } catch (IllegalArgumentException notListed) {
      return false;
    }
    try (Network network = HttpNetwork.client(1)) {
      var reply = network.send(invitation.coordinator(), Request.get("/"), TIMEOUT);
      Futures.awaitAll(List.of(reply), TIMEOUT);
      return Futures.answer(reply).isEmpty();
    }
  }
}
