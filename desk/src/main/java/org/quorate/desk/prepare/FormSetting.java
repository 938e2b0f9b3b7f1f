package org.quorate.desk.prepare;

import java.time.ZoneId;
import java.util.List;
import java.util.stream.Stream;

/**
 * A setting of the election file that the form shows.
 *
 * @param isRare whether the form folds it away
 * @param choices for a {@link Type#CHOICE}
 */
public record FormSetting(String name, Type type, boolean isRare, List<String> choices) {
  /** How it is typed. */
  public enum Type {
    TEXT,
    /** A whole number, or else a text for the election file's reader to judge. */
    NUMBER,
    /** A text for each language. */
    WORDS,
    /** The same, with line breaks. */
    PROSE,
    /** A list of texts, one on each line. */
    LINES,
    FLAG,
    CHOICE,
    /** A file's path, which an upload sets. */
    PICTURE
  }

  static final List<FormSetting> ELECTION =
      List.of(
          usual("title", Type.WORDS),
          usual("description", Type.PROSE),
          usual("contact", Type.WORDS),
          new FormSetting("time_zone", Type.CHOICE, false, zones()),
          usual("opens", Type.TEXT),
          usual("closes", Type.TEXT),
          usual("invite_officer", Type.FLAG),
          rare("languages", Type.LINES),
          rare("link", Type.WORDS),
          rare("logo", Type.PICTURE),
          rare("colour", Type.TEXT),
          rare("quorum", Type.NUMBER),
          new FormSetting("quorum_by", Type.CHOICE, true, List.of("ballots", "weight")),
          rare("minimum_group", Type.NUMBER),
          rare("minimum_turnout", Type.NUMBER),
          rare("spare_codes", Type.NUMBER),
          rare("grace_seconds", Type.NUMBER));

  static final List<FormSetting> HOSTED_ELECTION =
      Stream.concat(ELECTION.stream(), Stream.of(rare("erase_after_days", Type.NUMBER))).toList();

  /** The settings of each table in a list, by the list's name. */
  static List<FormSetting> of(String list) {
    return switch (list) {
      case "question" ->
          List.of(
              usual("text", Type.WORDS),
              rare("description", Type.PROSE),
              rare("link", Type.WORDS),
              rare("abstain", Type.FLAG),
              rare("majority", Type.TEXT),
              rare("choose", Type.NUMBER),
              rare("random_order", Type.FLAG),
              new FormSetting("method", Type.CHOICE, true, List.of("score", "borda", "schulze")),
              rare("places", Type.NUMBER),
              rare("top_score", Type.NUMBER),
              rare("sections", Type.LINES));
      case "options" ->
          List.of(
              usual("text", Type.WORDS),
              rare("description", Type.PROSE),
              rare("link", Type.WORDS),
              rare("photo", Type.PICTURE));
      case ElectionDraft.HOST -> List.of(usual(ElectionDraft.HOST, Type.TEXT));
      case "authority" -> List.of(usual("name", Type.TEXT), usual("address", Type.TEXT));
      case "replica" ->
          List.of(
              usual("name", Type.TEXT),
              usual("address", Type.TEXT),
              usual("peer_address", Type.TEXT));
      default -> throw new IllegalStateException("the form has no list " + list);
    };
  }

  private static FormSetting usual(String name, Type type) {
    return new FormSetting(name, type, false, List.of());
  }

  private static FormSetting rare(String name, Type type) {
    return new FormSetting(name, type, true, List.of());
  }

  private static List<String> zones() {
    return ZoneId.getAvailableZoneIds().stream()
        .filter(
            zone ->
                zone.matches(
                    "UTC|(Africa|America|Asia|Atlantic|Australia|Europe|Indian|Pacific)/.+"))
        .sorted()
        .toList();
  }

  public boolean isHost() {
    return name.equals(ElectionDraft.HOST);
  }

  boolean isTranslated() {
    return type == Type.WORDS || type == Type.PROSE;
  }
}
