package org.quorate.election;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.quorate.base.Malformed;
import org.quorate.base.SecretDraft;
import org.quorate.tlog.Sha256;
import org.slf4j.LoggerFactory;

/**
 * The text format of key files, cards and signatures: a line with the kind and version, a line of
 * hex per field, and a checksum. It survives e-mail and paper, and damage is always noticed. No
 * error message quotes a value, since it may be a secret.
 */
public final class HexFields {
  /** The largest such file, a key file with its TLS certificate, is under 2 KiB. */
  private static final int MAX_BYTES = 16 * 1024;

  private static final int CHECK_BYTES = 8;
  private static final String PREFIX = "quorate-";
  private static final String VERSION = "/1";
  private static final HexFormat HEX = HexFormat.of();

  private final String kind;
  private final Map<String, byte[]> values = new LinkedHashMap<>();

  public HexFields(String kind) {
    this.kind = kind;
  }

  public String kind() {
    return kind;
  }

  public HexFields put(String name, byte[] value) {
    values.put(name, value.clone());
    return this;
  }

  public boolean has(String name) {
    return values.containsKey(name);
  }

  public byte[] get(String name) {
    byte[] value = values.get(name);
    if (value == null) {
      throw new Malformed("it has no field '" + name + "'");
    }
    return value.clone();
  }

  /** Refuses a file of any other kind. */
  public HexFields expect(String expected) {
    if (!kind.equals(expected)) {
      throw new Malformed("its kind is " + kind + ", but this needs " + expected);
    }
    return this;
  }

  public byte[] encode() {
    return (body() + "check " + check() + "\n").getBytes(ISO_8859_1);
  }

  /**
   * Reads what {@link #encode} wrote. An editor may have changed the line endings, or added space
   * around lines or a byte-order mark.
   */
  public static HexFields decode(byte[] bytes) {
    List<String> lines =
        new String(bytes, UTF_8)
            .replaceFirst("^\uFEFF", "")
            .lines()
            .map(String::strip)
            .filter(l -> !l.isEmpty())
            .toList();
    if (bytes.length > MAX_BYTES
        || lines.size() < 2
        || !lines.getFirst().matches(PREFIX + "[a-z-]{1,40}/[0-9]{1,4}")) {
      throw new Malformed(
          "it is not a Quorate key file, card or signature. Check the path, and that it is saved as plain UTF-8 text.");
    }
    String first = lines.getFirst();
    if (!first.endsWith(VERSION)) {
      throw new Malformed("its format is " + first + "; use a newer Quorate");
    }
    HexFields fields = new HexFields(first.substring(PREFIX.length(), first.indexOf('/')));
    for (String line : lines.subList(1, lines.size() - 1)) {
      if (!line.matches("[a-z-]{1,40} [0-9a-f]+") || (line.length() - line.indexOf(' ')) % 2 == 0) {
        throw damaged();
      }
      int space = line.indexOf(' ');
      fields.put(line.substring(0, space), HEX.parseHex(line, space + 1, line.length()));
    }
    if (!lines.getLast().equals("check " + fields.check())) {
      throw damaged();
    }
    return fields;
  }

  /** Reads and interprets a file, and names it in any complaint. */
  public static <T> T read(Path file, Function<HexFields, T> meaning) throws IOException {
    try {
      return meaning.apply(decode(SmallFile.read(file, MAX_BYTES)));
    } catch (IllegalArgumentException e) {
      throw new Malformed("cannot use " + file + ": " + e.getMessage(), e);
    }
  }

  /** Writes a file that only its owner can read. It never replaces one. */
  public void writeSecret(Path file) throws IOException {
    SecretDraft.create(file, encode());
  }

  /**
   * Overwrites a secret file's blocks with zeros, after {@code unlink} has removed or replaced its
   * name. Solid-state disks, snapshots and backups may still hold the old bytes. A hard link is
   * such a backup, so blocks that have another name are left alone.
   */
  public static void scrub(Path file, Unlink unlink) throws IOException {
    if ((int) Files.getAttribute(file, "unix:nlink") > 1) {
      unlink.run();
      LoggerFactory.getLogger(HexFields.class)
          .warn("{} had a hard link, such as a backup, which still holds what it held", file);
      return;
    }
    try (FileChannel old = FileChannel.open(file, StandardOpenOption.WRITE)) {
      unlink.run();
      ByteBuffer zeros = ByteBuffer.allocate(1 << 16);
      for (long at = 0; at < old.size(); ) {
        at += old.write(zeros.clear().limit((int) Math.min(zeros.capacity(), old.size() - at)), at);
      }
      old.force(true);
    }
  }

  public interface Unlink {
    void run() throws IOException;
  }

  private String body() {
    StringBuilder text = new StringBuilder(PREFIX + kind + VERSION + "\n");
    values.forEach((name, value) -> text.append(name + " " + HEX.formatHex(value) + "\n"));
    return text.toString();
  }

  private String check() {
    return HEX.formatHex(Sha256.of(body().getBytes(ISO_8859_1)), 0, CHECK_BYTES);
  }

  private static IllegalArgumentException damaged() {
    return new Malformed("it is damaged or incomplete. Get another copy.");
  }
}
