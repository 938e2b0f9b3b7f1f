package org.quorate.tlog;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.quorate.base.Malformed;

/** A checkpoint in a signed note, parsed but not yet verified. */
record Note(String origin, TreeHead head, List<Signature> signatures) {
  static final String SIGNATURE_MARK = "\u2014 ";

  /** Room for two signatures from each of the most replicas that a policy may list. */
  static final int MAX_SIGNATURES = 2 * Policy.MAX_REPLICAS;

  /** The origin, the size and the root. The log writes no extension lines, and none is read. */
  private static final int TEXT_LINES = 3;

  record Signature(String name, int keyId, byte[] bytes) {}

  /** The text that signatures cover. */
  static String text(String origin, TreeHead head) {
    return origin + "\n" + head.size() + "\n" + head.root().base64() + "\n";
  }

  static Note parse(byte[] note) {
    List<String> lines = StrictText.lines(note, SignedHead.MAX_BYTES, "the checkpoint");
    if (lines.size() < TEXT_LINES + 2 || !lines.get(TEXT_LINES).isEmpty()) {
      throw new Malformed(
          "a checkpoint is an origin, a size, a root, an empty line and signatures");
    }
    List<String> signatureLines = lines.subList(TEXT_LINES + 1, lines.size());
    if (signatureLines.size() > MAX_SIGNATURES) {
      throw new Malformed("the checkpoint has over " + MAX_SIGNATURES + " signatures");
    }
    List<Signature> signatures = new ArrayList<>();
    for (String line : signatureLines) {
      signatures.add(signature(line));
    }
    return new Note(
        lines.get(0),
        new TreeHead(StrictText.decimal(lines.get(1)), StrictText.hash(lines.get(2))),
        signatures);
  }

  private static Signature signature(String line) {
    int space = line.lastIndexOf(' ');
    if (!line.startsWith(SIGNATURE_MARK) || space < SIGNATURE_MARK.length()) {
      throw new Malformed("the checkpoint has a malformed signature line");
    }
    String name = line.substring(SIGNATURE_MARK.length(), space);
    NoteKey.requireName(name);
    byte[] tagged = StrictText.fromBase64(line.substring(space + 1));
    if (tagged.length <= NoteKey.ID_BYTES) {
      throw new Malformed("the checkpoint has an empty signature");
    }
    return new Signature(
        name,
        ByteBuffer.wrap(tagged).getInt(),
        Arrays.copyOfRange(tagged, NoteKey.ID_BYTES, tagged.length));
  }
}
