package org.quorate.desk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.quorate.registrar.store.Database;
import org.quorate.registrar.store.DeskLines;

/**
 * A {@link StaffStore} as lines of the register's journal. Taking a line twice, or in another
 * order, gives the same staff and log, so no old copy of the book can undo a later change:
 *
 * <ul>
 *   <li>A name's sign-in has a version, and the highest stands. A removal keeps its version.
 *   <li>A line of the log has a key, and changes only from begun to an ending.
 *   <li>An hour's turnout is the highest that any desk saw.
 * </ul>
 *
 * <p>It has a connection to the book that nothing else uses at the same time.
 */
record BookLines(Database database) implements DeskLines.Keeper {
  /** What format 3 adds. The keys of earlier lines are the same in a book and in its backup. */
  static final List<String> SCHEMA =
      List.of(
          "CREATE TABLE staff_versions (name TEXT PRIMARY KEY, version INTEGER NOT NULL, is_stored INT NOT NULL)",
          "INSERT INTO staff_versions SELECT name, max(millis), 0 FROM"
              + " (SELECT iif(member = '', who, member) AS name, millis FROM log WHERE act IN ('ADD_STAFF', 'REMOVE_STAFF')"
              + " UNION ALL SELECT name, 0 FROM staff) GROUP BY name",
          "CREATE TABLE log_keys (number INTEGER PRIMARY KEY, key TEXT NOT NULL UNIQUE, is_stored INT NOT NULL)",
          "CREATE INDEX unstored ON log_keys (number) WHERE NOT is_stored",
          "INSERT INTO log_keys SELECT number, number || '/' || millis, 0 FROM log",
          "CREATE TRIGGER added AFTER INSERT ON log BEGIN"
              + " INSERT INTO log_keys VALUES (new.number, hex(randomblob(8)), 0); END",
          "CREATE TRIGGER ended AFTER UPDATE ON log BEGIN"
              + " UPDATE log_keys SET is_stored = 0 WHERE number = new.number; END",
          "CREATE TABLE stored_turnout (election TEXT, hour INTEGER, ballots INTEGER NOT NULL, PRIMARY KEY (election, hour))",
          "CREATE TABLE journal (line INTEGER NOT NULL, mark TEXT NOT NULL, election TEXT NOT NULL, closed TEXT NOT NULL)",
          "INSERT INTO journal VALUES (0, '', '', '')");

  private static final String STAFF_LINES =
      "SELECT 'staff', name, version, coalesce(role, ''), coalesce(most, 0), coalesce(password_hash, '')"
          + " FROM staff_versions LEFT JOIN staff USING (name)";
  private static final String LOG_LINES =
      "SELECT 'log', key, millis, who, act, member, outcome, allowance FROM log_keys JOIN log USING (number)";

  /** Call it in the transaction that adds, changes or removes this name. */
  void changed(String name, long millis) throws IOException {
    database.run(
        "INSERT INTO staff_versions VALUES (?, ?, 0) ON CONFLICT DO UPDATE SET version = max(version + 1, excluded.version), is_stored = 0",
        name,
        millis);
  }

  /** Whether this name's sign-in was set here, after this time. */
  boolean wasSetSince(String name, Instant time) throws IOException {
    return database.number(
            "SELECT count(*) FROM staff_versions WHERE name = ? AND version > ? AND NOT is_stored",
            name,
            time.toEpochMilli())
        > 0;
  }

  @Override
  public DeskLines.Place place() throws IOException {
    return database
        .list(
            "SELECT line, mark FROM journal",
            row -> new DeskLines.Place(row.getLong(1), row.getString(2)))
        .getFirst();
  }

  @Override
  public void startAgain() throws IOException {
    database.transaction(
        () -> {
          database.run("UPDATE staff_versions SET is_stored = 0");
          database.run("UPDATE log_keys SET is_stored = 0");
          database.run("DELETE FROM stored_turnout");
          database.run("UPDATE journal SET line = 0, mark = ''");
        });
  }

  @Override
  public List<List<String>> unstored(boolean withLog) throws IOException {
    List<List<String>> lines = lines(STAFF_LINES + " WHERE NOT is_stored");
    if (withLog) {
      lines.addAll(lines(LOG_LINES + " WHERE NOT is_stored ORDER BY number"));
      // The latest hour's count changes all the time, so it waits for the next hour or the close.
      lines.addAll(
          lines(
              "SELECT 'turnout', * FROM (SELECT * FROM turnout EXCEPT SELECT * FROM stored_turnout)"
                  + " WHERE hour < (SELECT max(hour) FROM turnout) OR election = (SELECT closed FROM journal)"));
    }
    return lines;
  }

  @Override
  public void take(List<List<String>> lines, DeskLines.Place upTo) throws IOException {
    database.transaction(
        () -> {
          take(lines, true);
          database.run("UPDATE journal SET line = ?, mark = ?", upTo.line(), upTo.mark());
        });
  }

  /** Takes all that another book has, which the journal may lack too. */
  void takeFrom(BookLines other) throws IOException {
    List<List<String>> lines = other.lines(STAFF_LINES);
    lines.addAll(other.lines(LOG_LINES + " ORDER BY number"));
    lines.addAll(other.lines("SELECT 'turnout', * FROM turnout"));
    database.transaction(() -> take(lines, false));
  }

  private void take(List<List<String>> lines, boolean areStored) throws IOException {
    for (List<String> escaped : lines) {
      List<String> line = escaped.stream().map(one -> URLDecoder.decode(one, UTF_8)).toList();
      switch (line.getFirst()) {
        case "staff" -> takeStaff(line, escaped, areStored);
        case "log" -> takeLog(line, escaped, areStored);
        case "turnout" -> {
          for (String table :
              areStored ? List.of("turnout", "stored_turnout") : List.of("turnout")) {
            database.run(
                "INSERT INTO %s VALUES (?, ?, ?) ON CONFLICT DO UPDATE SET ballots = max(ballots, excluded.ballots)"
                    .formatted(table),
                line.subList(1, 4).toArray());
          }
        }
        default ->
            throw new IOException(
                "the help desk's journal has an unknown line. Use a newer Quorate.");
      }
    }
  }

  private void takeStaff(List<String> line, List<String> escaped, boolean isStored)
      throws IOException {
    String name = line.get(1);
    // Of two with one version a removal stands, and otherwise the same one in every book.
    Comparator<List<String>> later =
        Comparator.<List<String>>comparingLong(one -> Long.parseLong(one.get(2)))
            .thenComparing(one -> one.get(3).isEmpty())
            .thenComparing(List::toString);
    if (lines(STAFF_LINES + " WHERE name = ?", name).stream()
        .anyMatch(own -> later.compare(own, escaped) > 0)) {
      return;
    }
    database.run("DELETE FROM staff WHERE name = ?", name);
    if (!line.get(3).isEmpty()) {
      database.run(
          "INSERT INTO staff VALUES (?, ?, ?, ?)", name, line.get(3), line.get(4), line.get(5));
    }
    database.run(
        "INSERT OR REPLACE INTO staff_versions VALUES (?, ?, ?)", name, line.get(2), isStored);
  }

  private void takeLog(List<String> line, List<String> escaped, boolean isStored)
      throws IOException {
    String key = line.get(1);
    List<List<String>> own = lines(LOG_LINES + " WHERE key = ?", key);
    if (own.isEmpty()) {
      database.run("INSERT INTO log VALUES (NULL, ?, ?, ?, ?, ?, ?)", line.subList(2, 8).toArray());
      database.run("UPDATE log_keys SET key = ? WHERE number = last_insert_rowid()", key);
    } else if (!line.get(6).equals(StaffStore.Ending.BEGUN.name())) {
      database.run(
          "UPDATE log SET member = ?, outcome = ? WHERE number = (SELECT number FROM log_keys WHERE key = ?)",
          line.get(5),
          line.get(6),
          key);
    } else if (!own.contains(escaped)) {
      return;
    }
    database.run("UPDATE log_keys SET is_stored = ? WHERE key = ?", isStored, key);
  }

  /** A member's id in the log is whatever was typed, so each field is escaped. */
  private List<List<String>> lines(String query, Object... values) throws IOException {
    return database.list(
        query,
        row -> {
          List<String> fields = new ArrayList<>();
          for (int column = 1; column <= row.getMetaData().getColumnCount(); column++) {
            fields.add(URLEncoder.encode(row.getString(column), UTF_8));
          }
          return fields;
        },
        values);
  }

  /** The election's folder, as the last exchange with the journal had it. */
  Optional<Path> election() throws IOException {
    return database
        .list("SELECT election FROM journal WHERE election <> ''", row -> Path.of(row.getString(1)))
        .stream()
        .findFirst();
  }

  void noteElection(Path folder) throws IOException {
    database.run(
        "UPDATE journal SET election = ?1 WHERE election <> ?1",
        folder.toAbsolutePath().toString());
  }

  boolean hasSeenTheClose(String election) throws IOException {
    return database.number("SELECT count(*) FROM journal WHERE closed = ?", election) > 0;
  }

  void noteTheClose(String election) throws IOException {
    database.run("UPDATE journal SET closed = ?1 WHERE closed <> ?1", election);
  }
}
