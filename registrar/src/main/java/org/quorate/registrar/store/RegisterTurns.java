package org.quorate.registrar.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.base.LockFile;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.registrar.migration.EarlierBackup;
import org.slf4j.LoggerFactory;

/**
 * Opens a {@link Register}, one turn at a time. Between turns it keeps the key and what the journal
 * says, so a program that takes many reads them again only if another has touched the file.
 */
public final class RegisterTurns implements AutoCloseable {
  /** How long the authorities get to answer. The file's lock is held meanwhile. */
  private static final Duration LEAST_FOR_AUTHORITIES = Duration.ofSeconds(3);

  private static final Duration MOST_FOR_AUTHORITIES = Duration.ofSeconds(15);

  /** How often a command is planned again because another copy was quicker. */
  private static final int PLANS = 30;

  private static final int LONGEST_PAUSE_MILLIS = 2000;

  private interface Start {
    void of(RegisterAccess file) throws IOException;
  }

  /** What a turn left, and the state of the file that it is true of. */
  private record Kept(List<Object> fileState, ChangeJournal journal, BitSet unsent) {}

  public final Path path;
  public final Manifest manifest;
  public final HeldNotes tell;
  final StoredJournal stored;
  private final BoardQuery board;
  private final Duration patience;

  /**
   * Closing any handle on a file drops all of the process's locks on it, and SQLite's too. So
   * readers hold this for reading, and a look at the file's first bytes holds it for writing.
   */
  public final ReadWriteLock handles = new ReentrantReadWriteLock();

  private volatile RegisterKey key = RegisterKey.NONE;
  private volatile @Nullable Kept kept;

  /** Counts the turns that found the file changed by another program. */
  private final AtomicInteger generation = new AtomicInteger();

  /** Why the last turn could not bring the file up to date, or nothing. */
  private volatile String behind = "";

  public RegisterTurns(
      Path path, Manifest manifest, Network network, Duration patience, Consumer<String> tell) {
    this.path = path;
    this.manifest = manifest;
    this.patience = patience;
    this.tell = new HeldNotes(tell);
    long millis =
        Math.clamp(
            patience.toMillis(), LEAST_FOR_AUTHORITIES.toMillis(), MOST_FOR_AUTHORITIES.toMillis());
    board = new BoardQuery(manifest, network);
    stored = new StoredJournal(path, manifest, network, Duration.ofMillis(millis));
  }

  /**
   * Makes an attempt again, after a random pause, whenever another copy's change gets in its way.
   * Each attempt must be safe to repeat after a kill.
   */
  public static <T> T untilNotOvertaken(RegisterAccess.Call<T> attempt) throws IOException {
    for (int plan = 1; ; plan++) {
      try {
        return attempt.get();
      } catch (StoredJournal.Overtaken overtaken) {
        if (plan == PLANS) {
          throw overtaken;
        }
        try {
          Thread.sleep(
              ThreadLocalRandom.current().nextLong(Math.min(50L << plan, LONGEST_PAUSE_MILLIS)));
        } catch (InterruptedException e) {
          throw Futures.interrupted();
        }
      }
    }
  }

  /**
   * Waits for any other command that has it open, and brings it up to date. It migrates a file of
   * an earlier release.
   */
  public Register open() throws IOException {
    return open(false, patience);
  }

  /** The same, and waits first for any other change of codes to end. */
  public Register openToAmend() throws IOException {
    requireJournal();
    return open(true, patience);
  }

  /** For a first write that needs no board, and so waits only briefly for it. */
  Optional<CredentialStates> statesIfBoardRuns() {
    try {
      return Optional.of(CredentialStates.ask(board, LEAST_FOR_AUTHORITIES));
    } catch (IOException noQuorum) {
      return Optional.empty();
    }
  }

  void requireJournal() {
    if (!keepsJournal()) {
      throw new IllegalStateException(
          "its roll cannot be changed. " + manifest.definition().whyNoBallots());
    }
  }

  /** For a mailing, which should outlast another command's long turn. */
  public Register openPatiently() throws IOException {
    return open(false, RegisterLock.PATIENCE);
  }

  /** Migrates a file of an earlier release, unless a turn has done so. It asks no authority. */
  public void migrate() throws IOException {
    if (generation.get() == 0) {
      RegisterFiles.requireRegister(path);
      new RegisterAccess(this, null, take()).close();
    }
  }

  /** The same as {@link #openToAmend}, also if the authorities have lost the journal. */
  public Register openToRefill(Set<Integer> without) throws IOException {
    requireJournal();
    return untilNotOvertaken(() -> open(true, patience, file -> file.refill(without)));
  }

  private Register open(boolean amends, Duration wait) throws IOException {
    return untilNotOvertaken(() -> open(amends, wait, RegisterAccess::catchUp));
  }

  private Register open(boolean amends, Duration wait, Start start) throws IOException {
    if (generation.get() == 0) {
      RegisterFiles.requireRegister(path);
    }
    LockFile amending = amends ? RegisterLock.AMENDMENTS.await(path, wait, tell.reader) : null;
    RegisterTurn turn = null;
    tell.hold();
    try {
      turn = take(wait);
      Register register = new Register(new RegisterAccess(this, amending, turn), manifest);
      start.of(register.file);
      noteIfBehind(register.file);
      if (!register.file.onlyReads()) {
        register.storeEarlierLines();
        register.takeCarriedDetails();
      } else if (!keepsJournal()) {
        register.file.locally(register::takeCarriedDetails);
      }
      return register;
    } catch (IOException | RuntimeException e) {
      try (amending;
          var _ = turn == null ? null : turn.lock;
          var _ = turn == null ? null : turn.tables) {
        throw e;
      } finally {
        tell.release();
      }
    }
  }

  /** Says so once. Before the journal has begun, the nodes may not have started yet. */
  private void noteIfBehind(RegisterAccess file) throws IOException {
    String why = file.whyBehind().orElse("");
    if (!why.isEmpty() && behind.isEmpty() && !file.isAmending() && file.totals().lines() > 0) {
      tell.accept(path + " may lack changes that another copy has made: " + why);
    }
    behind = keepsJournal() ? why : "";
  }

  RegisterTurn take() throws IOException {
    return take(patience);
  }

  private RegisterTurn take(Duration wait) throws IOException {
    LockFile lock = RegisterLock.FILE.await(path, wait, tell.reader);
    RegisterTables tables = null;
    try {
      Kept last = kept;
      kept = null;
      if (last == null || !last.fileState.getFirst().equals(touched())) {
        migrateIfOld(lock);
      }
      tables = connect();

      if (last == null || !last.fileState.equals(fileState(tables))) {
        last = new Kept(List.of(), replay(tables), tables.spares());
        generation.incrementAndGet();
      }
      return new RegisterTurn(lock, tables, last.journal, last.unsent);
    } catch (IOException | RuntimeException e) {
      try (lock;
          var _ = tables) {
        throw e;
      }
    }
  }

  private void migrateIfOld(LockFile lock) throws IOException {
    handles.writeLock().lock();
    try {
      boolean migrated = RegisterFiles.isText(path);
      if (migrated) {
        RegisterFiles.migrate(path, manifest, tell);
      }
      try (RegisterTables tables = connect()) {
        if (tables.isUnkeyed()) {
          RegisterFiles.migrate(path, tables, tell);
          migrated = true;
        }
      }
      try (RegisterTables tables = connect()) {
        if (keepsJournal() && !tables.hasTransactions()) {
          EarlierBackup.upgrade(
              path, new RegisterTurn(lock, tables, replay(tables), tables.spares()));
          migrated = true;
        } else if (keepsJournal() && !tables.hasNames()) {
          tables.database.transaction(tables::addNames);
        }
      }
      if (migrated) {
        tell.accept(
            path
                + " now has a newer format, which the release that made it cannot read."
                + (keepsJournal() ? "" : " Release 0.6.0 can."));
      }
    } finally {
      handles.writeLock().unlock();
    }
  }

  /** False for an election of version 1 or 2, whose register is only read. */
  public boolean keepsJournal() {
    return manifest.definition().makesBallots();
  }

  /** A connection of its own, for a reader. */
  public RegisterTables connect() throws IOException {
    RegisterTables tables = RegisterTables.open(path, key);
    try {
      RegisterFormat.requireElection(path, tables.head, manifest);
    } catch (IllegalArgumentException e) {
      tables.close();
      throw e;
    }
    key = tables.key;
    return tables;
  }

  /** It takes no turn, so it waits for no authority. */
  public MemberKey registrarsKey() throws IOException {
    handles.readLock().lock();
    try (RegisterTables tables = connect()) {
      return MemberKey.derive(manifest, List.of(RegisterFormat.key(tables.head, manifest)))
          .getFirst();
    } finally {
      handles.readLock().unlock();
    }
  }

  public int generation() {
    return generation.get();
  }

  public static ChangeJournal replay(RegisterTables tables) throws IOException {
    ChangeJournal journal = new ChangeJournal();
    tables.readJournal(
        (_, line) -> {
          if (!journal.apply(line.getFirst(), line.subList(1, line.size()), _ -> {})) {
            throw tables.damaged();
          }
        });
    return journal;
  }

  /** Call it at the end of a turn, if the file has all that its memory has. */
  void keep(RegisterTurn turn) throws IOException {
    kept = new Kept(fileState(turn.tables), turn.journal, turn.unsent);
  }

  private List<Object> fileState(RegisterTables tables) throws IOException {
    return List.of(touched(), tables.journalLength());
  }

  public Map<String, Object> touched() throws IOException {
    return touched(path);
  }

  static Map<String, Object> touched(Path file) throws IOException {
    return Files.readAttributes(file, "unix:ino,ctime");
  }

  /** Whether the last turn reached too few authorities, so that changes are refused. */
  public boolean lacksAuthorities() {
    return !behind.isEmpty();
  }

  public Path path() {
    return path;
  }

  /** Gives slow authorities a moment to take the last changes. */
  @Override
  public void close() {
    if (stored.hasClaimed()) {
      try {
        RegisterTurn turn = take(LEAST_FOR_AUTHORITIES);
        try (var _ = new RegisterAccess(this, null, turn)) {
          stored.finish(turn);
        }
      } catch (IOException e) {
        // A threshold has every change already, and the next claim fills the rest.
        LoggerFactory.getLogger(RegisterTurns.class).debug("slow authorities were left behind", e);
      }
    }
  }
}
