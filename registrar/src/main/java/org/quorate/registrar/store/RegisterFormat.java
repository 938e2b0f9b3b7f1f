package org.quorate.registrar.store;

import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.quorate.memberlist.RollColumns;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.roll.Credential;

/** The kinds of a {@link Register}'s lines, outside its journal, and the fields of its head. */
public final class RegisterFormat {
  static final String ANY_HEAD = "quorate-register/";

  /** Format 2 lacks the headings of the ids and the addresses, and format 1 has no heading. */
  public static final List<String> HEADS = List.of(ANY_HEAD + "1", ANY_HEAD + "2", ANY_HEAD + "3");

  public static final String SPARE = "spare";
  public static final String MEMBER = "member";

  /** A member whose columns are not just those of the head. */
  static final String WITH_HEADINGS = "member-with-headings";

  private RegisterFormat() {}

  /** {@code key} is the registrar's own credential. */
  public static List<String> head(Manifest manifest, Credential key, RollColumns columns) {
    return Stream.of(
            List.of(
                HEADS.getLast(),
                manifest.idHex(),
                String.valueOf(key.member()),
                HexFormat.of().formatHex(key.secret()),
                columns.id(),
                columns.email()),
            columns.others())
        .flatMap(List::stream)
        .map(CheckedLines::escape)
        .toList();
  }

  public static void requireElection(Path path, List<String> head, Manifest manifest) {
    if (!head.get(1).equals(manifest.idHex())) {
      throw new IllegalArgumentException(path + " belongs to another election.");
    }
  }

  /** The same for all copies of one registrar's file for one election, and no secret. */
  public static String identity(List<String> head) {
    return head.get(1) + " " + head.get(2);
  }

  public static Credential key(List<String> head, Manifest manifest) {
    return Credential.of(
        manifest, Integer.parseInt(head.get(2)), HexFormat.of().parseHex(head.get(3)));
  }

  public static RollColumns columns(List<String> head) {
    List<String> all = CheckedLines.unescape(head.subList(4, head.size()));
    return head.getFirst().equals(HEADS.getLast())
        ? new RollColumns(all.get(0), all.get(1), List.copyOf(all.subList(2, all.size())))
        : new RollColumns("", "", all);
  }
}
