package org.quorate.memberlist.xlsx;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipFile;
import javax.xml.stream.XMLStreamException;

/**
 * A workbook's sheets. Its shared strings and formats are in memory, and its rows are read from the
 * file each time. A file that is damaged or too large gives an IllegalArgumentException.
 */
public final class Workbook {
  private static final int MAX_SHEETS = 100;
  private static final int MAX_COLUMNS = 16_384;

  /** A full sheet of a million members with a dozen columns unpacks to about 600 MiB. */
  private static final long MAX_UNPACKED_BYTES = 1L << 30;

  /** Stands for a formula that the program which saved it did not work out. */
  public static final String NO_RESULT = "#FORMULA!";

  /** Stands for a formula that is stored as giving empty text. It is invisible too. */
  public static final String EMPTY_RESULT = "\u200B";

  /** One sheet. {@code part} is its name in the archive. */
  public record Sheet(String name, boolean hidden, String part) {}

  /** Takes each row, and returns whether to read on. */
  public interface Visitor {
    boolean visit(Row row) throws IOException;
  }

  /**
   * One row, numbered from 1.
   *
   * @param cells as their formats show them
   * @param values by column, the bare number of each cell that has a format
   */
  public record Row(int number, List<String> cells, Map<Integer, String> values, boolean hidden) {}

  private record Link(String type, String part) {}

  private interface Step<T> {
    T run() throws IOException, XMLStreamException;
  }

  private final Path file;
  private final List<Sheet> sheets = new ArrayList<>();
  private final List<String> strings = new ArrayList<>();
  private final List<CellFormat> formats = new ArrayList<>();
  private LocalDate dayZero = LocalDate.of(1899, 12, 30);

  private Workbook(Path file) throws IOException, XMLStreamException {
    this.file = file;
    try (ZipFile zip = new ZipFile(file.toFile())) {
      if (zip.stream().mapToDouble(entry -> (double) entry.getSize()).sum() > MAX_UNPACKED_BYTES) {
        throw new TooLarge("the workbook unpacks to over 1 GiB.");
      }
      String main =
          links(zip, "").values().stream()
              .filter(link -> link.type.endsWith("/officeDocument"))
              .findFirst()
              .orElseThrow(() -> new IOException("there is no document"))
              .part;
      Map<String, Link> links = links(zip, main);
      readSheets(zip, main, links);
      for (Link link : links.values()) {
        if (link.type.endsWith("/sharedStrings") && strings.isEmpty() && has(zip, link.part)) {
          readStrings(zip, link.part);
        } else if (link.type.endsWith("/styles") && formats.isEmpty() && has(zip, link.part)) {
          readFormats(zip, link.part);
        }
      }
    }
  }

  /** Tells by its first bytes. It refuses the formats that only look like one. */
  public static boolean isOne(Path file) throws IOException {
    String start;
    try (InputStream in = Files.newInputStream(file)) {
      start = HexFormat.of().formatHex(in.readNBytes(4));
    }
    if (start.equals("d0cf11e0")) {
      throw new IllegalArgumentException(
          "this is an old .xls workbook, or one with a password. Save it as .xlsx without one.");
    }
    return start.equals("504b0304");
  }

  public static Workbook open(Path file) {
    return parsing(() -> new Workbook(file));
  }

  public List<Sheet> sheets() {
    return sheets;
  }

  public void read(Sheet sheet, Visitor visitor) throws IOException {
    try (ZipFile zip = parsing(() -> new ZipFile(file.toFile()));
        Part part = parsing(() -> new Part(zip, sheet.part))) {
      for (int last = 0; parsing(() -> part.next("row")); ) {
        int above = last;
        Row row = parsing(() -> readRow(part, above));
        if (!visitor.visit(row)) {
          return;
        }
        last = row.number;
      }
    }
  }

  /** By their ids, the parts that this one names. The archive itself has the empty name. */
  private static Map<String, Link> links(ZipFile zip, String from)
      throws IOException, XMLStreamException {
    String folder = from.substring(0, from.lastIndexOf('/') + 1);
    Map<String, Link> links = new HashMap<>();
    try (Part part = new Part(zip, folder + "_rels/" + from.substring(folder.length()) + ".rels")) {
      while (part.next("Relationship")) {
        if (!part.attribute("TargetMode").equals("External")) {
          String target = part.attribute("Target").replace('\\', '/');
          String path = target.startsWith("/") ? target : "/" + folder + target;
          links.put(
              part.attribute("Id"),
              new Link(
                  part.attribute("Type"),
                  URI.create(path.replace(" ", "%20")).normalize().getPath().substring(1)));
        }
      }
    }
    return links;
  }

  /** Some programs name a part for strings or styles, and leave it out when they have none. */
  private static boolean has(ZipFile zip, String name) {
    return Part.find(zip, name).isPresent();
  }

  private void readSheets(ZipFile zip, String main, Map<String, Link> links)
      throws IOException, XMLStreamException {
    try (Part part = new Part(zip, main)) {
      while (part.nextWithin(0)) {
        if (part.is("workbookPr") && part.flag("date1904")) {
          dayZero = LocalDate.of(1904, 1, 1);
        } else if (part.is("sheet")) {
          Link link = links.get(part.attribute("id"));
          if (link == null) {
            throw new IOException("a sheet has no part");
          }
          if (sheets.size() == MAX_SHEETS) {
            throw new TooLarge("the workbook has over " + MAX_SHEETS + " sheets.");
          }
          boolean hidden = part.attribute("state").matches("hidden|veryHidden");
          sheets.add(new Sheet(part.attribute("name"), hidden, link.part));
        }
      }
    }
    if (sheets.isEmpty()) {
      throw new IOException("there is no sheet");
    }
  }

  private void readStrings(ZipFile zip, String name) throws IOException, XMLStreamException {
    try (Part part = new Part(zip, name)) {
      while (part.next("si")) {
        strings.add(part.runs());
      }
    }
  }

  private void readFormats(ZipFile zip, String name) throws IOException, XMLStreamException {
    Map<Integer, CellFormat> own = new HashMap<>();
    try (Part part = new Part(zip, name)) {
      while (part.nextWithin(0)) {
        boolean styles = part.is("cellXfs");
        if (styles || part.is("numFmts")) {
          for (int outer = part.depth(); part.nextWithin(outer); ) {
            int id = part.number("numFmtId", 0);
            if (!styles) {
              own.put(id, CellFormat.parse(part.attribute("formatCode")));
            } else if (part.is("xf")) {
              formats.add(own.computeIfAbsent(id, CellFormat::builtIn));
            }
          }
        }
      }
    }
  }

  /** A row or a cell that does not give its place follows the one before. */
  private Row readRow(Part part, int above) throws XMLStreamException {
    Row row =
        new Row(
            part.number("r", above + 1), new ArrayList<>(), new HashMap<>(), part.flag("hidden"));
    if (row.number <= above) {
      throw new XMLStreamException("the rows are out of order");
    }
    int column = -1;
    for (int outer = part.depth(); part.nextWithin(outer); ) {
      if (part.is("c")) {
        column = columnOf(part.attribute("r"), column + 1);
        String text = readCell(part, row, column);
        if (!text.isEmpty()) {
          while (row.cells.size() <= column) {
            row.cells.add("");
          }
          row.cells.set(column, text);
        }
      }
    }
    return row;
  }

  private static int columnOf(String place, int otherwise) throws XMLStreamException {
    int number = 0;
    for (int i = 0; i < Math.min(place.length(), 4) && Character.isLetter(place.charAt(i)); i++) {
      number = 26 * number + Character.toUpperCase(place.charAt(i)) - 'A' + 1;
    }
    int column = number == 0 ? otherwise : number - 1;
    if (column >= MAX_COLUMNS) {
      throw new XMLStreamException("there is no such column");
    }
    return column;
  }

  private String readCell(Part part, Row row, int column) throws XMLStreamException {
    String type = part.attribute("t");
    int style = part.number("s", 0);
    CellFormat format = style < formats.size() ? formats.get(style) : CellFormat.GENERAL;
    String value = null;
    boolean formula = false;
    for (int outer = part.depth(); part.nextWithin(outer); ) {
      if (part.is("f")) {
        formula = true;
      } else if (part.is("v")) {
        value = part.text();
      } else if (part.is("is")) {
        value = part.runs();
        type = "inlineStr";
      }
    }
    if (value == null || value.isBlank()) {
      return !formula
          ? ""
          : value != null && type.matches("str|inlineStr") ? EMPTY_RESULT : NO_RESULT;
    }
    return switch (type) {
      case "", "n" -> {
        if (!format.equals(CellFormat.GENERAL)) {
          row.values.put(column, CellFormat.GENERAL.number(value.strip(), dayZero));
        }
        yield format.number(value.strip(), dayZero);
      }
      case "s" -> format.text(strings.get(Integer.parseInt(value.strip())));
      case "b" -> value.strip().matches("1|true") ? "TRUE" : "FALSE";
      case "d" -> value.replaceFirst("(?<=\\d)T.*", "");
      case "e" -> value;
      default -> format.text(value);
    };
  }

  private static <T> T parsing(Step<T> step) {
    try {
      return step.run();
    } catch (TooLarge e) {
      throw new IllegalArgumentException(e.getMessage() + " Save the list as CSV UTF-8.", e);
    } catch (IOException | XMLStreamException | RuntimeException e) {
      throw new IllegalArgumentException(
          "this is not a whole .xlsx workbook. Save the list again as .xlsx or as CSV UTF-8.", e);
    }
  }

  private static final class TooLarge extends IOException {
    TooLarge(String message) {
      super(message);
    }
  }
}
