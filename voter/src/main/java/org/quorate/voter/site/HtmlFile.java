package org.quorate.voter.site;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.samskivert.mustache.Mustache;
import com.samskivert.mustache.Template;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.quorate.election.SafeText;

/** Mustache templates of HTML files. A template escapes every value in two braces. */
public final class HtmlFile {
  private HtmlFile() {}

  /** The template and its partials are resources in the package of {@code beside}. */
  public static Template template(Class<?> beside, String name) {
    return Mustache.compiler()
        .emptyStringIsFalse(true)
        .withEscaper(SafeText::html)
        .withLoader(part -> new StringReader(text(beside, part)))
        .compile(text(beside, name));
  }

  private static String text(Class<?> beside, String name) {
    try (InputStream in = beside.getResourceAsStream(name + ".html")) {
      return new String(Objects.requireNonNull(in, name).readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
