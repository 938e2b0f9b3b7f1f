package org.quorate.registrar.changes;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.quorate.base.PendingFile;
import org.quorate.election.ElectionFolder;
import org.quorate.election.SmallFile;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Amendment;
import org.quorate.registrar.store.CheckedLines;

/** One amendment that the first of two registrars has signed, and asks the second to sign. */
public record AmendmentRequest(String id, Amendment amendment, byte[] signature) {
  private static final String KIND = "quorate-amendment-request/1";

  /** Refuses a place that is public, or that holds anything but earlier requests. */
  static void requirePlace(Path file, Path election) throws IOException {
    ElectionFolder.requireOutside(election, file);
    byte[] start = CheckedLines.body(KIND, List.of());
    if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)
        && !(Files.isRegularFile(file)
            && (Files.size(file) == 0
                || Arrays.equals(SmallFile.read(file, start.length - 1), start)))) {
      throw new FileAlreadyExistsException(file.toString());
    }
  }

  /** The file names members, so it is private. */
  public static void write(Path file, List<AmendmentRequest> requests) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    for (AmendmentRequest request : requests) {
      out.write(
          CheckedLines.encode(
              KIND,
              List.of(
                  request.id,
                  String.valueOf(request.amendment.revoke()),
                  String.valueOf(request.amendment.activate()),
                  HexFormat.of().formatHex(request.signature))));
    }
    PendingFile.replaceSecret(file, out.toByteArray());
  }

  /** The file's requests by member id, each checked against the first registrar's key. */
  public static Map<String, AmendmentRequest> read(Path file, ElectionFolder election)
      throws IOException {
    Manifest manifest = election.manifest();
    Map<String, AmendmentRequest> requests = new HashMap<>();
    try (FileChannel in = FileChannel.open(file)) {
      CheckedLines.read(
          in,
          (_, line) -> {
            if (line.size() != 5 || !line.getFirst().equals(KIND)) {
              throw new IllegalArgumentException("it is damaged, or is another kind of file");
            }
            Amendment amendment =
                new Amendment(Integer.parseInt(line.get(2)), Integer.parseInt(line.get(3)));
            byte[] signature = HexFormat.of().parseHex(line.get(4));
            amendment.verify(manifest, election, 1, signature);
            requests.put(line.get(1), new AmendmentRequest(line.get(1), amendment, signature));
          });
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("cannot use " + file + ": " + e.getMessage(), e);
    }
    return requests;
  }
}
