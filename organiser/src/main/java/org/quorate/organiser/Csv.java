package org.quorate.organiser;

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

/** Writes CSV that a spreadsheet opens with the right letters, and in which it runs no cell. */
public final class Csv {
  /** Every cell is quoted, since some spreadsheets also split at semicolons and tabs. */
  private static final CSVFormat FORMAT =
      CSVFormat.RFC4180.builder().setQuoteMode(QuoteMode.ALL).get();

  private final CSVPrinter printer;

  /** There are at least two headings, and the first needs no quotes. */
  public Csv(OutputStream out, String... headings) throws IOException {
    this(out, true, headings);
  }

  /** A spreadsheet needs the byte-order mark, which other programs take for part of a heading. */
  public Csv(OutputStream out, boolean marked, String... headings) throws IOException {
    Writer text = new BufferedWriter(new OutputStreamWriter(out, UTF_8));
    if (marked) {
      text.write('\uFEFF');
    }
    // A reader that does not know the mark would take a quote after it for a stray one.
    text.write(headings[0] + ",");
    printer = new CSVPrinter(text, FORMAT);
    row(Arrays.stream(headings).skip(1).toArray());
  }

  public void row(Object... cells) throws IOException {
    printer.printRecord(
        Arrays.stream(cells).map(cell -> DisplayText.cell(cell.toString())).toList());
  }

  public void flush() throws IOException {
    printer.flush();
  }
}
