package org.quorate.authority;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.quorate.authority.issuing.VotingHours;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.DataFolder;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.election.SmallFile;
import org.quorate.net.Response;
import org.slf4j.LoggerFactory;

/**
 * Keeps the proofs of the latest extension and of the close in the data folder, for a server that
 * starts while the board is off. A damaged one is dropped, and comes from the board again.
 */
final class SavedHours {
  private static final String EXTENSION = "logged-extension";
  private static final String CLOSE = "logged-close";
  private static final int VERSION = 1;
  private static final int MAX_BYTES = 1 << 16;

  private final DataFolder data;
  private final VotingHours hours;
  private final Map<String, byte[]> saved = new HashMap<>();

  SavedHours(DataFolder data, VotingHours hours, BoardQuery board) {
    this.data = data;
    this.hours = hours;
    load(EXTENSION, proof -> hours.extendTo(board.readExtension(Response.ok(proof)), proof));
    load(
        CLOSE,
        proof -> {
          board.readClose(Response.ok(proof));
          hours.boardClosed(proof);
        });
  }

  private void load(String name, Consumer<byte[]> take) {
    try {
      byte[] proof =
          ByteReader.whole(
              SmallFile.read(data.resolve(name), MAX_BYTES),
              in -> {
                in.version(VERSION);
                return in.countedBytes(MAX_BYTES);
              });
      take.accept(proof);
      saved.put(name, proof);
    } catch (NoSuchFileException none) {
      // It has heard of none.
    } catch (IOException | IllegalArgumentException e) {
      LoggerFactory.getLogger(SavedHours.class)
          .warn("cannot use {}: {}", data.resolve(name), e.getMessage());
    }
  }

  /** Saves what is new. */
  synchronized void save() throws IOException {
    save(EXTENSION, hours.extension());
    save(CLOSE, hours.close());
  }

  private void save(String name, byte[] proof) throws IOException {
    if (proof.length > 0 && !Arrays.equals(proof, saved.get(name))) {
      data.write(name, new ByteWriter().u8(VERSION).countedBytes(proof).bytes());
      saved.put(name, proof);
    }
  }
}
