package org.quorate.audit;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Progress;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens a starting node's election folder, with the replicas' help if its files are damaged. */
public final class NodeElection {
  private static final Logger LOG = LoggerFactory.getLogger(NodeElection.class);

  private NodeElection() {}

  /** The manifest must be whole, since it names the replicas and vouches for all the rest. */
  public static ElectionFolder open(Path folder) throws IOException {
    Manifest manifest = ElectionFolder.readManifest(folder);
    try {
      return ElectionFolder.openToRepair(folder);
    } catch (IllegalArgumentException | NoSuchFileException damage) {
      LOG.warn("{} Asking the replicas for a good copy.", damage.getMessage());
      try (Network network = Directory.open(manifest, folder);
          PublicRecord replicas = PublicRecord.replicas(manifest.definition(), network)) {
        ElectionFiles.download(replicas, manifest, folder, Progress.NONE);
      } catch (IOException e) {
        damage.addSuppressed(e);
        throw damage;
      }
      return ElectionFolder.open(folder);
    }
  }
}
