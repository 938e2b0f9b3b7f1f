package org.quorate.organiser;

import java.text.Normalizer;
import java.util.List;
import org.quorate.protocol.Amendment;

/**
 * A member as the {@link Register} knows her.
 *
 * @param index her credential's place in the roll, or {@link Amendment#NONE} if she has none
 */
public record Holder(int index, String id, String name, String email, String language) {
  /** Longer than any membership number, UUID or e-mail address. */
  private static final int MAX_ID_CHARS = 256;

  /** Someone who is named on the command line. */
  public static Holder named(String id, String name, String email) {
    String plain = Normalizer.normalize(id.strip(), Normalizer.Form.NFC);
    return new Holder(Amendment.NONE, plain, name, email, "").checked();
  }

  public static Holder of(Member row) {
    String email = row.address().orElse(row.email());
    return new Holder(Amendment.NONE, row.id(), row.name(), email, row.language());
  }

  Holder checked() {
    if (id.isEmpty()
        || id.length() > MAX_ID_CHARS
        || id.chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException(
          "a member's id is 1 to " + MAX_ID_CHARS + " characters on one line.");
    }
    return this;
  }

  Holder at(int other) {
    return new Holder(other, id, name, email, language);
  }

  /** These details, with any that are empty taken from an earlier record. */
  Holder over(Holder earlier) {
    return new Holder(
        earlier.index,
        id,
        name.isEmpty() ? earlier.name : name,
        email.isEmpty() ? earlier.email : email,
        language.isEmpty() ? earlier.language : language);
  }

  boolean hasCode() {
    return index != Amendment.NONE;
  }

  List<String> fields() {
    return List.of(String.valueOf(index), id, name, email, language);
  }

  static Holder read(List<String> fields) {
    return new Holder(
        Integer.parseInt(fields.get(0)),
        fields.get(1),
        fields.get(2),
        fields.get(3),
        fields.get(4));
  }
}
