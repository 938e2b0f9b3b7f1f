package org.quorate.registrar.store;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.quorate.base.Checksum;
import org.quorate.election.Passphrase;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.search.Likeness;
import org.quorate.registrar.search.MemberSearch;
import org.quorate.registrar.search.NameForms;

/**
 * A connection to a register's SQLite file, whose tables docs/spec/files.md describes. It may read
 * at any time. It writes only for the {@link Register} whose turn it is. For one thread at a time.
 */
public final class RegisterTables implements AutoCloseable {
  /** "QReg", as SQLite's application id. */
  static final int APPLICATION = 0x51526567;

  static final int VERSION = 7;

  /** It has no index of names. */
  private static final int NAMELESS_VERSION = 6;

  /**
   * It has no transactions, and no index of names. An election of version 1 or 2 keeps it, so that
   * release 0.6.0 can still finish the voting.
   */
  public static final int UNSTORED_VERSION = 5;

  /** It has no key of ids, and its index may lack members. It is read only to be migrated. */
  static final int UNKEYED_VERSION = 4;

  private static final String INDEX =
      "CREATE VIRTUAL TABLE %s USING fts5"
          + " (tokens, content='', contentless_delete=1, detail=none, tokenize=ascii)";

  private static final String ADD_NAME = "INSERT INTO names (rowid, tokens) VALUES (?, ?)";

  private static final List<String> SCHEMA =
      List.of(
          "PRAGMA application_id = " + APPLICATION,
          "PRAGMA user_version = " + UNSTORED_VERSION,
          "CREATE TABLE head (keys BLOB NOT NULL, line BLOB NOT NULL, identity TEXT NOT NULL, crc INT)",
          "CREATE TABLE spares (roll_index INTEGER PRIMARY KEY, line BLOB NOT NULL, crc INT)",
          "CREATE TABLE members (place INTEGER PRIMARY KEY, id BLOB NOT NULL, line BLOB NOT NULL, crc INT)",
          "CREATE TABLE journal (number INTEGER PRIMARY KEY, line BLOB NOT NULL, crc INT)",
          INDEX.formatted("terms"));

  /** Takes a member, and returns whether it wants the next. */
  public interface Members {
    boolean take(MemberRow member) throws IOException;
  }

  /** A member as she is stored. */
  static final class Row {
    private final byte[] id;
    private final byte[] line;
    private final String tokens;
    private final String nameTokens;

    private Row(byte[] id, byte[] line, String tokens, String nameTokens) {
      this.id = id;
      this.line = line;
      this.tokens = tokens;
      this.nameTokens = nameTokens;
    }
  }

  public final Database database;
  public final RegisterKey key;

  /** The kind and the fields of the head. */
  public final List<String> head;

  private final Path path;
  private final List<String> headings;
  private boolean hasNames;

  private RegisterTables(Path path, Database database, RegisterKey key, byte[] head)
      throws IOException {
    this.path = path;
    this.database = database;
    this.key = key;
    this.head = opened(head);
    headings = RegisterFormat.columns(this.head).others();
    hasNames = database.number("PRAGMA user_version") == VERSION;
  }

  /** Makes the tables of format 5 in an empty database. */
  public static RegisterTables create(
      Path path, Database database, RegisterKey key, List<String> head) throws IOException {
    for (String statement : SCHEMA) {
      database.run(statement);
    }
    byte[] line = key.seal(head.getFirst(), head.subList(1, head.size()));
    database.run(
        "INSERT INTO head VALUES (?, ?, ?, ?)",
        key.stored(),
        line,
        RegisterFormat.identity(head),
        crc(line) ^ crc(key.stored()));
    return new RegisterTables(path, database, key, line);
  }

  /** Asks for the passphrase if the file has one, and {@code known} is not its key. */
  public static RegisterTables open(Path path, RegisterKey known) throws IOException {
    Database database = new Database(path);
    try {
      long version = database.number("PRAGMA user_version");
      if (version > VERSION || version < UNKEYED_VERSION) {
        throw new IOException(
            "%s has the format %d. Use a newer Quorate.".formatted(path, version));
      }
      database.run("PRAGMA secure_delete = ON");
      database.run("PRAGMA synchronous = FULL");
      // SQLite would delete its rollback file with spares in it. RegisterTurns overwrites it first.
      database.run("PRAGMA journal_mode = PERSIST");
      RegisterKey key;
      try {
        key = known.orUnlocked(blob(database, "SELECT keys FROM head"), () -> Passphrase.of(path));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("cannot use " + path + ": " + e.getMessage(), e);
      }
      return new RegisterTables(path, database, key, blob(database, "SELECT line FROM head"));
    } catch (IOException | RuntimeException e) {
      database.close();
      throw e;
    }
  }

  /** Takes a register of format 5 to the current one. Call it in a transaction. */
  public void addTransactions() throws IOException {
    database.run(TransactionRows.SCHEMA);
    addNames();
  }

  /** The same for format 6. */
  void addNames() throws IOException {
    database.run(INDEX.formatted("names"));
    database.each(
        "SELECT place, line FROM members ORDER BY place",
        row -> {
          database.run(ADD_NAME, row.getLong(1), nameTokens(member(row.getBytes(2))));
          return true;
        });
    hasNames = true;
    database.run("PRAGMA user_version = " + VERSION);
  }

  boolean hasTransactions() throws IOException {
    return database.number("PRAGMA user_version") >= NAMELESS_VERSION;
  }

  boolean hasNames() {
    return hasNames;
  }

  boolean isUnkeyed() throws IOException {
    return database.number("PRAGMA user_version") == UNKEYED_VERSION;
  }

  /** Fails if two members have one id. It is quicker once they are all in. */
  void keyByIds() throws IOException {
    database.run("CREATE UNIQUE INDEX ids ON members (id)");
  }

  /** The members whom no search can find. */
  public List<MemberRow> unindexed() throws IOException {
    return database.list(
        "SELECT line FROM members WHERE place NOT IN (SELECT id FROM terms_docsize)",
        row -> member(row.getBytes(1)));
  }

  static int crc(byte[] stored) {
    return Checksum.of(stored, 0, stored.length);
  }

  /** Whether a register's pages and lines are as they were written. It needs no passphrase. */
  static boolean isSound(Database database) throws IOException {
    if (!database
        .list("PRAGMA integrity_check(1)", row -> row.getString(1))
        .equals(List.of("ok"))) {
      return false;
    }
    boolean[] sound = {true};
    long version = database.number("PRAGMA user_version");
    if (version >= UNSTORED_VERSION) {
      database.each(
          "SELECT crc, line, keys FROM head UNION ALL SELECT crc, line, x'' FROM spares"
              + " UNION ALL SELECT crc, line, x'' FROM members UNION ALL SELECT crc, line, x'' FROM journal"
              + (version >= NAMELESS_VERSION
                  ? " UNION ALL SELECT crc, bytes, x'' FROM transactions"
                  : ""),
          row -> {
            sound[0] = row.getInt(1) == (crc(row.getBytes(2)) ^ crc(row.getBytes(3)));
            return sound[0];
          });
    }
    return sound[0];
  }

  private static byte[] blob(Database database, String query) throws IOException {
    return database.list(query, row -> row.getBytes(1)).stream().findFirst().orElse(new byte[0]);
  }

  private List<String> opened(byte[] row) {
    List<String> line = key.open(row);
    if (line.isEmpty()) {
      throw damaged();
    }
    return line;
  }

  IllegalStateException damaged() {
    return new IllegalStateException(path + " is damaged. Put any backup in its place.");
  }

  /** Any thread may call this, which is most of the work of storing her. */
  Row row(MemberRow member) {
    boolean own = !member.details().headings().equals(headings);
    return new Row(
        key.ofId(member.id()),
        key.seal(own ? RegisterFormat.WITH_HEADINGS : RegisterFormat.MEMBER, member.fields(own)),
        key.tokens(MemberSearch.termsOf(member, key.isLocked())),
        nameTokens(member));
  }

  private String nameTokens(MemberRow member) {
    return key.tokens(new NameForms(member.name()).terms());
  }

  private MemberRow member(byte[] row) {
    List<String> line = opened(row);
    List<String> fields = line.subList(1, line.size());
    return line.getFirst().equals(RegisterFormat.MEMBER)
        ? MemberRow.read(fields, headings)
        : MemberRow.read(fields);
  }

  /** Adds a member whose id is new, at a place that is free. The first is 1. */
  void add(long place, Row row) throws IOException {
    database.run("INSERT INTO members VALUES (?, ?, ?, ?)", place, row.id, row.line, crc(row.line));
    database.run("INSERT INTO terms (rowid, tokens) VALUES (?, ?)", place, row.tokens);
    if (hasNames) {
      database.run(ADD_NAME, place, row.nameTokens);
    }
  }

  /** Stores a member in place of the one with her id, if there is one. */
  public void put(MemberRow member) throws IOException {
    Row row = row(member);
    List<Long> places =
        database.list(
            "SELECT place FROM members WHERE id = ?", found -> found.getLong(1), (Object) row.id);
    if (places.isEmpty()) {
      add(database.number("SELECT coalesce(max(place), 0) + 1 FROM members"), row);
    } else {
      database.run(
          "UPDATE members SET line = ?, crc = ? WHERE place = ?",
          row.line,
          crc(row.line),
          places.getFirst());
      database.run("UPDATE terms SET tokens = ? WHERE rowid = ?", row.tokens, places.getFirst());
      if (hasNames) {
        database.run(
            "UPDATE names SET tokens = ? WHERE rowid = ?", row.nameTokens, places.getFirst());
      }
    }
  }

  /** Visits, in the list's order, all who have every one of these terms, and perhaps others. */
  void candidates(Collection<String> terms, Members visitor) throws IOException {
    Database.Rows rows = found -> visitor.take(member(found.getBytes(1)));
    if (terms.isEmpty()) {
      database.each("SELECT line FROM members ORDER BY place", rows);
    } else {
      matching("terms", key.tokens(terms), rows);
    }
  }

  /** The list's members in its order, and then those who were added. */
  public void forEachMember(Register.Visitor visitor) throws IOException {
    candidates(
        List.of(),
        member -> {
          visitor.visit(member);
          return true;
        });
  }

  /** Whether over a twentieth of the list's first 1,000 members have this term. */
  public boolean isCommon(String term) throws IOException {
    String count = "SELECT count(*) FROM terms WHERE terms MATCH ? AND rowid <= 1000";
    return database.number(count, key.tokens(List.of(term))) > 50;
  }

  /** Whether anyone may have one of these terms. */
  public boolean hasAny(Collection<String> terms) throws IOException {
    String exists = "SELECT EXISTS (SELECT 1 FROM terms WHERE terms MATCH ?)";
    return database.number(exists, anyOf(terms)) > 0;
  }

  private String anyOf(Collection<String> terms) {
    return key.tokens(terms).strip().replace(" ", " OR ");
  }

  /** In the list's order. Only a register of the current format can tell. */
  public List<MemberRow> withNameLike(String name) throws IOException {
    NameForms forms = new NameForms(name);
    Set<String> sought = forms.sought();
    List<MemberRow> found = new ArrayList<>();
    Map<String, Boolean> isLike = new HashMap<>();
    if (!sought.isEmpty()) {
      matching(
          "names",
          anyOf(sought),
          row -> {
            MemberRow one = member(row.getBytes(1));
            return !isLike.computeIfAbsent(one.name(), forms::isLike) || found.add(one);
          });
    }
    return found;
  }

  /** As {@link #candidates}, for all who have every term of one list in each of these choices. */
  public void candidatesFor(List<Set<List<String>>> choices, Members visitor) throws IOException {
    matching(
        "terms",
        choices.stream()
            .map(choice -> choice.stream().map(key::tokens).collect(joining(") OR (", "((", "))")))
            .collect(joining(" AND ")),
        found -> visitor.take(member(found.getBytes(1))));
  }

  private void matching(String index, String expression, Database.Rows rows) throws IOException {
    database.each(
        "SELECT line FROM %1$s CROSS JOIN members ON place = %1$s.rowid WHERE %1$s MATCH ? ORDER BY %1$s.rowid"
            .formatted(index),
        rows,
        expression);
  }

  /** All who have this one of {@link Likeness#termsOf}. */
  public List<MemberRow> with(String term) throws IOException {
    List<MemberRow> found = new ArrayList<>();
    candidates(List.of(term), one -> !Likeness.termsOf(one).contains(term) || found.add(one));
    return found;
  }

  /** Neither the key of ids nor the index has a checksum, so an id is free only if both say so. */
  public Optional<MemberRow> find(String id) throws IOException {
    byte[] unique = key.ofId(id);
    Predicate<MemberRow> hasTheId = one -> Arrays.equals(key.ofId(one.id()), unique);
    List<MemberRow> found =
        database.list(
            "SELECT line FROM members WHERE id = ?",
            row -> member(row.getBytes(1)),
            (Object) unique);
    if (found.isEmpty()
        ? with(Likeness.idTerm(id)).stream().anyMatch(hasTheId)
        : !hasTheId.test(found.getFirst())) {
      throw damaged();
    }
    return found.stream().findFirst();
  }

  void addSpare(int index, String secret) throws IOException {
    byte[] line = key.seal(RegisterFormat.SPARE, List.of(String.valueOf(index), secret));
    database.run("INSERT INTO spares VALUES (?, ?, ?)", index, line, crc(line));
  }

  public BitSet spares() throws IOException {
    BitSet all = new BitSet();
    database.list("SELECT roll_index FROM spares", row -> row.getInt(1)).forEach(all::set);
    return all;
  }

  /** The secret, in hex, of one of {@link #spares}. */
  String spare(int index) throws IOException {
    return database
        .list("SELECT line FROM spares WHERE roll_index = ?", row -> opened(row.getBytes(1)), index)
        .stream()
        .filter(line -> line.get(1).equals(String.valueOf(index)))
        .findFirst()
        .orElseThrow(this::damaged)
        .get(2);
  }

  public void eraseSpare(int index) throws IOException {
    database.run("DELETE FROM spares WHERE roll_index = ?", index);
  }

  public void append(String kind, List<String> fields) throws IOException {
    byte[] line = key.seal(kind, fields);
    database.run("INSERT INTO journal (line, crc) VALUES (?, ?)", line, crc(line));
  }

  /** Appends a line, tells the journal, and stores the rows that it changes. */
  void apply(ChangeJournal journal, String kind, List<String> fields) throws IOException {
    append(kind, fields);
    List<MemberRow> changed = new ArrayList<>();
    if (!journal.apply(kind, fields, changed::add)) {
      throw new IOException("the journal has a line of an unknown kind. Use a newer Quorate.");
    }
    for (MemberRow member : changed) {
      put(member);
    }
  }

  /** The journal's lines after the first number, up to the second. */
  public List<List<String>> lines(long after, long upTo) throws IOException {
    return database.list(
        "SELECT line FROM journal WHERE number > ? AND number <= ? ORDER BY number",
        row -> opened(row.getBytes(1)),
        after,
        upTo);
  }

  public long journalLength() throws IOException {
    return database.number("SELECT coalesce(max(number), 0) FROM journal");
  }

  public void readJournal(CheckedLines.Visitor visitor) throws IOException {
    database.each(
        "SELECT number, line FROM journal ORDER BY number",
        row -> {
          visitor.visit(row.getLong(1), opened(row.getBytes(2)));
          return true;
        });
  }

  @Override
  public void close() throws IOException {
    database.close();
  }
}
