package org.quorate.boardclient.reading;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;

/** A record in a local folder. */
record FolderSource(Path folder) implements RecordSource {
  @Override
  public InputStream open(String path, long offset) throws IOException {
    return Channels.newInputStream(Files.newByteChannel(folder.resolve(path)).position(offset));
  }

  @Override
  public byte[] read(String path, int maxBytes) throws IOException {
    Path file = folder.resolve(path);
    // One read of the known size; a device or an oversized file takes the bounded way.
    return Files.isRegularFile(file) && Files.size(file) <= maxBytes
        ? Files.readAllBytes(file)
        : RecordSource.super.read(path, maxBytes);
  }

  @Override
  public IOException lacking(BadRecordException fault) {
    return fault;
  }

  @Override
  public String toString() {
    return folder.toString();
  }
}
