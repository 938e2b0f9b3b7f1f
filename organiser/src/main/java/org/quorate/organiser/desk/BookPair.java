package org.quorate.organiser.desk;

import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.quorate.organiser.Database;

/**
 * A {@link DeskBook} and the copy beside its backup, each on a connection that nothing else uses.
 * They are one book if their logs share a line, since each line has its millisecond.
 */
record BookPair(Database own, Database copy) {
  enum Found {
    NOTHING_NEW,
    LATER_LINES,
    ANOTHER_BOOK
  }

  /** A line of the log without its number, which differs once two logs have parted. */
  private record Entry(List<Object> cells) {
    static Entry of(List<Object> row) {
      return new Entry(row.subList(1, row.size()));
    }

    boolean isAboutStaff() {
      return List.of("ADD_STAFF", "REMOVE_STAFF").contains(cells.get(2));
    }

    Object name() {
      return cells.get(3);
    }
  }

  /** Gives each what only the other has. It changes nothing if the copy is of another book. */
  Found level() throws IOException {
    boolean[] hasOthers = {false};
    long[] lastShared = {0};
    // A line that is begun may yet change or go, so it shows nothing.
    copy.each(
        "SELECT * FROM log WHERE outcome <> 'BEGUN' ORDER BY number DESC",
        row -> {
          List<Object> line = cells(row);
          if (rows(own, "SELECT * FROM log WHERE number = ?", line.getFirst()).contains(line)) {
            lastShared[0] = row.getLong(1);
          } else {
            hasOthers[0] = true;
          }
          return lastShared[0] == 0;
        });
    if (!hasOthers[0]) {
      copy.transaction(this::follow);
      return Found.NOTHING_NEW;
    }
    if (lastShared[0] == 0) {
      return Found.ANOTHER_BOOK;
    }
    takeAfter(lastShared[0]);
    copy.transaction(
        () -> {
          copy.run("DELETE FROM log WHERE number > ?", lastShared[0]);
          follow();
        });
    return Found.LATER_LINES;
  }

  /**
   * The book's own lines keep their numbers, since some may be under way. They were written after
   * the snapshot was put back, so what they say of a name stands.
   */
  private void takeAfter(long lastShared) throws IOException {
    List<Entry> theirs = entries(copy, lastShared);
    List<List<Object>> staff = rows(copy, "SELECT * FROM staff");
    List<List<Object>> turnout = rows(copy, "SELECT * FROM turnout");
    own.transaction(
        () -> {
          Set<Entry> ours = new HashSet<>(entries(own, lastShared));
          List<Entry> lacking = theirs.stream().filter(line -> !ours.contains(line)).toList();
          for (Entry line : lacking) {
            own.run("INSERT INTO log VALUES (NULL, ?, ?, ?, ?, ?, ?)", line.cells.toArray());
          }
          ours.removeAll(new HashSet<>(theirs));
          Set<Object> names = namesIn(lacking);
          names.removeAll(namesIn(ours));
          for (Object name : names) {
            own.run("DELETE FROM staff WHERE name = ?", name);
          }
          put(own, "staff", staff.stream().filter(one -> names.contains(one.getFirst())).toList());
          for (List<Object> hour : turnout) {
            own.run(
                "INSERT INTO turnout VALUES (?, ?, ?) ON CONFLICT DO UPDATE SET ballots = max(ballots, excluded.ballots)",
                hour.toArray());
          }
        });
  }

  private static Set<Object> namesIn(Collection<Entry> lines) {
    return lines.stream()
        .filter(Entry::isAboutStaff)
        .map(Entry::name)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Makes the copy the same as the book, which has all that the copy has ended. */
  private void follow() throws IOException {
    List<Long> begun =
        copy.list("SELECT number FROM log WHERE outcome = 'BEGUN'", row -> row.getLong(1));
    copy.run("DELETE FROM log WHERE outcome = 'BEGUN'");
    put(
        copy,
        "log",
        rows(
            own,
            "SELECT * FROM log WHERE number > ? OR number IN (SELECT value FROM json_each(?))",
            copy.number("SELECT coalesce(max(number), 0) FROM log"),
            begun.toString()));
    for (String table : List.of("staff", "turnout")) {
      copy.run("DELETE FROM " + table);
      put(copy, table, rows(own, "SELECT * FROM " + table));
    }
  }

  private static List<Entry> entries(Database book, long after) throws IOException {
    return book.list(
        "SELECT * FROM log WHERE number > ? ORDER BY number", row -> Entry.of(cells(row)), after);
  }

  private static List<List<Object>> rows(Database book, String query, Object... values)
      throws IOException {
    return book.list(query, BookPair::cells, values);
  }

  private static List<Object> cells(ResultSet row) throws SQLException {
    List<Object> cells = new ArrayList<>();
    for (int column = 1; column <= row.getMetaData().getColumnCount(); column++) {
      cells.add(row.getObject(column));
    }
    return cells;
  }

  private static void put(Database book, String table, List<List<Object>> rows) throws IOException {
    for (List<Object> row : rows) {
      book.run(
          "INSERT INTO %s VALUES (?%s)".formatted(table, ", ?".repeat(row.size() - 1)),
          row.toArray());
    }
  }
}
