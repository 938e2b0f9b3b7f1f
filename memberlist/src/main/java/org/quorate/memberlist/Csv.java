package org.quorate.memberlist;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.util.Arrays;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.QuoteMode;
import org.quorate.election.DisplayText;

/** Writes CSV that a spreadsheet opens with the right letters, and in which it runs no cell. */
public final class Csv {
  /** Every cell is quoted, since some spreadsheets also split at semicolons and tabs. */
  private static final CSVFormat FORMAT =
      CSVFormat.RFC4180.builder().setQuoteMode(QuoteMode.ALL).get();

  /** Who opens the file. */
  public enum Reader {
    /** It needs a byte-order mark, and an apostrophe before a text such as 007 or 10/12. */
    SPREADSHEET,
    /** It needs the mark too, but would print that apostrophe. */
    MAILER,
    /** It would take the mark for part of a heading. */
    PROGRAM
  }

  private final CSVPrinter printer;
  private final Reader reader;

  /** There are at least two headings, and the first needs no quotes. */
  public Csv(OutputStream out, Reader reader, String... headings) throws IOException {
    this.reader = reader;
    Writer text = new BufferedWriter(new OutputStreamWriter(out, UTF_8));
    if (reader != Reader.PROGRAM) {
      text.write('\uFEFF');
    }
    // A reader that does not know the mark would take a quote after it for a stray one.
    text.write(headings[0] + ",");
    printer = new CSVPrinter(text, FORMAT);
    row(Arrays.stream(headings).skip(1).toArray());
  }

  /** A string is kept as text. Any other cell is a value, such as a count or a time. */
  public void row(Object... cells) throws IOException {
    printer.printRecord(Arrays.stream(cells).map(this::guarded).toList());
  }

  private String guarded(Object cell) {
    return reader == Reader.SPREADSHEET && cell instanceof String text
        ? DisplayText.textCell(text)
        : DisplayText.cell(cell.toString());
  }

  public void flush() throws IOException {
    printer.flush();
  }
}
