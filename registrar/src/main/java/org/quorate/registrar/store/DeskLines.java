package org.quorate.registrar.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import org.quorate.registrar.RegisterSession;
import org.quorate.tlog.Sha256;

/**
 * The help desk's lines in a register's journal, by which every copy gets its staff and its log.
 */
public record DeskLines(RegisterSession desk) {
  /** The authorities hold at least twice this. The rest is kept for the roll and the staff. */
  private static final long ROOM_FOR_THE_LOG = 32L << 20;

  /**
   * How far a desk has read.
   *
   * @param mark tells this journal, up to that line, from any other
   */
  public record Place(long line, String mark) {}

  /** What keeps the lines. Each is a list of fields, with no tab or line break in any. */
  public interface Keeper {
    Place place() throws IOException;

    /** The journal is not the one that it has read, so none of its lines counts as stored. */
    void startAgain() throws IOException;

    /** Takes the next stored lines, which include its own. */
    void take(List<List<String>> lines, Place upTo) throws IOException;

    /** The lines that the journal lacks. */
    List<List<String>> unstored(boolean withLog) throws IOException;
  }

  /** Gives each what only the other has. */
  public void exchange(Keeper keeper) throws IOException {
    var _ =
        desk.using(
            register -> {
              register.file.requireCurrent();
              read(register, keeper);
              List<List<String>> lines =
                  keeper.unstored(register.file.totals().size() < ROOM_FOR_THE_LOG);
              if (!lines.isEmpty()) {
                register.file.atOnce(
                    () -> {
                      for (List<String> line : lines) {
                        register.file.append(ChangeJournal.DESK, line);
                      }
                    });
                read(register, keeper);
              }
              return true;
            });
  }

  /** Whether this file has never been in touch with the authorities. It does not ask them. */
  public boolean hasNoJournalYet() throws IOException {
    try (RegisterTables tables = desk.turns().connect()) {
      return new TransactionRows(tables).totals().transactions() == 0;
    }
  }

  private static void read(Register register, Keeper keeper) throws IOException {
    Place from = keeper.place();
    if (!from.equals(placeAt(register, from.line))) {
      keeper.startAgain();
      from = placeAt(register, 0);
    }
    Place end = placeAt(register, register.file.tables().journalLength());
    if (!end.equals(keeper.place())) {
      keeper.take(
          register.file.tables().lines(from.line, end.line).stream()
              .filter(line -> line.getFirst().equals(ChangeJournal.DESK))
              .map(line -> line.subList(1, line.size()))
              .toList(),
          end);
    }
  }

  private static Place placeAt(Register register, long line) throws IOException {
    RegisterTables tables = register.file.tables();
    // The head has a secret, so the mark shows nothing of the line.
    String text = tables.head + "\n" + tables.lines(line - 1, line);
    return new Place(line, HexFormat.of().formatHex(Sha256.of(text.getBytes(UTF_8))));
  }
}
