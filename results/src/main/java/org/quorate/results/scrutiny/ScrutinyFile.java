package org.quorate.results.scrutiny;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Base64;
import org.quorate.base.Json;
import org.quorate.base.Require;
import org.quorate.net.Release;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.roll.OfficeNote;
import org.quorate.registrar.OfficeSigner;
import org.quorate.results.ElectionResult;
import org.quorate.tlog.Sha256;
import tools.jackson.databind.JsonNode;

/**
 * A signed report: its page, a comment with its figures, and a comment with the office's signature
 * on the SHA-256 of all before it.
 *
 * @param registrar the signer's number
 * @param isWordedAsHere whether the page is exactly what this release makes of those figures
 */
public record ScrutinyFile(Scrutiny report, int registrar, boolean isWordedAsHere) {
  public static final int MAX_BYTES = 16 << 20;

  private static final String FIGURES = "<!-- figures ";
  private static final String SIGNATURE = "<!-- signature ";
  private static final String END = " -->\n";

  public static byte[] sign(Scrutiny report, OfficeSigner office) {
    String signed =
        new ScrutinyPage(report).html() + comment(FIGURES, Json.MAPPER.writeValueAsBytes(report));
    byte[] note = office.sign(OfficeNote.Use.REPORT, Sha256.of(signed.getBytes(UTF_8)));
    return (signed + comment(SIGNATURE, note)).getBytes(UTF_8);
  }

  private static String comment(String start, byte[] bytes) {
    return start + Base64.getEncoder().encodeToString(bytes) + END;
  }

  /** Refuses a file that this election's office did not sign, or whose page belies its figures. */
  public static ScrutinyFile verify(Manifest manifest, byte[] file) {
    String text = new String(file, UTF_8);
    String signed = before(SIGNATURE, text);
    OfficeNote note =
        OfficeNote.verify(manifest, null, OfficeNote.Use.REPORT, last(SIGNATURE, text));
    Require.that(
        Arrays.equals(note.body(), Sha256.of(signed.getBytes(UTF_8))),
        "the report has been changed since it was signed.");
    byte[] figures = last(FIGURES, signed);
    int version = Json.read(figures, JsonNode.class).path("version").asInt(0);
    Require.that(
        version >= 1 && version <= Scrutiny.VERSION,
        "the report is of a later release than this program.");
    Scrutiny report = Json.read(figures, Scrutiny.class);
    boolean isSame = new ScrutinyPage(report).html().equals(before(FIGURES, signed));
    Require.that(
        isSame || version < Scrutiny.VERSION || !Release.NUMBER.equals(report.release()),
        "the report's page does not say what its signed figures do.");
    return new ScrutinyFile(report, note.registrar(), isSame);
  }

  private static String before(String start, String text) {
    int at = text.lastIndexOf(start);
    Require.that(
        at >= 0 && text.endsWith(END) && at + start.length() <= text.length() - END.length(),
        "this is no signed report, or it was changed. A browser's \"Save page\" changes it.");
    return text.substring(0, at);
  }

  private static byte[] last(String start, String text) {
    int from = before(start, text).length() + start.length();
    return Base64.getDecoder().decode(text.substring(from, text.length() - END.length()));
  }

  /** Throws unless the figures that it calls proven are those of this audited result. */
  public void requireFits(ElectionResult audited) {
    Require.that(
        Scrutiny.Proven.of(audited).equals(report.proven()),
        "the office signed this report, but the record does not bear out the figures that it calls proven.");
  }
}
