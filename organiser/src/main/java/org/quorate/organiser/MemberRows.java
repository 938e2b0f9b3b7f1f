package org.quorate.organiser;

import java.io.BufferedReader;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.text.Normalizer;
import java.util.Iterator;
import java.util.Set;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;
import org.quorate.election.Progress;
import org.quorate.election.SafeText;

/** Streams the rows below a member list's header, leaving out only those that are wholly blank. */
final class MemberRows {
  /** Far above any real row. It stops an unclosed quote from reading the file into memory. */
  private static final int MAX_ROW_CHARS = 1 << 20;

  /**
   * One row. Absent columns are empty.
   *
   * @param line the line on which the row starts
   * @param overflows whether it has text beyond the header's last column
   * @param bare whether the header has other columns, and all of them are empty here
   */
  record Row(long line, String id, String name, String email, boolean overflows, boolean bare) {}

  interface Visitor {
    void visit(Row row) throws IOException;
  }

  private MemberRows() {}

  static void forEach(MemberList list, Progress.Task task, Visitor visitor) throws IOException {
    try (InputStream bytes = Files.newInputStream(list.file());
        BufferedReader text = new BufferedReader(decode(bytes, list.encoding()))) {
      Header header = skipToHeader(text, list.idHeading());
      int id = header.column(Set.of(Header.key(list.idHeading())));
      int name = header.column(Header.NAME);
      int email = header.column(Header.EMAIL);
      int width = header.headings().size();

      RowLimit limited = new RowLimit(text, task);
      CSVParser parser = CSVParser.parse(limited, Header.format(header.separator()));
      Iterator<CSVRecord> rows = parser.iterator();
      long line = header.line();
      try {
        while (rows.hasNext()) {
          CSVRecord row = rows.next();
          int filled = filled(row, 0);
          if (line > header.line() && filled > 0) {
            visitor.visit(
                new Row(
                    line,
                    Normalizer.normalize(cell(row, id), Normalizer.Form.NFC),
                    cell(row, name),
                    cell(row, email),
                    filled(row, width) > 0,
                    filled == 1 && (name >= 0 || email >= 0)));
          }
          line = header.line() + parser.getCurrentLineNumber();
          limited.rowChars = 0;
        }
      } catch (UncheckedIOException e) {
        if (e.getCause() instanceof CSVException) {
          throw new IllegalArgumentException(
              "line %d: a quoted cell does not end properly. A quote inside a cell must be doubled."
                  .formatted(line),
              e);
        }
        throw e;
      }
    }
  }

  /** Bytes that are not text in this encoding become U+FFFD, which the checks then refuse. */
  private static Reader decode(InputStream bytes, Charset encoding) throws IOException {
    BOMInputStream in =
        BOMInputStream.builder()
            .setInputStream(bytes)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    return new InputStreamReader(
        in, Charset.forName(in.hasBOM() ? in.getBOMCharsetName() : encoding.name()));
  }

  private static Header skipToHeader(BufferedReader text, String idHeading) throws IOException {
    char[] start = new char[Header.SEARCHED_CHARS];
    text.mark(start.length + 1);
    int length = IOUtils.read(text, start);
    text.reset();
    Header header =
        Header.find(new String(start, 0, length), idHeading)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "no row near the top has the heading %s. Save the list as CSV UTF-8 with that heading, or name the ids' column with --id-column."
                            .formatted(SafeText.spelled(idHeading))));
    IOUtils.skipFully(text, header.offset());
    return header;
  }

  private static int filled(CSVRecord row, int fromColumn) {
    int filled = 0;
    for (int column = fromColumn; column < row.size(); column++) {
      filled += cell(row, column).isEmpty() ? 0 : 1;
    }
    return filled;
  }

  private static String cell(CSVRecord row, int column) {
    String text = column >= 0 && column < row.size() ? row.get(column) : "";
    int from = 0;
    int to = text.length();
    while (from < to && isInvisible(text.charAt(from))) {
      from++;
    }
    while (from < to && isInvisible(text.charAt(to - 1))) {
      to--;
    }
    return text.substring(from, to);
  }

  /** Also no-break spaces, zero-width marks and the byte-order marks of joined files. */
  private static boolean isInvisible(char c) {
    return Character.isWhitespace(c)
        || Character.isSpaceChar(c)
        || Character.getType(c) == Character.FORMAT;
  }

  private static final class RowLimit extends FilterReader {
    private final Progress.Task task;
    private long rowChars;

    RowLimit(Reader in, Progress.Task task) {
      super(in);
      this.task = task;
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
      int read = super.read(buffer, offset, length);
      rowChars += read;
      if (rowChars > MAX_ROW_CHARS) {
        throw new CSVException("a row is too long");
      }
      task.advance(Math.max(read, 0));
      return read;
    }
  }
}
