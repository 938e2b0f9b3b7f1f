package org.quorate.desk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Ownership;
import org.quorate.base.Require;
import org.quorate.desk.Staff.Role;
import org.quorate.election.DisplayText;
import org.quorate.election.KeyFile;
import org.quorate.registrar.DeskRefusal;
import org.quorate.registrar.store.Database;

/**
 * The help desk's own file, beside the register: its staff, the log of what they did, and the
 * turnout over time. It names members by id alone. Any thread or process may use it.
 */
public final class StaffStore implements AutoCloseable {
  /** In the log, whoever ran a command. No staff member can have this name. */
  public static final String COMMAND = "(command)";

  /** The same for what the desk does by itself. */
  static final String DESK = "(desk)";

  private static final int VERSION = 3;

  private static final List<String> SCHEMA =
      List.of(
          "CREATE TABLE staff (name TEXT PRIMARY KEY, role TEXT NOT NULL,"
              + " most INTEGER NOT NULL, password_hash TEXT NOT NULL)",
          "CREATE TABLE log (number INTEGER PRIMARY KEY, millis INTEGER NOT NULL, who TEXT NOT NULL,"
              + " act TEXT NOT NULL, member TEXT NOT NULL, outcome TEXT NOT NULL, allowance TEXT NOT NULL)",
          "CREATE INDEX spent ON log (allowance, millis)",
          "CREATE TABLE turnout (election TEXT, hour INTEGER, ballots INTEGER NOT NULL, PRIMARY KEY (election, hour))");

  /** Format 2 also has more acts and endings. */
  private static final List<String> FROM_FORMAT_1 =
      List.of("CREATE INDEX acts ON log (act, member)");

  /** What is logged. Each is the key of its words. */
  enum Act {
    SIGN_IN,
    SIGN_OUT,
    SEARCH,
    VIEW,
    NEW_CODE,
    CANCEL_LETTERS,
    ASK_CORRECTION,
    ASK_ADDITION,
    /** These two are from earlier releases, which did not say what was asked for. */
    APPROVE,
    DECLINE,
    APPROVE_CORRECTION,
    APPROVE_MOVE,
    APPROVE_ADDITION,
    DECLINE_CORRECTION,
    DECLINE_MOVE,
    DECLINE_ADDITION,
    SEND_LINK,
    PORTAL_CODE,
    PREPARE,
    ADD_STAFF,
    MADE_CLERK,
    MADE_OFFICER,
    MADE_ORGANISER,
    NEW_LIMIT,
    REMOVE_STAFF,
    ADD_MEMBER,
    CORRECT_DETAILS,
    REVOKED,
    ASK_EXTENSION,
    ANNOUNCE,
    WITHDRAW_NOTICE,
    REHEARSE,
    MAKE_REPORT,
    LIST_VOTERS
  }

  /** How an act ended. One that a kill cut short stays begun. */
  enum Ending {
    BEGUN,
    DONE,
    PARTLY_DONE,
    FAILED,
    STOPPED,
    /** A step's button was pressed, and the step did not start. */
    NOT_STARTED,
    /** The roll has changed, and the mail server has not confirmed the mail with her new code. */
    CODE_NOT_SENT,
    /** The board or a disk did not answer, so the change may have been made. */
    UNKNOWN;

    /** Of a change to the roll that threw this. Every other refusal comes before any change. */
    static Ending after(Exception failure) {
      if (failure instanceof DeskRefusal refusal) {
        return switch (refusal.reason) {
          case NOT_TAKEN, NOT_MAILED -> CODE_NOT_SENT;
          default -> FAILED;
        };
      }
      return failure instanceof IllegalArgumentException || failure instanceof IllegalStateException
          ? FAILED
          : UNKNOWN;
    }
  }

  /** The acts that count towards one limit. */
  record Allowance(String name, long most, boolean isDaily, boolean countsFailures) {
    static final Allowance UNLIMITED = daily("unlimited", Long.MAX_VALUE);

    static Allowance daily(String name, long most) {
      return new Allowance(name, most, true, true);
    }

    static Allowance inAll(String name, long most) {
      return new Allowance(name, most, false, true);
    }

    Allowance exceptFailures() {
      return new Allowance(name, most, isDaily, false);
    }
  }

  record Line(long number, Instant at, String who, Act act, String member, Ending ending) {}

  record Hour(Instant start, long ballots) {}

  final Path secret;
  private final Database database;
  private final InstantSource clock;

  /** The book that lists the staff. */
  private volatile StaffStore staffList = this;

  public static Path beside(Path secret) {
    return Path.of(secret + ".desk");
  }

  /** {@code secret} must be no link, so that all find the same book. It need not exist yet. */
  public StaffStore(Path secret, InstantSource clock) throws IOException {
    this(secret, beside(secret), clock);
  }

  StaffStore(Path secret, Path file, InstantSource clock) throws IOException {
    this.secret = secret;
    this.clock = clock;

    if (!Files.exists(file)) {
      Ownership.PRIVATE.open(file, secret).close();
    }
    KeyFile.requirePrivate(file, "the help desk's file");
    database = new Database(file);
    // After a kill, a write-ahead log would keep part of the book in a file of its own.
    database.run("PRAGMA journal_mode = DELETE");
    database.run("PRAGMA synchronous = EXTRA");
    database.transaction(
        () -> {
          long version = database.number("PRAGMA user_version");
          if (version > VERSION) {
            throw new IOException(
                "%s has the format %d. Use a newer Quorate.".formatted(file, version));
          }
          for (String statement : version == 0 ? SCHEMA : List.<String>of()) {
            database.run(statement);
          }
          for (String statement : version <= 1 ? FROM_FORMAT_1 : List.<String>of()) {
            database.run(statement);
          }
          if (version < VERSION) {
            for (String statement : BookLines.SCHEMA) {
              database.run(statement);
            }
            database.run("PRAGMA user_version = " + VERSION);
          }
        });
  }

  /** Makes this the book of one vote at a desk of many, whose staff are in the desk's own. */
  void takeStaffFrom(StaffStore desk) {
    staffList = desk;
  }

  /** Gives her this password. Her role and limit stay as they were, unless they are given. */
  public synchronized Staff add(
      String by, String name, String password, @Nullable Role role, @Nullable Integer limit)
      throws IOException {
    database.transaction(
        () -> {
          Staff earlier = find(name).orElse(new Staff(name, Role.CLERK, Staff.USUAL_LIMIT, ""));
          Staff staff =
              Staff.of(
                  name,
                  role == null ? earlier.role() : role,
                  limit == null ? earlier.limit() : limit,
                  password);
          database.run(
              "INSERT OR REPLACE INTO staff VALUES (?, ?, ?, ?)",
              staff.name(),
              staff.role().name(),
              staff.limit(),
              staff.passwordHash());
          lines().changed(staff.name(), clock.millis());
          insert(by, Act.ADD_STAFF, staff.name(), Ending.DONE, "");
          for (Act change : staff.changesFrom(earlier)) {
            insert(by, change, staff.name(), Ending.DONE, "");
          }
        });
    return find(name).orElseThrow();
  }

  public synchronized void remove(String by, String name) throws IOException {
    Require.that(find(name).isPresent(), "nobody is named " + DisplayText.quoted(name) + ".");
    database.transaction(
        () -> {
          database.run("DELETE FROM staff WHERE name = ?", Staff.plain(name));
          lines().changed(Staff.plain(name), clock.millis());
          insert(by, Act.REMOVE_STAFF, Staff.plain(name), Ending.DONE, "");
        });
  }

  /** Whether whoever last asked about this member under this name has stayed on the staff since. */
  synchronized boolean hasStayed(String name, String member) throws IOException {
    String order = staffList.equals(this) ? "number" : "millis";
    long asked =
        database.number(
            "SELECT coalesce(max("
                + order
                + "), 0) FROM log WHERE act IN ('ASK_CORRECTION', 'ASK_ADDITION') AND member = ? AND who = ? AND outcome IN ('BEGUN', 'DONE')",
            member,
            name);
    return staffList.hasStayedSince(name, order, asked);
  }

  private synchronized boolean hasStayedSince(String name, String order, long asked)
      throws IOException {
    // Format 1 has the removed name under "who".
    long removed =
        database.number(
            "SELECT coalesce(max("
                + order
                + "), 0) FROM log WHERE act = 'REMOVE_STAFF' AND iif(member = '', who, member) = ?",
            Staff.plain(name));
    return find(name).isPresent() && removed <= asked;
  }

  public synchronized List<Staff> staff() throws IOException {
    return database.list("SELECT * FROM staff ORDER BY name", StaffStore::staffIn);
  }

  synchronized Optional<Staff> find(String name) throws IOException {
    return database
        .list("SELECT * FROM staff WHERE name = ?", StaffStore::staffIn, Staff.plain(name))
        .stream()
        .findFirst();
  }

  private static Staff staffIn(ResultSet row) throws SQLException {
    return new Staff(
        row.getString(1), Role.valueOf(row.getString(2)), row.getInt(3), row.getString(4));
  }

  synchronized void note(String who, Act act, Ending ending) throws IOException {
    insert(who, act, "", ending, "");
  }

  /** Logs a search or a view, or refuses it if the allowance is spent. */
  synchronized void look(String who, Act act, String member, Allowance allowance)
      throws IOException {
    spend(who, act, member, Ending.DONE, allowance);
  }

  /** Makes a change within an allowance. It is in the log on disk before any of it is done. */
  void change(String who, Act act, String member, Allowance allowance, Database.Work work)
      throws IOException {
    long number = begin(who, act, member, allowance);
    Ending ending = Ending.UNKNOWN;
    try {
      work.run();
      ending = Ending.DONE;
    } catch (IOException | RuntimeException e) {
      ending = Ending.after(e);
      throw e;
    } finally {
      end(number, ending);
    }
  }

  /** Returns the number of the line, which is on disk. */
  synchronized long begin(String who, Act act, String member, Allowance allowance)
      throws IOException {
    database.transaction(() -> spend(who, act, member, Ending.BEGUN, allowance));
    return database.number("SELECT last_insert_rowid()");
  }

  synchronized void end(long number, Ending ending) throws IOException {
    database.run("UPDATE log SET outcome = ? WHERE number = ?", ending.name(), number);
  }

  /** The same, but a line for each of these members, if there are any, takes that line's place. */
  synchronized void endForEach(long number, Ending ending, List<String> members)
      throws IOException {
    database.transaction(
        () -> {
          end(number, ending);
          for (String member : members.stream().skip(1).toList()) {
            database.run(
                "INSERT INTO log SELECT NULL, ?, who, act, ?, outcome, allowance FROM log WHERE number = ?",
                clock.millis(),
                member,
                number);
          }
          if (!members.isEmpty()) {
            database.run("UPDATE log SET member = ? WHERE number = ?", members.getFirst(), number);
          }
        });
  }

  private void spend(String who, Act act, String member, Ending ending, Allowance allowance)
      throws IOException {
    long spent =
        database.number(
            "SELECT count(*) FROM log WHERE allowance = ? AND (? OR outcome IN ('BEGUN', 'DONE')) AND millis > ?",
            allowance.name,
            allowance.countsFailures,
            allowance.isDaily ? clock.millis() - Duration.ofDays(1).toMillis() : Long.MIN_VALUE);
    DeskRefusal.unless(spent < allowance.most, DeskRefusal.Reason.OVER_LIMIT);
    insert(who, act, member, ending, allowance.name);
  }

  private void insert(String who, Act act, String member, Ending ending, String allowance)
      throws IOException {
    database.run(
        "INSERT INTO log VALUES (NULL, ?, ?, ?, ?, ?, ?)",
        clock.millis(),
        who,
        act.name(),
        member,
        ending.name(),
        allowance);
  }

  /** The newest lines before this number: all, or those of one name or member's id. */
  synchronized List<Line> lines(String about, long before, int most) throws IOException {
    return database.list(
        "SELECT * FROM log WHERE number < ?1 AND (?2 = '' OR who = ?3 OR member = ?2) ORDER BY number DESC LIMIT ?4",
        StaffStore::lineIn,
        before,
        about,
        Staff.plain(about),
        most);
  }

  /** The last one that started. */
  synchronized Optional<Line> last(Act act, String member) throws IOException {
    return database
        .list(
            "SELECT * FROM log WHERE act = ? AND member = ? AND outcome <> 'NOT_STARTED' ORDER BY number DESC LIMIT 1",
            StaffStore::lineIn,
            act.name(),
            member)
        .stream()
        .findFirst();
  }

  private static Line lineIn(ResultSet row) throws SQLException {
    return new Line(
        row.getLong(1),
        Instant.ofEpochMilli(row.getLong(2)),
        row.getString(3),
        Act.valueOf(row.getString(4)),
        row.getString(5),
        Ending.valueOf(row.getString(6)));
  }

  synchronized void noteTurnout(String election, long ballots) throws IOException {
    long hour = clock.instant().truncatedTo(ChronoUnit.HOURS).toEpochMilli();
    database.run("INSERT OR REPLACE INTO turnout VALUES (?, ?, ?)", election, hour, ballots);
  }

  /** The last count in each hour in which the desk ran. */
  synchronized List<Hour> turnout(String election) throws IOException {
    return database.list(
        "SELECT hour, ballots FROM turnout WHERE election = ? ORDER BY hour",
        row -> new Hour(Instant.ofEpochMilli(row.getLong(1)), row.getLong(2)),
        election);
  }

  /** Nothing else may be using this book's connection. */
  BookLines lines() {
    return new BookLines(database);
  }

  @Override
  public synchronized void close() throws IOException {
    database.close();
  }
}
