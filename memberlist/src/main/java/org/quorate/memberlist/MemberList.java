package org.quorate.memberlist;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.quorate.election.Progress;
import org.quorate.memberlist.xlsx.Workbook;
import org.quorate.tlog.Sha256;

/**
 * A CSV file or .xlsx workbook of members, as spreadsheets and membership systems save it. Every
 * row that is not blank is one member or a reported problem: nobody is dropped.
 *
 * @param encoding applies to a CSV file that does not start with a byte-order mark
 * @param idHeading the heading of the ids' column, or empty for one of the usual ones
 * @param emailHeading the same for the addresses
 * @param sheet the sheet to read, or empty for the only one with members
 * @param keptLines rows that look like no member or like a repeat, and are members all the same
 * @param isLater whether it is of some members, once the roll is made, and so is acted on at once
 */
public record MemberList(
    Path file,
    Charset encoding,
    String idHeading,
    String emailHeading,
    String sheet,
    Set<Long> keptLines,
    boolean isLater) {

  public MemberList(
      Path file,
      Charset encoding,
      String idHeading,
      String emailHeading,
      String sheet,
      Set<Long> keptLines) {
    this(file, encoding, idHeading, emailHeading, sheet, keptLines, false);
  }

  /**
   * A list with no problem.
   *
   * @param digest covers the ids and their order, so names and addresses may still be corrected
   * @param columns says which columns were read
   * @param filledColumns the columns that hold anything
   */
  public record Checked(
      int members, byte[] digest, List<String> warnings, String columns, BitSet filledColumns) {
    /** With a further warning, if there is one. */
    public Checked warning(Optional<String> more) {
      List<String> all = Stream.concat(more.stream(), warnings.stream()).toList();
      return new Checked(members, digest, all, columns, filledColumns);
    }
  }

  public interface Visitor {
    void visit(Member member) throws IOException;
  }

  public static MemberList of(Path file) {
    return new MemberList(file, UTF_8, "", "", "", Set.of());
  }

  public MemberList later() {
    return new MemberList(file, encoding, idHeading, emailHeading, sheet, keptLines, true);
  }

  /** Reads the whole list and changes nothing. Throws with the problems and their lines. */
  public Checked check(Progress progress) throws IOException {
    return check(new Findings(keptLines::contains, isLater), progress);
  }

  /** The same once the roll is made: who counts as a member is settled, so doubts only warn. */
  public Checked checkAgain(Progress progress) throws IOException {
    return check(new Findings(_ -> true, false), progress);
  }

  private Checked check(Findings findings, Progress progress) throws IOException {
    Header header = header();
    RowChecks rows = new RowChecks(header, findings);
    Repeats repeats = new Repeats(findings);
    MessageDigest digest = Sha256.digest();
    forEach(
        header,
        "Checking the member list",
        progress,
        member -> {
          if (rows.inspect(member)) {
            repeats.add(member);
            addTo(digest, member.id());
          }
        });
    rows.finish();
    if (repeats.findSuspects()) {
      forEach(header, "Finding the repeats", progress, repeats::compare);
      repeats.finish();
    }
    findings.requireNoProblem(file);
    return new Checked(
        rows.count(),
        digest.digest(),
        findings.warnings(),
        header.describe(),
        rows.filledColumns());
  }

  /** Visits every row that is not blank, and checks none. */
  public void forEach(String what, Progress progress, Visitor visitor) throws IOException {
    forEach(header(), what, progress, visitor);
  }

  private void forEach(Header header, String what, Progress progress, Visitor visitor)
      throws IOException {
    boolean guarded = isLater && header.row.get(0).equals("member_id");
    try (Progress.Task task = progress.start(what, Files.size(file))) {
      header.source.readBelow(
          header.row.line(),
          task,
          cells -> {
            visitor.visit(new Member(header, guarded ? cells.unguarded() : cells));
            return true;
          });
    } catch (IllegalArgumentException e) {
      throw naming(e);
    }
  }

  public List<String> headings() throws IOException {
    return header().row.texts();
  }

  public Header header() throws IOException {
    if (Files.exists(file) && !Files.isRegularFile(file)) {
      throw new IllegalArgumentException(file + " is not a file. Save the list as CSV or .xlsx.");
    }
    ColumnChoice choice = new ColumnChoice(idHeading, emailHeading, isLater);
    try {
      return Workbook.isOne(file)
          ? SheetRows.header(file, sheet, choice)
          : Header.find(CsvRows.readings(file, encoding), choice);
    } catch (IllegalArgumentException e) {
      throw naming(e);
    }
  }

  private IllegalArgumentException naming(IllegalArgumentException e) {
    return new IllegalArgumentException(file + ": " + e.getMessage(), e);
  }

  public static void addTo(MessageDigest digest, String memberId) {
    byte[] id = memberId.getBytes(UTF_8);
    digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(id.length).array());
    digest.update(id);
  }
}
