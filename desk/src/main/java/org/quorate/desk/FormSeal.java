package org.quorate.desk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.quorate.group.Entropy;
import org.quorate.registrar.MemberRow;

/** Keyed hashes for forms and links, which only this run of the desk can make. */
final class FormSeal {
  private final SecretKeySpec key = new SecretKeySpec(Entropy.bytes(32), "HmacSHA256");

  String of(String purpose, String text) {
    try {
      Mac mac = Mac.getInstance(key.getAlgorithm());
      mac.init(key);
      return HexFormat.of().formatHex(mac.doFinal((purpose + "\n" + text).getBytes(UTF_8)), 0, 16);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has HMAC-SHA-256", e);
    }
  }

  /** Changes with her code and her details, and gives neither away. */
  String of(String purpose, MemberRow member) {
    return of(purpose, member.toString());
  }

  /** In constant time. */
  static boolean same(String one, String other) {
    return MessageDigest.isEqual(one.getBytes(UTF_8), other.getBytes(UTF_8));
  }
}
