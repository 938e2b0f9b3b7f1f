package org.quorate.desk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.base.PendingFile;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.migration.EarlierBackup;
import org.quorate.registrar.store.DeskLines;
import org.quorate.registrar.store.RegisterFiles;

/**
 * Keeps a {@link StaffStore} level with the register's journal at the authorities, and knows whose
 * sign-ins a running desk may trust. Thread-safe.
 */
public final class BookJournal {
  private final Path secret;
  private final InstantSource clock;
  private final Consumer<String> tell;
  private final Instant started;

  /** Null until the codes are out. */
  private volatile @Nullable RegisterSession desk;

  /** False until the book has been compared, since it may be a snapshot's. */
  private volatile boolean isCurrent;

  private String lastTrouble = "";

  /** {@code secret} is as for the book. */
  public BookJournal(Path secret, InstantSource clock, Consumer<String> tell) throws IOException {
    this.secret = secret;
    this.clock = clock;
    this.tell = tell;
    started = clock.instant();
    isCurrent = !hasRegister(secret);
  }

  /** Before the codes are issued there is no journal, and the book is the only copy. */
  public static boolean hasRegister(Path secret) throws IOException {
    return Files.exists(secret) && RegisterFiles.isRegister(secret);
  }

  /** The election's folder that the book was last used with, if it is still there. */
  public Optional<Path> election() throws IOException {
    try (StaffStore book = new StaffStore(secret, clock)) {
      return book.lines().election().filter(Files::isDirectory);
    }
  }

  public void use(RegisterSession register) {
    if (register.turns().keepsJournal()) {
      desk = register;
    } else {
      isCurrent = true;
    }
  }

  /** Gives each what only the other has, or says once why it cannot. */
  public synchronized void level() {
    String trouble = tryToLevel();
    if (!trouble.isEmpty() && !trouble.equals(lastTrouble)) {
      tell.accept("the help desk's latest staff and log are on this machine alone: " + trouble);
    }
    lastTrouble = trouble;
  }

  /** As {@link #level}, but it returns why it failed, or nothing. */
  public synchronized String tryToLevel() {
    RegisterSession register = desk;
    if (register == null) {
      return "";
    }
    try (StaffStore book = new StaffStore(secret, clock)) {
      BookLines lines = book.lines();
      lines.noteElection(register.election());
      takeEarlierBackup(register, lines);
      new DeskLines(register).exchange(lines);
      isCurrent = true;
      return "";
    } catch (IOException | IllegalArgumentException | IllegalStateException e) {
      return String.valueOf(e.getMessage());
    }
  }

  /** What to say of a removal that {@link #tryToLevel} could not store. */
  public static String unstoredRemoval(String trouble) {
    return "the sign-in is removed on this machine alone, so a snapshot or another desk would bring it back. A running desk stores the removal once it can, and so does `quorate desk staff`: "
        + trouble;
  }

  private void takeEarlierBackup(RegisterSession register, BookLines lines) throws IOException {
    register.turns().migrate();
    Path earlier = EarlierBackup.deskFileFor(secret);
    if (Files.exists(earlier)) {
      try (StaffStore copy = new StaffStore(secret, earlier, clock)) {
        lines.takeFrom(copy.lines());
      }
      PendingFile.delete(earlier);
    }
  }

  /** After the close the authorities may be switched off, and the desk must open without them. */
  void noteTheClose(String election) throws IOException {
    try (StaffStore book = new StaffStore(secret, clock)) {
      book.lines().noteTheClose(election);
    }
  }

  /** Whether the journal cannot have a removal of this name that the book lacks. */
  boolean vouchesFor(String name) throws IOException {
    if (!isCurrent) {
      level();
    }
    RegisterSession register = desk;
    if (isCurrent || register == null) {
      return isCurrent;
    }
    try (StaffStore book = new StaffStore(secret, clock)) {
      Staff staff = book.find(name).orElse(null);
      return book.lines().hasSeenTheClose(register.board().manifest().idHex())
          || book.lines().wasSetSince(Staff.plain(name), started)
          // She may need the desk to get the nodes started, and is trusted as the registrar is.
          || (staff != null
              && staff.role() == Staff.Role.ORGANISER
              && new DeskLines(register).hasNoJournalYet());
    }
  }
}
