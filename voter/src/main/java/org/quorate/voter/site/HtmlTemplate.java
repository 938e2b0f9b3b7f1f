package org.quorate.voter.site;

import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** HTML with slots such as <code>{{title}}</code>. */
public final class HtmlTemplate {
  private static final Pattern SLOT = Pattern.compile("\\{\\{([\\w.]+)}}");

  private HtmlTemplate() {}

  /** One pass, so that braces in a value are never taken for a slot. Values are HTML already. */
  public static String fill(String template, Map<String, String> slots) {
    return SLOT.matcher(template)
        .replaceAll(
            slot ->
                Matcher.quoteReplacement(
                    Objects.requireNonNull(slots.get(slot.group(1)), slot.group())));
  }
}
