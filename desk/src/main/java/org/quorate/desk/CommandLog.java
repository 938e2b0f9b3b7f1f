package org.quorate.desk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.function.IOSupplier;
import org.quorate.desk.StaffStore.Act;
import org.quorate.desk.StaffStore.Ending;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.changes.Amender;

/**
 * Puts a command's change to the roll into the help desk's log, if there is one. Its ending is not
 * known until it is told. A log that cannot be written holds no change up.
 */
public final class CommandLog implements AutoCloseable {
  private interface Writing {
    void to(StaffStore book) throws IOException;
  }

  private final RegisterSession desk;

  private long line;
  private Ending ending = Ending.UNKNOWN;
  private List<MemberRow> members = List.of();

  private CommandLog(RegisterSession desk, Act act, String id) {
    this.desk = desk;
    write(book -> line = book.begin(StaffStore.COMMAND, act, id, StaffStore.Allowance.UNLIMITED));
  }

  /** {@code id} is empty for a list. */
  public static CommandLog amending(RegisterSession desk, Amender.Action action, String id) {
    Act act =
        switch (action) {
          case REPLACE -> Act.NEW_CODE;
          case ADD -> Act.ADD_MEMBER;
          case REVOKE -> Act.REVOKED;
        };
    return new CommandLog(desk, act, id);
  }

  public static CommandLog correcting(RegisterSession desk, String id) {
    return new CommandLog(desk, Act.CORRECT_DETAILS, id);
  }

  public void done(List<MemberRow> changed) {
    ending = Ending.DONE;
    members = changed;
  }

  /** A request that waits for the second registrar stays begun. */
  public void ended(Amender.Report report) {
    if (!report.done().isEmpty()) {
      done(report.done());
    } else if (!report.requested().isEmpty()) {
      ending = Ending.BEGUN;
    } else {
      ending = Ending.FAILED;
    }
  }

  /** Runs the command's change, and takes the ending from its failure if it has one. */
  public <T> T around(IOSupplier<T> change) throws IOException {
    try {
      return change.get();
    } catch (IOException | RuntimeException e) {
      ending = Ending.after(e);
      throw e;
    }
  }

  private void write(Writing writing) {
    try {
      Path secret = desk.turns().path();
      if (desk.turns().keepsJournal()
          && Files.exists(secret)
          && Files.exists(StaffStore.beside(secret.toRealPath()))) {
        try (StaffStore book = new StaffStore(secret.toRealPath(), desk.clock())) {
          writing.to(book);
        }
      }
    } catch (IOException | IllegalArgumentException | IllegalStateException e) {
      desk.warn().accept("the help desk's log lacks this change: " + e.getMessage());
    }
  }

  @Override
  public void close() {
    if (line > 0) {
      write(
          book -> {
            book.endForEach(line, ending, members.stream().map(MemberRow::id).toList());
            if (!desk.turns().lacksAuthorities()) {
              BookJournal journal = new BookJournal(book.secret, desk.clock(), desk.warn());
              journal.use(desk);
              journal.level();
            }
          });
    }
  }
}
