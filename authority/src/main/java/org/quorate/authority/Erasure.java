package org.quorate.authority;

import java.io.IOException;
import java.nio.file.Path;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ElectionFolder;
import org.quorate.reader.Outcome;
import org.quorate.wire.DataFolder;
import org.quorate.wire.Fatal;

/** Destroys the secrets that could still reveal an authority's share of each ballot. */
public final class Erasure {
  private Erasure() {}

  /**
   * Erases the mask seed and Diffie-Hellman keys from the key file, and deletes the saved sums. The
   * node must be stopped. Safe to repeat.
   *
   * @param force erase even if the data folder does not show a final result
   */
  public static void erase(ElectionFolder election, Path keyFile, Path data, boolean force)
      throws IOException {
    Authority self = Authority.of(election, AuthorityKeyring.read(keyFile));
    try (DataFolder folder = DataFolder.open(data)) {
      Archive archive = new Archive(self, folder, Fatal::stop);
      if (!self.secrets().isErased()) {
        if (!force && !resultStands(archive)) {
          throw new IllegalStateException(
              data
                  + " does not show a final result, and the count may need these keys. Run the"
                  + " authority until its result is final. On a machine that did not run the"
                  + " counter, check with quorate result and then pass --force.");
        }
        AuthorityKeyring.erase(keyFile);
      }
      archive.deleteCheckpoint();
    }
  }

  private static boolean resultStands(Archive archive) {
    return archive.loadEvidence().isEmpty()
        && archive
            .loadCheckpoint()
            .filter(saved -> saved.ledger().count().outcome().state() == Outcome.State.FINAL)
            .isPresent();
  }
}
