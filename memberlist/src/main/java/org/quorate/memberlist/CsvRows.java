package org.quorate.memberlist;

import java.io.BufferedReader;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;
import org.quorate.election.Progress;

/** A CSV file, read with one separator. */
final class CsvRows implements RowSource {
  static final String SEPARATORS = ",;\t|";

  /** The header must start within this many characters, which is room for any title. */
  private static final int TOP_CHARS = 64 * 1024;

  /** Far above any real row. It stops an unclosed quote from reading the file into memory. */
  private static final int MAX_ROW_CHARS = 1 << 20;

  private final Path file;
  private final Charset encoding;
  private final CSVFormat format;
  private final List<Cells> top = new ArrayList<>();
  private final Map<Long, Long> offsetOfLine = new HashMap<>();

  private CsvRows(Path file, Charset encoding, char separator, String start) throws IOException {
    this.file = file;
    this.encoding = encoding;
    format =
        CSVFormat.RFC4180.builder().setDelimiter(separator).setIgnoreSurroundingSpaces(true).get();
    // A title may hold stray quotes, and the sample may end inside a cell.
    CSVFormat lenient = format.builder().setTrailingData(true).setLenientEof(true).get();
    try (CSVParser parser = CSVParser.parse(start, lenient)) {
      long line = 1;
      for (CSVRecord record : parser) {
        Cells row = new Cells(line, record.toList(), false);
        if (row.filledFrom(0) > 0) {
          top.add(row);
          offsetOfLine.put(line, record.getCharacterPosition());
        }
        line = parser.getCurrentLineNumber() + 1;
      }
    }
    if (start.length() == TOP_CHARS && top.size() > 1) {
      top.removeLast(); // It may be cut short.
    }
  }

  /** The file as each of the usual separators splits it. */
  static List<RowSource> readings(Path file, Charset encoding) throws IOException {
    char[] start = new char[TOP_CHARS];
    String text;
    try (Reader in = open(file, encoding)) {
      text = new String(start, 0, IOUtils.read(in, start));
    }
    if (text.indexOf('\0') >= 0 && text.chars().filter(c -> c == 0).count() > text.length() / 8) {
      throw new IllegalArgumentException(
          "this is not " + encoding + " text. Save the list as CSV UTF-8 or as .xlsx.");
    }
    List<RowSource> readings = new ArrayList<>();
    for (int i = 0; i < SEPARATORS.length(); i++) {
      readings.add(new CsvRows(file, encoding, SEPARATORS.charAt(i), text));
    }
    return readings;
  }

  @Override
  public Optional<Character> separator() {
    return Optional.of(format.getDelimiterString().charAt(0));
  }

  @Override
  public List<Cells> top() {
    return top;
  }

  @Override
  public void readBelow(long first, Progress.Task task, Visitor visitor) throws IOException {
    long line = first;
    // The parser does not say which cells were quoted, so a second reader keeps step with it.
    try (Reader text = open(file, encoding);
        BufferedReader written = open(file, encoding)) {
      IOUtils.skipFully(text, offsetOfLine.getOrDefault(first, 0L));
      IOUtils.skipFully(written, offsetOfLine.getOrDefault(first, 0L));
      RowLimit limited = new RowLimit(text, task);
      CSVParser parser = CSVParser.parse(limited, format);
      for (CSVRecord record : parser) {
        long next = first + parser.getCurrentLineNumber();
        Cells row = new Cells(line, Arrays.asList(record.values()), lines(written, next - line));
        if (line > first && row.filledFrom(0) > 0 && !visitor.visit(row)) {
          return;
        }
        line = next;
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

  private static String lines(BufferedReader in, long count) {
    return in.lines().limit(count).collect(Collectors.joining("\n"));
  }

  /** Bytes that are not text in this encoding become U+FFFD, which the checks then refuse. */
  private static BufferedReader open(Path file, Charset encoding) throws IOException {
    BOMInputStream in =
        BOMInputStream.builder()
            .setInputStream(Files.newInputStream(file))
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    return new BufferedReader(
        new InputStreamReader(
            in, Charset.forName(in.hasBOM() ? in.getBOMCharsetName() : encoding.name())));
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
