package org.quorate.desk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import org.quorate.base.Require;
import org.quorate.group.Entropy;
import org.quorate.tlog.Sha256;

/**
 * Someone who may sign in to the help desk.
 *
 * @param limit how many changes she may ask for, approve or make in any 24 hours
 * @param passwordHash the SHA-256, in hex, of a password that is too random to need a slower hash
 */
public record Staff(String name, Role role, int limit, String passwordHash) {
  /** Each can do all that those before it can, and is the key of its words. */
  public enum Role {
    CLERK,
    /** She also sees the overview and the log. */
    OFFICER,
    /**
     * She also manages the staff and prepares the election, so she is trusted as the registrar is.
     */
    ORGANISER
  }

  static final int USUAL_LIMIT = 200;

  private static final String LETTERS = "abcdefghjkmnpqrstvwxyz0123456789";

  /** 100 random bits. */
  public static String newPassword() {
    StringBuilder password = new StringBuilder();
    for (byte random : Entropy.bytes(20)) {
      password.append(password.length() % 5 == 4 ? "-" : "").append(LETTERS.charAt(random & 31));
    }
    return password.toString();
  }

  public static Staff of(String name, Role role, int limit, String password) {
    Require.that(
        plain(name).matches("[\\p{L}\\p{N}][\\p{L}\\p{N}._@-]{0,63}"),
        "a name is up to 64 letters, digits and . _ @ -, and starts with a letter or a digit.");
    Require.that(limit >= 0, "--limit must be at least 0.");
    return new Staff(plain(name), role, limit, hash(password));
  }

  /** For the log. A new name starts as a clerk's, with the usual limit. */
  List<StaffStore.Act> changesFrom(Staff earlier) {
    List<StaffStore.Act> changes = new ArrayList<>();
    if (role != earlier.role) {
      changes.add(
          switch (role) {
            case CLERK -> StaffStore.Act.MADE_CLERK;
            case OFFICER -> StaffStore.Act.MADE_OFFICER;
            case ORGANISER -> StaffStore.Act.MADE_ORGANISER;
          });
    }
    if (limit != earlier.limit) {
      changes.add(StaffStore.Act.NEW_LIMIT);
    }
    return changes;
  }

  boolean isOfficer() {
    return role != Role.CLERK;
  }

  /** A name as it is stored, however it was typed. */
  static String plain(String name) {
    return Normalizer.normalize(name.strip(), Normalizer.Form.NFKC).toLowerCase(Locale.ROOT);
  }

  static String hash(String password) {
    return HexFormat.of().formatHex(Sha256.of(plain(password).getBytes(UTF_8)));
  }
}
