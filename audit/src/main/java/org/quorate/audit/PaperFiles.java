package org.quorate.audit;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.quorate.base.PendingFile;
import org.quorate.boardclient.reading.HiddenOrMissing;
import org.quorate.boardclient.reading.RecordSource;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.paper.Envelopes;
import org.quorate.protocol.paper.PaperCounts;

/** The two files that add the paper ballots to a record, as one source has them. */
public record PaperFiles(Manifest manifest, RecordSource source) {
  public static final String COUNTS = "paper";
  public static final String ENVELOPES = "envelopes";

  /** A folder with both files again, so that damage to one does not lose a recount. */
  public static final String SPARE = "paper-copy";

  /** The counts go last, since readers take them for the sign that both files are there. */
  public static void write(Path record, byte[] counts, byte[] envelopes) throws IOException {
    PendingFile.createFolder(record.resolve(SPARE));
    for (Path folder : List.of(record.resolve(SPARE), record)) {
      PendingFile.replace(folder.resolve(ENVELOPES), envelopes);
      PendingFile.replace(folder.resolve(COUNTS), counts);
    }
  }

  /** The counts, if the source has any that the paper officer signed. */
  public Optional<PaperCounts> signed() throws IOException {
    try {
      return counts().map(bytes -> PaperCounts.decode(manifest, bytes));
    } catch (IllegalArgumentException damaged) {
      return Optional.empty();
    }
  }

  /** Unchecked. */
  Optional<byte[]> counts() throws IOException {
    return read(COUNTS, PaperCounts.maxBytes(manifest.parameters()));
  }

  /** Unchecked. A source that has counts must have these. */
  byte[] envelopes() throws IOException {
    return readEnvelopes()
        .orElseThrow(
            () ->
                new IOException(
                    "the record has the file `paper`, and not the file `envelopes` that goes with it. Copy both."));
  }

  Optional<byte[]> envelopesOf(PaperCounts counts) throws IOException {
    return readEnvelopes().filter(counts::areFor);
  }

  /** Files that fail a check are wrong only if they are known to be whole. */
  void requireNotCut() throws IOException {
    if (source.mayHaveCut()) {
      throw new IOException(
          "the files `paper` and `envelopes` fail their check, but the host states no length, so one may have been cut on its way");
    }
  }

  private Optional<byte[]> readEnvelopes() throws IOException {
    return read(ENVELOPES, Envelopes.maxBytes(manifest.parameters()));
  }

  private Optional<byte[]> read(String name, int maxBytes) throws IOException {
    try (InputStream in = source.open(name, 0)) {
      return Optional.of(in.readNBytes(maxBytes + 1));
    } catch (NoSuchFileException | HiddenOrMissing none) {
      return Optional.empty();
    }
  }
}
