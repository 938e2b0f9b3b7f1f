package org.quorate.organiser;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Writes the mail-merge file: five columns with fixed names, and then the rest of the list's. */
final class CodesFile {
  private static final List<String> FIXED = List.of("member_id", "name", "email", "code", "link");

  private final Csv out;
  private final int[] others;
  private final Links links;

  /** A column with neither a heading nor any of the {@code filled} cells is left out. */
  CodesFile(OutputStream stream, Header header, BitSet filled, Links links) throws IOException {
    others =
        header.otherColumns().filter(c -> filled.get(c) || !header.row.get(c).isEmpty()).toArray();
    this.links = links;
    List<String> headings = new ArrayList<>(FIXED);
    Set<String> taken = new HashSet<>(FIXED.stream().map(Headings::key).toList());
    for (int column : others) {
      String heading =
          header.row.get(column).isEmpty() ? "column " + (column + 1) : header.row.get(column);
      String unique = heading;
      for (int n = 2; !taken.add(Headings.key(unique)); n++) {
        unique = heading + " " + n;
      }
      headings.add(unique);
    }
    out = new Csv(stream, headings.toArray(String[]::new));
  }

  void add(Member member, String code) throws IOException {
    String email = addressCell(member.email());
    List<String> cells =
        new ArrayList<>(
            List.of(member.id(), member.name(), email, code, links.to(code, member.language())));
    for (int column : others) {
      cells.add(member.cells.get(column));
    }
    out.row(cells.toArray());
  }

  /** In angle brackets, an address that a spreadsheet would run is the same to a mailer. */
  static String addressCell(String cell) {
    return MailAddress.in(cell)
        .map(a -> DisplayText.cell(a).equals(a) ? a : "<" + a + ">")
        .orElse(cell);
  }

  void flush() throws IOException {
    out.flush();
  }
}
