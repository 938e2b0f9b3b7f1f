package org.quorate.setup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.quorate.base.PendingFile;
import org.quorate.protocol.definition.Definition;
import org.quorate.setup.electionfile.DefinitionSummary;
import org.quorate.tlog.Sha256;

/** The coordinator's files for one definition. Each is written once, whole or not at all. */
record CoordinatorFiles(Path dir, Definition definition, String hash) {
  static CoordinatorFiles of(Path parent, Definition definition) {
    String hash = DefinitionSummary.fingerprint(definition);
    return new CoordinatorFiles(parent.resolve(hash), definition, hash);
  }

  List<String> files() {
    return SetUpApi.allFiles(definition).stream()
        .filter(name -> Files.exists(dir.resolve(name)))
        .toList();
  }

  byte[] read(String name, long offset) throws IOException {
    if (!files().contains(name)) {
      throw new IllegalArgumentException("there is no such file");
    }
    try (InputStream in = Files.newInputStream(dir.resolve(name))) {
      in.skipNBytes(Math.min(offset, Files.size(dir.resolve(name))));
      return in.readNBytes(SetUpApi.PIECE_BYTES);
    }
  }

  void write(String name, long offset, byte[] piece) throws IOException {
    if (offset + piece.length > SetUpApi.maxBytes(definition, name)) {
      throw new IllegalArgumentException(name + " is too long");
    }
    try (FileChannel part = openPart(name)) {
      for (ByteBuffer rest = ByteBuffer.wrap(piece); rest.hasRemaining(); ) {
        part.write(rest, offset + rest.position());
      }
    }
  }

  /** Returns false if pieces were lost, as in a power cut. They must then be sent again. */
  boolean commit(String name, long size, byte[] sha256) throws IOException {
    Path file = dir.resolve(name);
    if (Files.exists(file)) {
      if (!Arrays.equals(Sha256.ofFile(file), sha256)) {
        throw new IllegalArgumentException(
            "it has another " + name + " already. Ask the organiser to --reset your seat.");
      }
      return true;
    }
    try (FileChannel part = openPart(name)) {
      part.truncate(size);
    }
    if (!Arrays.equals(Sha256.ofFile(part(name)), sha256)) {
      return false;
    }
    PendingFile.rename(part(name), file);
    return true;
  }

  private FileChannel openPart(String name) throws IOException {
    PendingFile.createFolder(Objects.requireNonNull(part(name).getParent()));
    return FileChannel.open(part(name), CREATE, WRITE);
  }

  private Path part(String name) {
    return dir.resolve(name + ".part");
  }
}
