package org.quorate.mail;

import com.google.zxing.WriterException;
import com.google.zxing.qrcode.decoder.ErrorCorrectionLevel;
import com.google.zxing.qrcode.encoder.ByteMatrix;
import com.google.zxing.qrcode.encoder.Encoder;
import java.util.Locale;
import java.util.function.IntBinaryOperator;

/** A text as a QR code. */
public final class QrCode {
  /** The blank border that a QR code needs, in its own squares. */
  private static final int QUIET_ZONE = 4;

  private QrCode() {}

  /** What {@code square.html} draws. */
  record Drawing(String viewBox, String path) {}

  /** Each run of dark squares in a row is one stroke. */
  static Drawing drawing(String link) {
    ByteMatrix squares = squares(link);
    int size = squares.getWidth();
    StringBuilder path = new StringBuilder();
    for (int y = 0; y < size; y++) {
      int start = 0;
      for (int x = 0; x <= size; x++) {
        if (x == size || squares.get(x, y) == 0) {
          if (x > start) {
            path.append('M').append(start).append(' ').append(y).append(".5H").append(x);
          }
          start = x + 1;
        }
      }
    }
    return new Drawing(
        String.format(Locale.ROOT, "-%1$d -%1$d %2$d %2$d", QUIET_ZONE, size + 2 * QUIET_ZONE),
        path.toString());
  }

  /** Black on white whatever the terminal's colours, with two rows in a line. */
  public static String forTerminal(String link) {
    ByteMatrix squares = squares(link);
    int size = squares.getWidth();
    IntBinaryOperator dark =
        (x, y) -> Math.min(x, y) < 0 || Math.max(x, y) >= size ? 0 : squares.get(x, y);
    StringBuilder text = new StringBuilder();
    for (int y = -QUIET_ZONE; y < size + QUIET_ZONE; y += 2) {
      text.append("\033[30;107m");
      for (int x = -QUIET_ZONE; x < size + QUIET_ZONE; x++) {
        text.append(" ▀▄█".charAt(dark.applyAsInt(x, y) + 2 * dark.applyAsInt(x, y + 1)));
      }
      text.append("\033[0m\n");
    }
    return text.toString();
  }

  private static ByteMatrix squares(String link) {
    try {
      return Encoder.encode(link, ErrorCorrectionLevel.M).getMatrix();
    } catch (WriterException e) {
      throw new IllegalArgumentException("a link is too long for a QR code.", e);
    }
  }
}
