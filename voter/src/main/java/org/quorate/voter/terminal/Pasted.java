package org.quorate.voter.terminal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Takes a code or a receipt out of what a member copied from a mail. Callers check the result. */
public final class Pasted {
  /** A whole mail, with its quoted history. */
  public static final int MAX_BYTES = 256 * 1024;

  /** With the link that a mail program adds to a receipt's first line, which has an @. */
  private static final Pattern INVISIBLE = Pattern.compile("\\p{Cf}|<mailto:[^<>]*+>");

  /** As a link scanner spells the link inside its own, once or twice over. */
  private static final Pattern ESCAPED_MARK = Pattern.compile("(?i)%(?:25)?23");

  private static final Pattern ESCAPED_DASH = Pattern.compile("(?i)%(?:25)?2D");
  private static final Pattern CODE =
      Pattern.compile(
          "(?<![\\p{Alnum}])\\p{Alnum}{5}(?:\\p{Pd}\\s*+\\p{Alnum}{5}(?!\\p{Alnum})){7,31}");

  private static final String HEADER = "c2sp.org/tlog-proof@v1";

  /** With a line break anywhere. */
  private static final String HASH = " ((?:[A-Za-z0-9+/] ?){43}=)";

  /** After a header. With neither of these before the next one, the text only mentions it. */
  private static final Pattern ANY_PART = Pattern.compile("^ [Ii]ndex\\b|" + HASH);

  private static final Pattern INDEX = Pattern.compile("\\G(?: extra \\S++)? index (\\d++)");
  private static final Pattern PATH_HASH = Pattern.compile("\\G" + HASH);
  private static final Pattern HEAD = Pattern.compile("\\G (\\S++) (\\d++)" + HASH);

  /** Mail programs change the dash, and may break the line anywhere in the signature. */
  private static final Pattern SIGNATURE =
      Pattern.compile("\\G [^\\p{Alnum} ]{1,3} (\\S++) ([A-Za-z0-9+/ ]{88,120}+= ?=?)(?<! )");

  /**
   * The log's name, or a cosigner's, with a line break anywhere. The length of the signature that
   * follows tells where a replica's number ends.
   */
  private static final Pattern NAME =
      Pattern.compile(
          "%s(?: ?[0-9a-f]){64}(?: ?%s(?: ?\\d){1,3}(?= (?:[A-Za-z0-9+/] ?){102}=))?"
              .formatted(breakable("quorate/"), breakable("/replica/")));

  private Pasted() {}

  private static String breakable(String word) {
    return String.join(" ?", word.split("", word.length()));
  }

  /** The code in a link or a sentence. Anything else only loses the punctuation around it. */
  public static String code(String pasted) {
    String text = plain(pasted);
    String afterMark = text.substring(text.indexOf('#') + 1);
    for (String part : new String[] {afterMark, text}) {
      Matcher code = CODE.matcher(part);
      if (code.find()) {
        return code.group();
      }
    }
    return afterMark.split("[?&]", 2)[0].replaceAll("[\\p{P}<>`&&[^\\p{Pd}]]", "");
  }

  /** Every different code in the text, or else what {@link #code} makes of each of its lines. */
  public static List<String> codes(String pasted) {
    List<String> found =
        CODE.matcher(plain(pasted)).results().map(MatchResult::group).distinct().toList();
    if (found.size() > 1) {
      return found;
    }
    List<String> lines =
        pasted
            .lines()
            .map(Pasted::code)
            .filter(line -> line.replaceAll("[\\s\\p{Pd}]", "").matches("\\p{Alnum}{40}"))
            .distinct()
            .toList();
    return lines.size() > 1 ? lines : List.of(code(pasted));
  }

  private static String plain(String pasted) {
    String text = INVISIBLE.matcher(pasted).replaceAll("");
    return ESCAPED_DASH.matcher(ESCAPED_MARK.matcher(text).replaceAll("#")).replaceAll("-");
  }

  /** Every different receipt in the text, as {@link #receipt} reads each. */
  public static List<byte[]> receipts(String pasted) {
    List<String> parts =
        Stream.of(INVISIBLE.matcher(pasted).replaceAll("").split(Pattern.quote(HEADER), -1))
            .skip(1)
            .filter(rest -> ANY_PART.matcher(spaced(rest)).find())
            .toList();
    if (parts.size() <= 1) {
      return List.of(receipt(parts.isEmpty() ? pasted : HEADER + parts.getFirst()));
    }
    Set<String> all = new LinkedHashSet<>();
    for (int i = 0; i < parts.size(); i++) {
      try {
        all.add(new String(receipt(HEADER + parts.get(i)), UTF_8));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "receipt %d of %d: %s".formatted(i + 1, parts.size(), e.getMessage()), e);
      }
    }
    return all.stream().map(text -> text.getBytes(UTF_8)).toList();
  }

  /**
   * The first receipt in the text, in its one valid spelling.
   *
   * @throws IllegalArgumentException with the part that is missing or damaged
   */
  public static byte[] receipt(String pasted) {
    String spaced = spaced(INVISIBLE.matcher(pasted).replaceAll(""));
    String words = NAME.matcher(spaced).replaceAll(name -> name.group().replace(" ", ""));
    int at = words.indexOf(HEADER);
    if (at < 0) {
      throw new IllegalArgumentException(
          "this is not a receipt, which has the line %s; give the file that was saved when you voted"
              .formatted(HEADER));
    }
    if (words.indexOf("=E2=80=94", at) >= 0) {
      throw new IllegalArgumentException(
          "this is a mail's encoded source; copy the receipt from the mail as it is shown");
    }
    Matcher part = INDEX.matcher(words);
    if (!part.find(at + HEADER.length())) {
      throw damaged("its second line should be \"index\" and a number");
    }
    StringBuilder receipt = new StringBuilder(HEADER + "\nindex " + part.group(1) + "\n");
    int hashes = 0;
    for (at = part.end(); part.usePattern(PATH_HASH).find(at); at = part.end(), hashes++) {
      receipt.append(part.group(1).replace(" ", "")).append('\n');
    }
    if (!part.usePattern(HEAD).find(at)) {
      throw damaged("the lines after its line %d are cut or changed".formatted(2 + hashes));
    }
    receipt.append(
        "\n%s\n%s\n%s\n\n".formatted(part.group(1), part.group(2), part.group(3).replace(" ", "")));
    int signatures = 0;
    for (at = part.end(); part.usePattern(SIGNATURE).find(at); at = part.end(), signatures++) {
      receipt.append("— %s %s\n".formatted(part.group(1), part.group(2).replace(" ", "")));
    }
    if (signatures == 0 || words.startsWith(" — quorate", at)) {
      throw damaged(
          "signature line %d, which starts with a dash, is cut or changed"
              .formatted(signatures + 1));
    }
    return receipt.toString().getBytes(UTF_8);
  }

  /** Quoting counts as space, since no receipt has a ">" in it. */
  private static String spaced(String text) {
    return text.replaceAll("[\\h\\v>]++", " ");
  }

  private static IllegalArgumentException damaged(String how) {
    return new IllegalArgumentException(
        "the receipt is damaged: " + how + ". Copy all of it again");
  }
}
