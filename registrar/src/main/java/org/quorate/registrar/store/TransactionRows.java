package org.quorate.registrar.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The journal's transactions in a register's file. Each row has the bytes that the authorities
 * stored, and the {@link Totals} up to it.
 */
record TransactionRows(RegisterTables tables) {
  static final String SCHEMA =
      "CREATE TABLE transactions (number INTEGER PRIMARY KEY, bytes BLOB NOT NULL, crc INT,"
          + " lines INTEGER NOT NULL, fetched INTEGER NOT NULL, size INTEGER NOT NULL)";

  /**
   * What the transactions come to.
   *
   * @param lines how many of the journal's lines they hold. Any later ones are being stored, or are
   *     an earlier release's
   * @param fetched how many changes to the roll this file has taken from another copy
   * @param size in bytes
   */
  record Totals(long transactions, long lines, long fetched, long size) {
    static final Totals NONE = new Totals(0, 0, 0, 0);
  }

  /**
   * The transaction with which a file's journal came to exactly so many lines. It needs no
   * passphrase, and is the same in every copy that has those lines.
   */
  static Optional<byte[]> completing(Path register, long lines) throws IOException {
    try (Database file = new Database(register)) {
      if (file.number("PRAGMA user_version") <= RegisterTables.UNSTORED_VERSION) {
        return Optional.empty();
      }
      return file
          .list(
              "SELECT bytes FROM transactions WHERE lines = ? ORDER BY number LIMIT 1",
              row -> row.getBytes(1),
              lines)
          .stream()
          .findFirst();
    }
  }

  Totals totals() throws IOException {
    if (!tables.hasTransactions()) {
      return Totals.NONE;
    }
    return tables
        .database
        .list(
            "SELECT number, lines, fetched, size FROM transactions ORDER BY number DESC LIMIT 1",
            row -> new Totals(row.getLong(1), row.getLong(2), row.getLong(3), row.getLong(4)))
        .stream()
        .findFirst()
        .orElse(Totals.NONE);
  }

  byte[] bytes(long number) throws IOException {
    List<byte[]> found = new ArrayList<>();
    tables.database.each(
        "SELECT bytes, crc FROM transactions WHERE number = ?",
        row -> row.getInt(2) == RegisterTables.crc(row.getBytes(1)) && found.add(row.getBytes(1)),
        number);
    return found.stream().findFirst().orElseThrow(tables::damaged);
  }

  void add(byte[] bytes, Totals with) throws IOException {
    tables.database.run(
        "INSERT INTO transactions VALUES (?, ?, ?, ?, ?, ?)",
        with.transactions,
        bytes,
        RegisterTables.crc(bytes),
        with.lines,
        with.fetched,
        with.size);
  }

  void copyTo(RegisterTables fresh) throws IOException {
    tables.database.each(
        "SELECT number, lines, fetched, size FROM transactions ORDER BY number",
        row -> {
          Totals with = new Totals(row.getLong(1), row.getLong(2), row.getLong(3), row.getLong(4));
          new TransactionRows(fresh).add(bytes(with.transactions), with);
          return true;
        });
  }
}
