package org.quorate.registrar.store;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.ConcurrentModificationException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteOpenMode;

/** One connection to an SQLite file that only its owner can read. For one thread at a time. */
public final class Database implements AutoCloseable {
  /** Takes a row, and returns whether it wants the next. */
  public interface Rows {
    boolean take(ResultSet row) throws SQLException, IOException;
  }

  public interface Reading<T> {
    T of(ResultSet row) throws SQLException, IOException;
  }

  public interface Work {
    void run() throws IOException;
  }

  private static final int BUSY_MILLIS = 60_000;

  private final Path file;
  private final Connection connection;
  private final ReentrantLock inUse = new ReentrantLock();
  private final Map<String, PreparedStatement> prepared = new HashMap<>();

  /** The file must exist. */
  public Database(Path file) throws IOException {
    this.file = file;
    SqliteLibrary.load(file);
    SQLiteConfig config = new SQLiteConfig();
    config.resetOpenMode(SQLiteOpenMode.CREATE);
    config.setBusyTimeout(BUSY_MILLIS);
    config.setGetGeneratedKeys(false);
    config.setTempStore(SQLiteConfig.TempStore.MEMORY);
    try {
      // As a URI, since the driver would take a ? in the name for the start of its settings.
      connection = config.createConnection("jdbc:sqlite:" + file.toUri().toASCIIString());
    } catch (SQLException e) {
      throw failure(e);
    }
  }

  public void run(String sql, Object... values) throws IOException {
    each(sql, _ -> true, values);
  }

  public void each(String sql, Rows rows, Object... values) throws IOException {
    if (!inUse.tryLock()) {
      throw new ConcurrentModificationException("two threads use one connection to " + file);
    }
    try {
      // It is out of the map while in use, so a visitor can run the same statement.
      PreparedStatement statement = prepared.remove(sql);
      if (statement == null) {
        statement = connection.prepareStatement(sql);
      }
      for (int i = 0; i < values.length; i++) {
        statement.setObject(i + 1, values[i]);
      }
      if (statement.execute()) {
        try (ResultSet found = statement.getResultSet()) {
          boolean wanted = true;
          while (wanted && found.next()) {
            wanted = rows.take(found);
          }
        }
      }
      if (prepared.putIfAbsent(sql, statement) != null) {
        statement.close();
      }
    } catch (SQLException e) {
      throw failure(e);
    } finally {
      inUse.unlock();
    }
  }

  public <T> List<T> list(String sql, Reading<T> reading, Object... values) throws IOException {
    List<T> all = new ArrayList<>();
    each(sql, row -> all.add(reading.of(row)), values);
    return all;
  }

  public long number(String sql, Object... values) throws IOException {
    return list(sql, row -> row.getLong(1), values).getFirst();
  }

  /** Does all of the work or none of it. */
  public void transaction(Work work) throws IOException {
    run("BEGIN IMMEDIATE");
    try {
      work.run();
      run("COMMIT");
    } catch (IOException | RuntimeException e) {
      try {
        run("ROLLBACK");
      } catch (IOException rolledBackAlready) {
        e.addSuppressed(rolledBackAlready);
      }
      throw e;
    }
  }

  private IOException failure(SQLException e) {
    return new IOException("cannot use " + file + ": " + e.getMessage(), e);
  }

  @Override
  public void close() throws IOException {
    try {
      connection.close();
    } catch (SQLException e) {
      throw failure(e);
    }
  }
}
