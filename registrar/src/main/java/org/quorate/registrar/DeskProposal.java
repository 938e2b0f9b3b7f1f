package org.quorate.registrar;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.quorate.registrar.store.CheckedLines;
import org.quorate.tlog.Sha256;

/**
 * A change that one person has asked for, and that has no effect until another approves it. It asks
 * only for the fields in which {@code member} differs from {@code seen}.
 *
 * @param by the name of who asked
 * @param seen the member as that clerk's page showed her. For an addition it is {@code member}
 * @param unlike the ids of those whom the clerk was shown, and knows to be other people
 */
public record DeskProposal(
    String by, Kind kind, MemberRow seen, MemberRow member, List<String> unlike) {
  /** What is asked for. */
  public enum Kind {
    CORRECTION,
    /** A new code, of another section or weight. */
    MOVE,
    ADDITION
  }

  public static DeskProposal change(String by, Kind kind, MemberRow seen, MemberRow wanted) {
    return new DeskProposal(by, kind, seen, wanted, List.of());
  }

  public static DeskProposal addition(String by, MemberRow newcomer, List<String> unlike) {
    return new DeskProposal(by, Kind.ADDITION, newcomer, newcomer, unlike);
  }

  /**
   * Her record with the fields that were asked for, or empty if someone has since changed one of
   * them to something else. Her postal address counts as one field, so that the lines of two never
   * mix.
   */
  public Optional<MemberRow> appliedTo(MemberRow now) {
    List<Function<MemberRow, String>> fields =
        new ArrayList<>(List.of(MemberRow::name, MemberRow::email, MemberRow::language));
    fields.add(one -> one.details().postalWords());
    List<String> cells = new ArrayList<>();
    for (String heading : now.details().headings()) {
      fields.add(one -> one.details().get(heading));
      cells.add(applied(fields.getLast(), now));
    }
    if (seen.equals(member) || fields.stream().anyMatch(field -> clashes(field, now))) {
      return Optional.empty();
    }
    return Optional.of(
        new MemberRow(
                now.index(),
                now.id(),
                applied(MemberRow::name, now),
                applied(MemberRow::email, now),
                applied(MemberRow::language, now),
                new Details(now.details().headings(), cells))
            .withNameAfter(now));
  }

  public MemberRow requireAppliedTo(MemberRow now) {
    return appliedTo(now).orElseThrow(() -> new DeskRefusal(DeskRefusal.Reason.OUTDATED));
  }

  public DeskProposal withId(String id) {
    return new DeskProposal(by, kind, seen.withId(id), member.withId(id), unlike);
  }

  /** The same request, which can only be declined. */
  public DeskProposal outdated() {
    return new DeskProposal(by, kind, member, member, unlike);
  }

  private String applied(Function<MemberRow, String> field, MemberRow now) {
    return field.apply(field.apply(seen).equals(field.apply(member)) ? now : member);
  }

  private boolean clashes(Function<MemberRow, String> field, MemberRow now) {
    return Stream.of(seen, member, now).map(field).distinct().count() == 3;
  }

  public List<String> fields() {
    List<String> before = seen.fields(true);
    List<String> start =
        List.of(by, kind.name(), String.valueOf(unlike.size()), String.valueOf(before.size()));
    return Stream.of(start, unlike, before, member.fields(true)).flatMap(List::stream).toList();
  }

  public static DeskProposal read(List<String> fields) {
    int seenAt = 4 + Integer.parseInt(fields.get(2));
    int memberAt = seenAt + Integer.parseInt(fields.get(3));
    return new DeskProposal(
        fields.get(0),
        Kind.valueOf(fields.get(1)),
        MemberRow.read(fields.subList(seenAt, memberAt)),
        MemberRow.read(fields.subList(memberAt, fields.size())),
        List.copyOf(fields.subList(4, seenAt)));
  }

  /** Reads a line of format 4, which does not say what the clerk saw, nor whom. */
  public static DeskProposal readUnseen(List<String> fields) {
    MemberRow member = MemberRow.read(fields.subList(2, fields.size()));
    Kind kind =
        fields.get(1).equals("ADDITION_OF_ANOTHER") ? Kind.ADDITION : Kind.valueOf(fields.get(1));
    return new DeskProposal(fields.get(0), kind, member, member, List.of());
  }

  /** Differs for any other proposal, so that an approval is of what its approver saw. */
  public String fingerprint() {
    return HexFormat.of().formatHex(Sha256.of(CheckedLines.body("", fields())));
  }
}
