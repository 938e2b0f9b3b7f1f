package org.quorate.voter.site;

import com.fasterxml.jackson.annotation.JsonValue;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.quorate.tlog.Sha256;

/** A logo or a photo. Its file's name follows from its bytes, so no cache shows an older one. */
public final class Picture {
  /** Every member fetches every photo of her ballot, perhaps on a slow link. */
  private static final int MAX_BYTES = 300_000;

  private final byte[] bytes;
  private final String kind;
  private final String name;

  private Picture(byte[] bytes) {
    this.bytes = bytes;
    kind = kindOf(bytes);
    name = "picture-" + HexFormat.of().formatHex(Sha256.of(bytes), 0, 16) + "." + kind;
  }

  public static Picture read(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      Picture picture = new Picture(in.readNBytes(MAX_BYTES));
      if (in.read() >= 0) {
        throw new IllegalArgumentException(
            "a picture may take %d kB at most. Scale it down to about 300 pixels."
                .formatted(MAX_BYTES / 1000));
      }
      return picture;
    }
  }

  /** SVG is not among them, since a script in it would run with the voting page's rights. */
  private static String kindOf(byte[] bytes) {
    String start = HexFormat.of().formatHex(bytes, 0, Math.min(12, bytes.length));
    if (start.startsWith("89504e470d0a1a0a")) {
      return "png";
    }
    if (start.startsWith("ffd8ff")) {
      return "jpeg";
    }
    if (start.matches("52494646.{8}57454250")) {
      return "webp";
    }
    throw new IllegalArgumentException("save it as PNG, JPEG or WebP.");
  }

  @JsonValue
  public String name() {
    return name;
  }

  public byte[] bytes() {
    return bytes.clone();
  }

  /** For a page that is one file. */
  public String dataAddress() {
    return "data:image/" + kind + ";base64," + Base64.getEncoder().encodeToString(bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Picture picture && name.equals(picture.name);
  }

  @Override
  public int hashCode() {
    return name.hashCode();
  }
}
