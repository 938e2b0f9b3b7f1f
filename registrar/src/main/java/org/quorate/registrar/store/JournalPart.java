package org.quorate.registrar.store;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.quorate.base.Require;

/**
 * The sealed bytes of one transaction. A change's lines may need several, and count only once the
 * last is stored.
 *
 * @param change a random number that all parts of one change share
 * @param index counts from 0
 */
record JournalPart(long change, int index, boolean isLast, byte[] text) {
  /** With the most entries that a part lists, this is well within a transaction's limit. */
  static final int MAX_TEXT_BYTES = 512 << 10;

  private static final byte VERSION = 1;
  private static final int HEAD_BYTES = 1 + Long.BYTES + Integer.BYTES + 1;

  /** Cuts these lines into at least {@code fewest} parts. Each line is a kind and its fields. */
  static List<JournalPart> of(long change, List<List<String>> lines, int fewest) {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    lines.forEach(
        line -> all.writeBytes(CheckedLines.encode(line.getFirst(), line.subList(1, line.size()))));
    byte[] text = all.toByteArray();
    int count = Math.max(Math.max(1, fewest), Math.ceilDiv(text.length, MAX_TEXT_BYTES));
    List<JournalPart> parts = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int from = (int) Math.min(text.length, (long) i * MAX_TEXT_BYTES);
      int to = Math.min(text.length, from + MAX_TEXT_BYTES);
      parts.add(new JournalPart(change, i, i == count - 1, Arrays.copyOfRange(text, from, to)));
    }
    return parts;
  }

  /** The lines in all the parts of one change. */
  static List<List<String>> linesIn(List<JournalPart> parts) {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    parts.forEach(part -> all.writeBytes(part.text));
    byte[] text = all.toByteArray();
    List<List<String>> lines = new ArrayList<>();
    int start = 0;
    for (int at = 0; at < text.length; at++) {
      if (text[at] == '\n') {
        lines.add(CheckedLines.decode(Arrays.copyOfRange(text, start, at + 1)));
        start = at + 1;
      }
    }
    Require.that(
        start == text.length && !lines.contains(List.of()), "a line of the journal is damaged.");
    return lines;
  }

  byte[] encode() {
    return ByteBuffer.allocate(HEAD_BYTES + text.length)
        .put(VERSION)
        .putLong(change)
        .putInt(index)
        .put((byte) (isLast ? 1 : 0))
        .put(text)
        .array();
  }

  static JournalPart decode(byte[] bytes) {
    Require.that(
        bytes.length >= HEAD_BYTES && bytes[0] == VERSION,
        "the journal has a change of an unknown format. Use a newer Quorate.");
    ByteBuffer in = ByteBuffer.wrap(bytes).position(1);
    return new JournalPart(
        in.getLong(),
        in.getInt(),
        in.get() == 1,
        Arrays.copyOfRange(bytes, HEAD_BYTES, bytes.length));
  }
}
