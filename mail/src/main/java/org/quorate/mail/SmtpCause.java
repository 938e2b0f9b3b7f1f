package org.quorate.mail;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Why a server did not take a message. Only its answer to RCPT TO can be about the recipient: at
 * any other step, "mailbox full" may be the sender's.
 */
enum SmtpCause {
  /** Her address is bad, or her mailbox is disabled or full. */
  FULL_OR_GONE,
  /** Something else about her mailbox, such as greylisting. */
  MAILBOX,
  /** An answer to RCPT TO with no enhanced code. It can be her address, or a spent quota. */
  UNSTATED,
  SENDER,
  /** Anything else, such as a quota, a policy or a broken connection. */
  SERVER;

  /** The subject and detail of an enhanced status code (RFC 3463). */
  private static final Pattern ENHANCED = Pattern.compile("\\d{3}[ -]\\d\\.(\\d+\\.\\d+)");

  /**
   * Reads a refusal or a deferral of RCPT TO. Postfix holds back until then what it has against the
   * sender, and names the address that it means.
   */
  static SmtpCause ofRecipientStep(String answer, String sender, String recipient) {
    if (names(answer, sender) && !names(answer, recipient)) {
      return SENDER;
    }
    Matcher code = ENHANCED.matcher(answer);
    if (!code.lookingAt()) {
      return UNSTATED;
    }
    return switch (code.group(1)) {
      case "1.1", "1.2", "1.3", "1.6", "1.10", "2.2" -> FULL_OR_GONE;
      // As a deferral, Google uses it for mail that comes too fast.
      case "2.1" -> answer.startsWith("5") ? FULL_OR_GONE : MAILBOX;
      case "1.4", "2.0", "2.3", "2.4" -> MAILBOX;
      case "1.7", "1.8" -> SENDER;
      default -> SERVER;
    };
  }

  private static boolean names(String answer, String address) {
    return answer.toLowerCase(Locale.ROOT).contains("<" + address.toLowerCase(Locale.ROOT) + ">");
  }

  boolean isRecipient() {
    return this == FULL_OR_GONE || this == MAILBOX;
  }

  boolean mayBeRecipient() {
    return isRecipient() || this == UNSTATED;
  }
}
