package org.quorate.organiser;

import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.IOSupplier;
import org.dhatim.fastexcel.reader.Cell;
import org.dhatim.fastexcel.reader.ReadableWorkbook;
import org.dhatim.fastexcel.reader.ReadingOptions;
import org.dhatim.fastexcel.reader.Row;
import org.dhatim.fastexcel.reader.Sheet;
import org.jspecify.annotations.Nullable;
import org.quorate.election.Progress;

/** One sheet of an .xlsx workbook. A cell reads as the spreadsheet shows it. */
record SheetRows(Path file, String name, List<Cells> top, List<String> otherSheets)
    implements RowSource {
  private static final int TOP_ROWS = 1000;
  private static final int MAX_SHEETS = 100;

  /** A full sheet of a million members with a dozen columns unpacks to about 600 MiB. */
  private static final long MAX_UNPACKED_BYTES = 1L << 30;

  /** A spreadsheet shows 15 digits, and stores a few more that are noise. */
  private static final MathContext SHOWN_DIGITS = new MathContext(15);

  /** A format that pads a number with zeros, after any fixed text: 0000, or "M-"0000. */
  private static final Pattern PADDED = Pattern.compile("(?:\"([^\"]*)\")?(0{1,40})");

  private static final Pattern DATE = Pattern.compile("(?i)yy|d[-/. \\\\]+m|m[-/. \\\\]+d");

  static boolean isWorkbook(Path file) throws IOException {
    byte[] start;
    try (InputStream in = Files.newInputStream(file)) {
      start = in.readNBytes(8);
    }
    if (start.length == 8 && ReadableWorkbook.isOLE2Header(start)) {
      throw new IllegalArgumentException(
          "this is an old .xls workbook, or one with a password. Save it as .xlsx without one.");
    }
    return start.length == 8 && ReadableWorkbook.isOOXMLZipHeader(start);
  }

  /** Every sheet that is not empty. */
  static List<SheetRows> sheets(Path file) throws IOException {
    requireModestSize(file);
    List<SheetRows> sheets = new ArrayList<>();
    try (ReadableWorkbook book = parsing(() -> open(file))) {
      for (Sheet sheet : book.getSheets().limit(MAX_SHEETS + 1).toList()) {
        if (sheet.getIndex() == MAX_SHEETS) {
          throw new IllegalArgumentException("the workbook has over " + MAX_SHEETS + " sheets.");
        }
        List<Cells> top = new ArrayList<>();
        read(sheet, row -> top.add(row) && top.size() < TOP_ROWS);
        if (!top.isEmpty()) {
          sheets.add(new SheetRows(file, String.valueOf(sheet.getName()), top, List.of()));
        }
      }
    }
    List<String> names = sheets.stream().map(SheetRows::name).toList();
    return sheets.stream()
        .map(
            s ->
                new SheetRows(
                    file, s.name, s.top, names.stream().filter(n -> !n.equals(s.name)).toList()))
        .toList();
  }

  @Override
  public void readBelow(long line, Progress.Task task, Visitor visitor) throws IOException {
    try (ReadableWorkbook book = parsing(() -> open(file))) {
      read(
          parsing(() -> book.findSheet(name).orElseThrow()),
          row -> row.line() <= line || visitor.visit(row));
    }
    task.advance(Files.size(file));
  }

  @Override
  public void warn(Consumer<String> warnings) {
    if (!otherSheets.isEmpty()) {
      warnings.accept(
          "only the sheet %s was read, and not %s"
              .formatted(DisplayText.quoted(name), DisplayText.quoted(otherSheets)));
    }
  }

  private static ReadableWorkbook open(Path file) throws IOException {
    return new ReadableWorkbook(file.toFile(), new ReadingOptions(true, false));
  }

  private static void read(Sheet sheet, Visitor visitor) throws IOException {
    try (Stream<Row> stream = parsing(sheet::openStream)) {
      Iterator<Row> rows = stream.iterator();
      while (parsing(rows::hasNext)) {
        Cells row = parsing(() -> cells(rows.next()));
        if (row.filledFrom(0) > 0 && !visitor.visit(row)) {
          return;
        }
      }
    }
  }

  private static Cells cells(Row row) {
    return new Cells(row.getRowNum(), row.stream().map(SheetRows::text).toList(), row.isHidden());
  }

  private static String text(@Nullable Cell cell) {
    if (cell == null) {
      return "";
    }
    if (!(cell.getValue() instanceof BigDecimal stored)) {
      return cell.getText();
    }
    BigDecimal number = stored.round(SHOWN_DIGITS).stripTrailingZeros();
    if (Math.abs(number.scale()) > 30 || number.precision() - number.scale() > 15) {
      // Longer numbers have lost digits, and the exponent gets them a warning.
      return String.format(Locale.ROOT, "%.14E", number.doubleValue());
    }
    String format = Objects.requireNonNullElse(cell.getDataFormatString(), "");
    var padded = PADDED.matcher(format);
    if (padded.matches() && number.scale() <= 0 && number.signum() >= 0) {
      String digits = number.toPlainString();
      return Objects.requireNonNullElse(padded.group(1), "")
          + "0".repeat(Math.max(0, padded.group(2).length() - digits.length()))
          + digits;
    }
    boolean date = cell.getFormula() == null && DATE.matcher(format).find();
    return date ? cell.asDate().toLocalDate().toString() : number.toPlainString();
  }

  /** Unpacks every part once, since the sizes that an archive declares may be false. */
  private static void requireModestSize(Path file) throws IOException {
    long left = MAX_UNPACKED_BYTES;
    try (ZipFile zip = parsing(() -> new ZipFile(file.toFile()))) {
      for (ZipEntry entry : Collections.list(zip.entries())) {
        long room = left;
        left -=
            parsing(
                () -> {
                  try (InputStream part = zip.getInputStream(entry)) {
                    return IOUtils.skip(part, room + 1);
                  }
                });
        if (left < 0) {
          throw new IllegalArgumentException(
              "the workbook unpacks to over 1 GiB. Save the list as CSV UTF-8.");
        }
      }
    }
  }

  /** The library reports a damaged file with exceptions of many kinds. */
  private static <T> T parsing(IOSupplier<T> step) {
    try {
      return step.get();
    } catch (IOException | RuntimeException e) {
      throw new IllegalArgumentException(
          "this is not a whole .xlsx workbook. Save the list again as .xlsx or as CSV UTF-8.", e);
    }
  }
}
