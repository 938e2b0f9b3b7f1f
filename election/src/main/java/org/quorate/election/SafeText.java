package org.quorate.election;

import java.util.regex.Pattern;

/** Keeps people's text from steering a terminal or a page. */
public final class SafeText {
  /** Control characters, and those that reorder what a terminal shows. */
  private static final Pattern HIDDEN =
      Pattern.compile("[\\p{Cc}\\u202A-\\u202E\\u2066-\\u2069\\u2028\\u2029]");

  private SafeText() {}

  /** For a reader at a terminal: one line, with a space for each hidden character. */
  public static String blanked(String text) {
    return HIDDEN.matcher(text).replaceAll(" ");
  }

  /**
   * For one who checks the text at a terminal: one line, with each hidden character spelled out.
   */
  public static String spelled(String text) {
    return HIDDEN
        .matcher(text)
        .replaceAll(
            hidden ->
                hidden.group().equals("\n")
                    ? " "
                    : "<U+%04X>".formatted((int) hidden.group().charAt(0)));
  }

  /** For HTML content and quoted attributes. */
  public static String html(String text) {
    return text.replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;")
        .replace("\"", "&quot;")
        .replace("'", "&#39;");
  }
}
