package org.quorate.election;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.quorate.base.PendingFile;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.ExtensionSignature;

/** The {@code extensions} folder of an election or data folder: a file for each signature. */
public record ExtensionFiles(Manifest manifest, Path parent) {
  private static final int MAX_BYTES = 256;

  private Path folder() {
    return parent.resolve("extensions");
  }

  public Path file(ExtensionSignature signature) {
    return folder().resolve(signature.authority() + "-" + signature.deadline().toEpochMilli());
  }

  /** Returns once the signature is on stable storage. */
  public void write(ExtensionSignature signature) throws IOException {
    PendingFile.createFolder(folder());
    PendingFile.replace(file(signature), signature.encode());
  }

  public List<Path> list() throws IOException {
    if (!Files.isDirectory(folder())) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder())) {
      return files.filter(file -> file.getFileName().toString().matches("\\d+-\\d+")).toList();
    }
  }

  /** Throws IllegalArgumentException unless the file holds a signature for this election. */
  public ExtensionSignature read(Path file) throws IOException {
    return ExtensionSignature.decode(manifest, SmallFile.read(file, MAX_BYTES));
  }
}
