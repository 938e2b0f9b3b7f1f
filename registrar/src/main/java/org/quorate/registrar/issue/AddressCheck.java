package org.quorate.registrar.issue;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Locale;
import org.quorate.memberlist.Headings;
import org.quorate.memberlist.MailAddress;
import org.quorate.registrar.Details;
import org.quorate.tlog.Sha256;

/**
 * The last cell of a row in a file of codes. It ties the code to the addresses that the register
 * has, so that the mailer can refuse a row that was edited. It guards against a mistake, and anyone
 * can compute it. It is letters, over text in a form that a spreadsheet does not change.
 */
public final class AddressCheck {
  public static final String HEADING = "address_check";
  public static final String KEY = Headings.key(HEADING);

  private static final String LETTERS = "bcdfghjklmnpqrst";

  private AddressCheck() {}

  public static String of(String code, String email, Details details) {
    return ofEmail(code, email) + ofPostal(code, details.postalWords());
  }

  public static String ofPostal(String code, String postalWords) {
    return letters(code, postalWords);
  }

  /** How the cell starts. */
  public static String ofEmail(String code, String email) {
    return letters(code, plain(email));
  }

  /** Tells, in a log that holds no address, whether a code went to this one. */
  public static int hashOf(String email) {
    return shortHash(plain(email));
  }

  /** The same for a postal address. */
  public static int hashOf(Details details) {
    return shortHash(details.postalWords());
  }

  private static int shortHash(String address) {
    return ByteBuffer.wrap(Sha256.of(address.getBytes(UTF_8))).getInt();
  }

  public static boolean hasPostalColumns(Details details) {
    return !details.postalHeadings().isEmpty();
  }

  public static String plain(String email) {
    return MailAddress.in(email).orElse("").toLowerCase(Locale.ROOT);
  }

  private static String letters(String code, String address) {
    byte[] hash = Sha256.of((code + "\n" + address).getBytes(UTF_8));
    char[] letters = new char[6];
    for (int i = 0; i < letters.length; i++) {
      letters[i] = LETTERS.charAt(hash[i] & 15);
    }
    return new String(letters);
  }
}
