package org.quorate.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.election.ElectionFolder;
import org.quorate.election.ExtensionFiles;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.entries.ExtensionSignature;

/** An operator's command writes into the election folder, and a node reads it as another user. */
class StrictUmaskTest {
  /** A process of its own, since Java cannot set its umask. */
  static final class Signer {
    private Signer() {}

    static void main(String[] arguments) throws IOException {
      Path election = Path.of(arguments[0]);
      new ExtensionFiles(ElectionFolder.readManifest(election), election)
          .write(new ExtensionSignature(1, Instant.EPOCH, new byte[Sizes.SIGNATURE]));
    }
  }

  @Test
  void whoeverCanListTheElectionCanListItsExtensions(@TempDir Path dir, @TempDir Path election)
      throws Exception {
    Files.write(
        election.resolve("manifest"),
        LocalElection.offline(3, 4).members(20).create(dir).folder().manifest().encode());
    Files.setPosixFilePermissions(election, PosixFilePermissions.fromString("rwxr-xr-x"));
    Path log = dir.resolve("signer.log");
    Process signer =
        new ProcessBuilder(
                "sh",
                "-c",
                "umask 027 && exec \"$@\"",
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Signer.class.getName(),
                election.toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertTrue(signer.waitFor(Duration.ofMinutes(2)), "the signer has not ended");
      assertEquals(0, signer.exitValue(), Files.readString(log));
    } finally {
      signer.destroyForcibly();
    }
    assertEquals(
        "rwxr-xr-x",
        PosixFilePermissions.toString(
            Files.getPosixFilePermissions(election.resolve("extensions"))));
  }
}
