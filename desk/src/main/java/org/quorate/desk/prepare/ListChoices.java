package org.quorate.desk.prepare;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.quorate.base.Json;
import org.quorate.base.Require;
import org.quorate.election.DisplayText;
import org.quorate.election.HexFields;
import org.quorate.memberlist.MemberList;
import org.quorate.tlog.Sha256;

/**
 * How to read the member list, as it was typed: {@code roll check}'s options. Each may be empty.
 */
public record ListChoices(
    String encoding, String idColumn, String emailColumn, String sheet, String keepLine) {
  private static final String KIND = "list-choices";
  private static final String LIST = "list";
  public static final ListChoices NONE = new ListChoices("", "", "", "", "");

  /** An encoding and the lines to keep hold for as long as their file does. */
  ListChoices forTheFileOf(ListChoices earlier) {
    return new ListChoices(
        encoding.isEmpty() ? earlier.encoding : encoding,
        idColumn,
        emailColumn,
        sheet,
        (earlier.keepLine + " " + keepLine).strip());
  }

  MemberList of(Path file) {
    Require.that(
        keepLine.matches("(?:\\d{1,18}+(?:[, ]++|$))*+"),
        "give the lines to keep as numbers, as in 7, 12.");
    Charset charset = encoding.isEmpty() ? UTF_8 : Charset.forName(encoding, null);
    if (charset == null) {
      throw new IllegalArgumentException(DisplayText.quoted(encoding) + " is no known encoding.");
    }
    Set<Long> kept =
        Pattern.compile("\\d+")
            .matcher(keepLine)
            .results()
            .map(line -> Long.valueOf(line.group()))
            .collect(Collectors.toSet());
    return new MemberList(file, charset, idColumn, emailColumn, sheet, kept);
  }

  /** Choices that hold for one file alone are saved with its hash. */
  byte[] encodeFor(Path list) throws IOException {
    HexFields fields = new HexFields(KIND).put("json", Json.MAPPER.writeValueAsBytes(this));
    boolean isForOneFile = !encoding.isEmpty() || !keepLine.isEmpty();
    return (isForOneFile && Files.exists(list) ? fields.put(LIST, Sha256.ofFile(list)) : fields)
        .encode();
  }

  /** Those of the saved choices that hold for the list as it is now. */
  static ListChoices read(Path file, Path list) throws IOException {
    HexFields fields = HexFields.read(file, all -> all.expect(KIND));
    ListChoices saved = Json.read(fields.get("json"), ListChoices.class);
    return !fields.has(LIST)
            || (Files.exists(list) && Arrays.equals(fields.get(LIST), Sha256.ofFile(list)))
        ? saved
        : new ListChoices("", saved.idColumn, saved.emailColumn, saved.sheet, "");
  }
}
