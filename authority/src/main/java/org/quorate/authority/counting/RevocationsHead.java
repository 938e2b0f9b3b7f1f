package org.quorate.authority.counting;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.quorate.base.PendingFile;
import org.quorate.boardclient.reading.HeadFile;
import org.quorate.election.CounterFileNames;
import org.quorate.protocol.definition.Manifest;
import org.quorate.tlog.SignedHead;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A certified head that covers every revocation that a counter has counted. It is kept beside the
 * keys, so a board cannot go on without them although every data folder is lost or put back. For
 * one thread.
 */
final class RevocationsHead {
  private static final Logger LOG = LoggerFactory.getLogger(RevocationsHead.class);

  private final Manifest manifest;
  private final Path folder;
  private final String name;
  private int noted;

  RevocationsHead(Manifest manifest, Path besideKeys) {
    this.manifest = manifest;
    folder = besideKeys;
    name = CounterFileNames.of("head", manifest);
  }

  Optional<SignedHead> read() {
    try {
      return Files.exists(folder.resolve(name)) ? open().highest() : Optional.empty();
    } catch (IOException e) {
      LOG.warn("cannot read {}: {}", folder.resolve(name), e.toString());
      return Optional.empty();
    }
  }

  /** Takes a head under which so many codes are revoked. The keys' folder may be read-only. */
  void note(int revoked, SignedHead head) {
    if (revoked > noted) {
      noted = revoked;
      try {
        open().raise(head);
      } catch (IOException e) {
        LOG.debug("only the data folder has the head of the last revocation: {}", e.toString());
      }
    }
  }

  private HeadFile open() throws IOException {
    return new HeadFile(PendingFile.createFolder(folder), name, manifest.policy());
  }
}
