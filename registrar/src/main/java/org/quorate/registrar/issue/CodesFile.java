package org.quorate.registrar.issue;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.quorate.election.DisplayText;
import org.quorate.memberlist.Csv;
import org.quorate.memberlist.MailAddress;
import org.quorate.memberlist.MemberList;
import org.quorate.registrar.Details;
import org.quorate.registrar.MemberRow;

/** Writes the mail-merge file: columns with fixed names, and then the rest of the list's. */
public final class CodesFile {
  /** The keys of the fixed headings. */
  public static final List<String> OWN_KEYS =
      List.of("memberid", "name", "email", "code", "link", "registrar", AddressCheck.KEY);

  public static final int CODE_COLUMN = 3;

  private final Csv out;
  private final Links links;
  private final List<String> others;
  private final int registrar;

  /** {@code registrar} is 1 or 2 of two, or 0 for the only one. */
  public CodesFile(OutputStream stream, List<String> others, Links links, int registrar)
      throws IOException {
    this.links = links;
    this.registrar = registrar;
    List<String> headings = new ArrayList<>(List.of("member_id", "name", "email", "code", "link"));
    if (registrar > 0) {
      headings.add("registrar");
    }
    headings.addAll(others);
    headings.add(AddressCheck.HEADING);
    this.others = others;
    out = new Csv(stream, Csv.Reader.MAILER, headings.toArray(String[]::new));
  }

  /** Whether this file starts as a file of codes does. */
  public static boolean isOne(Path file) throws IOException {
    try {
      return MemberList.of(file).headings().indexOf("code") == CODE_COLUMN;
    } catch (IllegalArgumentException anotherKindOfFile) {
      return false;
    }
  }

  public void add(MemberRow holder, String code, List<String> rest) throws IOException {
    String link = links.to(code, holder.language());
    List<String> cells =
        new ArrayList<>(
            List.of(holder.id(), holder.name(), addressCell(holder.email()), code, link));
    if (registrar > 0) {
      cells.add(String.valueOf(registrar));
    }
    cells.addAll(rest);
    cells.add(AddressCheck.of(code, holder.email(), new Details(others, rest)));
    out.row(cells.toArray());
  }

  /** In angle brackets, an address that a spreadsheet would run is the same to a mailer. */
  public static String addressCell(String cell) {
    return MailAddress.in(cell)
        .map(a -> DisplayText.cell(a).equals(a) ? a : "<" + a + ">")
        .orElse(cell);
  }

  public void flush() throws IOException {
    out.flush();
  }
}
