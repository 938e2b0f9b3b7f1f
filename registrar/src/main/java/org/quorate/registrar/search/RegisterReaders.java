package org.quorate.registrar.search;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.store.RegisterFormat;
import org.quorate.registrar.store.RegisterTables;
import org.quorate.registrar.store.RegisterTurns;

/** Searches a register from many threads, without waiting for a turn. */
public final class RegisterReaders implements AutoCloseable {
  /** How many members one search may read. A vaguer one is asked for more words. */
  private static final int EFFORT = 2000;

  private record Reader(RegisterTables tables, int generation) {}

  private interface Query<T> {
    T of(RegisterTables tables) throws IOException;
  }

  private final RegisterTurns turns;
  private final Semaphore room = new Semaphore(Runtime.getRuntime().availableProcessors(), true);
  private final Queue<Reader> idle = new ConcurrentLinkedQueue<>();

  public RegisterReaders(RegisterTurns turns) {
    this.turns = turns;
  }

  public Optional<MemberRow> find(String id) throws IOException {
    return read(tables -> tables.find(id));
  }

  public List<String> headings() throws IOException {
    return read(tables -> RegisterFormat.columns(tables.head).others());
  }

  /** Those with an id like the query, or else those who match its words. */
  public MemberSearch.Found search(String query) throws IOException {
    return read(
        tables -> {
          List<MemberRow> byId = tables.with(Likeness.idTerm(query));
          return byId.isEmpty()
              ? MemberSearch.find(query, tables, RegisterSession.SHOWN, EFFORT)
              : new MemberSearch.Found(byId, false);
        });
  }

  private <T> T read(Query<T> query) throws IOException {
    room.acquireUninterruptibly();
    turns.handles.readLock().lock();
    try {
      int generation = turns.generation();
      Reader reader = idle.poll();
      if (reader != null && reader.generation != generation) {
        // Another file may have taken this one's name.
        reader.tables.close();
        reader = null;
      }
      if (reader == null) {
        reader = new Reader(turns.connect(), generation);
      }
      try {
        return query.of(reader.tables);
      } finally {
        idle.add(reader);
      }
    } finally {
      turns.handles.readLock().unlock();
      room.release();
    }
  }

  @Override
  public void close() throws IOException {
    for (Reader reader = idle.poll(); reader != null; reader = idle.poll()) {
      reader.tables.close();
    }
  }
}
