package org.quorate.host;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.quorate.election.SafeText;

/** Markup. Whatever else is put into it is text, and is escaped. */
record Html(String markup) {
  static final Html NONE = new Html("");

  /** Fills each {@code %s}. The template must be a constant. */
  @SuppressWarnings("AnnotateFormatMethod")
  static Html of(String template, Object... values) {
    return new Html(
        template.formatted(
            Arrays.stream(values)
                .map(it -> it instanceof Html html ? html.markup : SafeText.html(it.toString()))
                .toArray()));
  }

  static Html all(List<Html> parts) {
    return new Html(parts.stream().map(Html::markup).collect(Collectors.joining("\n")));
  }

  Html when(boolean isShown) {
    return isShown ? this : NONE;
  }
}
