package org.quorate.registrar.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.base.LockFile;
import org.quorate.boardclient.journal.JournalWriter;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.protocol.entries.Amendment;

/** One command's hold on a {@link Register}'s file: its locks, and its writes to the journal. */
public final class RegisterAccess implements AutoCloseable {
  public interface Call<T> {
    T get() throws IOException;
  }

  private final RegisterTurns turns;
  private final @Nullable LockFile amending;
  private RegisterTurn turn;

  /** False while others may use the file. */
  private boolean isHeld = true;

  /** How many of another copy's changes the file had taken when the caller last read it. */
  private long fetched;

  /** Why the file could not be brought up to date, if it could not. */
  private @Nullable IOException behind;

  private boolean hasSeenBoard;

  /** The amendments whose entries the open transaction has stored in order to post them. */
  private final List<Amendment> aboutToPost = new ArrayList<>();

  RegisterAccess(RegisterTurns turns, @Nullable LockFile amending, RegisterTurn turn) {
    this.turns = turns;
    this.amending = amending;
    this.turn = turn;
  }

  /** Fetches what the file lacks. If too few authorities answer, this turn {@link #onlyReads}. */
  void catchUp() throws IOException {
    if (!turns.keepsJournal()) {
      return;
    }
    try {
      // A claim would begin a journal if there is none, which must wait for a look at the board.
      if (!wantsClaim()) {
        turns.stored.refresh(turn);
      }
      if (wantsClaim()) {
        turns.stored.claim(turn);
      }
    } catch (JournalWriter.Superseded byAnother) {
      throw new StoredJournal.Overtaken();
    } catch (JournalWriter.Unavailable | JournalWriter.JournalLost e) {
      behind = e;
    }
    fetched = totals().fetched();
  }

  private boolean wantsClaim() throws IOException {
    return (isAmending() && totals().transactions() > 0) || hasUnstoredLines();
  }

  /**
   * If the board shows amendments, a journal must exist already, and a new one would shut out the
   * copy of the file that still has it.
   */
  public void sawBoard(CredentialStates states) throws IOException {
    hasSeenBoard = true;
    if (!onlyReads()
        && isBeforeJournal()
        && !(states.activated().isEmpty() && states.revoked().isEmpty())) {
      behind =
          new IOException(
              "the board has changes to the roll, but neither this file nor the authorities have their journal. Run `quorate roll repost` with the newest copy of the file, or with this one if no other is left.");
    }
  }

  /**
   * The same as {@link #catchUp}, and gives the journal back to any authorities that have lost it.
   */
  void refill(Set<Integer> without) throws IOException {
    turns.stored.refill(turn, without);
    fetched = totals().fetched();
  }

  /** Whether an earlier release left lines that the authorities have yet to store. */
  boolean hasUnstoredLines() throws IOException {
    return totals().lines() < tables().journalLength();
  }

  TransactionRows.Totals totals() throws IOException {
    return new TransactionRows(tables()).totals();
  }

  /**
   * Lets others use the file during a wait. They may correct members, and record what became of
   * pending changes, so anything that was read before must be read again. If the wait fails, this
   * can only be closed.
   */
  public <T> T aside(Call<T> wait) throws IOException {
    letGo();
    T answer = wait.get();
    resume();
    if (isAmending()) {
      requireNotOvertaken();
    }
    fetched = totals().fetched();
    return answer;
  }

  /** Gives up the file until a later step takes it again. */
  public void letGo() throws IOException {
    if (!isHeld) {
      return;
    }
    isHeld = false;
    try (var _ = turn.lock;
        var _ = turn.tables) {
      RegisterFiles.eraseRollbackFile(turns.path);
      if (!turn.hasFailed()) {
        turns.keep(turn);
      }
    }
  }

  private void resume() throws IOException {
    if (!isHeld) {
      turn = turns.take();
      isHeld = true;
    }
  }

  /** Whether no other user of this file can begin, post or hand out a change of code. */
  public boolean isAmending() {
    return amending != null;
  }

  public RegisterTables tables() {
    return turn.tables;
  }

  ChangeJournal journal() {
    return turn.journal;
  }

  /** The spares whose secrets the file still has. */
  BitSet unsent() {
    return turn.unsent;
  }

  /**
   * Whether this turn can write no line, since the authorities are out of reach or keep no journal.
   * The file may lack changes, and what the board shows is left for a later turn to record.
   */
  public boolean onlyReads() {
    return behind != null || !turns.keepsJournal();
  }

  public Optional<String> whyBehind() {
    return Optional.ofNullable(behind).map(Exception::getMessage);
  }

  /** Fails if this turn {@link #onlyReads}. */
  public void requireCurrent() throws IOException {
    turns.requireJournal();
    if (behind != null) {
      throw new IOException(behind.getMessage(), behind);
    }
  }

  /** Call it in {@link #atOnce}. */
  void append(String kind, List<String> fields) throws IOException {
    turn.apply(kind, fields);
  }

  /** Call it in {@link #atOnce}, with the entries that are posted next, in that order. */
  void willPost(List<Amendment> amendments) {
    aboutToPost.addAll(amendments);
  }

  /**
   * Makes these changes together, and returns once the authorities have stored them.
   *
   * @throws StoredJournal.Overtaken if they were planned without another copy's latest changes
   */
  public void atOnce(Database.Work changes) throws IOException {
    if (turn.isWriting()) {
      changes.run();
      return;
    }
    if (turn.hasFailed()) {
      throw new IOException("an earlier write to " + turns.path + " failed.");
    }
    if (!hasSeenBoard && !onlyReads() && isBeforeJournal()) {
      Optional<CredentialStates> states = turns.statesIfBoardRuns();
      if (states.isPresent()) {
        sawBoard(states.get());
      }
    }
    requireCurrent();
    turns.stored.claimUnlessWriter(turn);
    requireNotOvertaken();
    aboutToPost.clear();
    turn.transaction(
        () -> {
          changes.run();
          turns.stored.store(turn, aboutToPost);
        });
  }

  /** Finishes the migration of a register that has no journal at the authorities. */
  public void locally(Database.Work changes) throws IOException {
    turn.transaction(changes);
  }

  private boolean isBeforeJournal() throws IOException {
    return totals().transactions() == 0;
  }

  private void requireNotOvertaken() throws IOException {
    if (totals().fetched() != fetched) {
      throw new StoredJournal.Overtaken();
    }
  }

  /** Makes a write that stays right whatever others have written, also after {@link #letGo}. */
  public void regardless(Database.Work write) throws IOException {
    var _ =
        RegisterTurns.untilNotOvertaken(
            () -> {
              if (turn.hasFailed()) {
                letGo();
              }
              resume();
              requireCurrent();
              turns.stored.claimUnlessWriter(turn);
              fetched = totals().fetched();
              write.run();
              return true;
            });
  }

  @Override
  public void close() throws IOException {
    try (amending) {
      letGo();
    } finally {
      turns.tell.release();
    }
  }
}
