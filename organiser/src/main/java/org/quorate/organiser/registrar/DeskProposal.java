package org.quorate.organiser.registrar;

import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.quorate.tlog.Sha256;

/**
 * A change that one person has asked for, and that has no effect until another approves it.
 *
 * @param by the name of who asked
 * @param member as she is to stand
 */
public record DeskProposal(String by, Kind kind, Holder member) {
  /** What is asked for. */
  public enum Kind {
    CORRECTION,
    /** A new code, of another section or weight. */
    MOVE,
    ADDITION,
    /** An addition, although a member has her name and address or an id like hers. */
    ADDITION_OF_ANOTHER
  }

  List<String> fields() {
    return Stream.concat(Stream.of(by, kind.name()), member.fields(true).stream()).toList();
  }

  static DeskProposal read(List<String> fields) {
    return new DeskProposal(
        fields.get(0), Kind.valueOf(fields.get(1)), Holder.read(fields.subList(2, fields.size())));
  }

  /** Differs for any other proposal, so that an approval is of what its approver saw. */
  public String fingerprint() {
    return HexFormat.of().formatHex(Sha256.of(CheckedLines.body("", fields())));
  }
}
