package org.quorate.setup;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.election.ElectionFolder;
import org.quorate.election.RollHalves;
import org.quorate.election.SetUp;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.encoding.Entry;

/**
 * What a party and the coordinator say to each other. Every path starts with a slash and the seat's
 * token. A path that names a definition's hash gets 409 once that definition is replaced.
 */
final class SetUpApi {
  /** POST, with the party's card or, for the registrar, nothing. Answers with a {@link Status}. */
  static final String JOIN = "/set-up/1/join";

  /** Then HASH/OFFSET/NAME. GET reads a piece of a file, and POST writes one. */
  static final String PIECE = "/set-up/1/piece/";

  /** Then HASH/SIZE/NAME. POST, with the file's SHA-256, makes the pieces that file for good. */
  static final String COMMIT = "/set-up/1/commit/";

  /** Then HASH. POST says that the party has the finished election. */
  static final String DONE = "/set-up/1/done/";

  static final int STALE = 409;
  static final int PIECE_BYTES = 1 << 20;
  static final String DEFINITION = "definition";
  static final String ROLL = ElectionFolder.columnName(0);

  /**
   * How far the set-up has come.
   *
   * @param definition its hash, or empty until every card is in
   * @param number that of the party who asked, within its role
   * @param files those that the coordinator holds for it
   * @param waiting in words, whom everyone is waiting for
   */
  record Status(String definition, int number, List<String> files, String waiting) {
    Status {
      if (definition == null
          || files == null
          || waiting == null
          || !definition.matches("([0-9a-f]{64})?")) {
        throw new IllegalArgumentException("the coordinator's answer is malformed.");
      }
    }
  }

  private SetUpApi() {}

  static String signature(int authority) {
    return SetUp.signatureName(authority);
  }

  /** What one of two registrars sends to the other, in this order. */
  static List<String> halves(Definition d, int registrar) {
    return d.registrars() == 2
        ? List.of(RollHalves.commitmentName(registrar), RollHalves.halfName(registrar))
        : List.of();
  }

  static List<String> parts(Definition d) {
    return IntStream.rangeClosed(1, d.authorities().size())
        .mapToObj(j -> SetUp.partFiles(d, j))
        .flatMap(List::stream)
        .toList();
  }

  static List<String> signatures(Definition d) {
    return IntStream.rangeClosed(1, d.authorities().size()).mapToObj(SetUpApi::signature).toList();
  }

  static List<String> allFiles(Definition d) {
    return Stream.of(List.of(DEFINITION, ROLL), halves(d, 1), halves(d, 2), parts(d), signatures(d))
        .flatMap(List::stream)
        .toList();
  }

  static long maxBytes(Definition d, String file) {
    if (file.equals(RollHalves.halfName(1)) || file.equals(RollHalves.halfName(2))) {
      return RollHalves.halfBytes(d);
    }
    return file.equals(ROLL) ? ElectionFolder.columnBytes(d) : Entry.MAX_BYTES;
  }
}
