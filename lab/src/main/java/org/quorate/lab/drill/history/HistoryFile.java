package org.quorate.lab.drill.history;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.quorate.base.Json;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.ObjectWriter;

/** A history as JSON lines, compressed if the file's name ends in {@code .gz}. */
public final class HistoryFile {
  private static final int BUFFER_BYTES = 1 << 16;

  private HistoryFile() {}

  public static void write(Path file, List<AttemptRecord> attempts) throws IOException {
    ObjectWriter writer = Json.MAPPER.writerFor(AttemptRecord.class);
    try (OutputStream raw = Files.newOutputStream(file);
        OutputStream out =
            new BufferedOutputStream(
                compressed(file) ? new GZIPOutputStream(raw, BUFFER_BYTES) : raw, BUFFER_BYTES)) {
      for (AttemptRecord attempt : attempts) {
        out.write(writer.writeValueAsBytes(attempt));
        out.write('\n');
      }
    }
  }

  public static List<AttemptRecord> read(Path file) throws IOException {
    try (InputStream raw = Files.newInputStream(file);
        InputStream in = compressed(file) ? new GZIPInputStream(raw, BUFFER_BYTES) : raw) {
      return Json.MAPPER.readerFor(AttemptRecord.class).<AttemptRecord>readValues(in).readAll();
    } catch (JacksonException e) {
      throw new IOException(file + " is not a whole history: " + e.getOriginalMessage(), e);
    }
  }

  private static boolean compressed(Path file) {
    return file.toString().endsWith(".gz");
  }
}
