package org.quorate.registrar.migration;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.quorate.base.PendingFile;
import org.quorate.base.Require;
import org.quorate.memberlist.Csv;
import org.quorate.memberlist.FilledSheet;
import org.quorate.protocol.definition.Manifest;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.changes.Amender;
import org.quorate.registrar.store.ChangeJournal;
import org.quorate.registrar.store.Register;
import org.quorate.registrar.store.Register.Change;

/**
 * Tells the paper officer which new codes cancelled letters, where the log cannot: in version 1 of
 * paper voting. It lists the other new codes too, so a list that is too old shows by what it lacks.
 */
public final class CancelledLetters {
  public static final CancelledLetters NOT_GIVEN = new CancelledLetters(Map.of());

  private static final List<String> HEADINGS =
      List.of("election", "old_index", "new_index", "letters");
  private static final String KEPT = "kept";
  private static final String CANCELLED = "cancelled";

  /** By the old and the new roll index. */
  private final Map<List<Integer>, Boolean> cancels;

  private CancelledLetters(Map<List<Integer>, Boolean> cancels) {
    this.cancels = cancels;
  }

  /** It needs no board, so it also has the changes whose fate the register has not learned. */
  public static void write(RegisterSession desk, Path file) throws IOException {
    Manifest manifest = desk.board().manifest();
    requireNeeded(manifest);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Csv csv = new Csv(bytes, Csv.Reader.SPREADSHEET, HEADINGS.toArray(String[]::new));
    try (Register register = desk.open()) {
      ChangeJournal journal = register.journal();
      for (Change change :
          Stream.concat(journal.logged().stream(), journal.pending().values().stream()).toList()) {
        int spare = change.activate();
        if (Amender.Action.of(change) == Amender.Action.REPLACE
            && !journal.wasActivatedElsewhere(spare)) {
          csv.row(
              manifest.idHex(),
              change.holder().index(),
              spare,
              journal.hasCancelled(spare) ? CANCELLED : KEPT);
        }
      }
    }
    csv.flush();
    PendingFile.create(file, bytes.toByteArray());
  }

  public static CancelledLetters read(Manifest manifest, Path file) throws IOException {
    requireNeeded(manifest);
    Map<List<Integer>, Boolean> cancels = new HashMap<>();
    try {
      for (FilledSheet.Row row : FilledSheet.read(file, HEADINGS)) {
        List<String> cells = row.cells();
        Require.that(
            cells.getFirst().equalsIgnoreCase(manifest.idHex()),
            "line " + row.line() + " lacks this election's id.");
        Require.that(
            String.join(",", cells.subList(1, 4))
                .matches("(?i)(\\d{1,9},){2}(" + KEPT + "|" + CANCELLED + ")"),
            "line %d must have two roll indexes, and %s or %s."
                .formatted(row.line(), KEPT, CANCELLED));
        cancels.merge(
            cells.subList(1, 3).stream().map(Integer::valueOf).toList(),
            cells.getLast().equalsIgnoreCase(CANCELLED),
            Boolean::logicalOr);
      }
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
    return new CancelledLetters(cancels);
  }

  private static void requireNeeded(Manifest manifest) {
    Require.that(
        manifest.definition().paperVersion() == 1,
        "this election needs no list of cancelled letters.");
  }

  /** Whether this replacement cancelled her letters. It throws if the list does not say. */
  public boolean cancels(int revoked, int activated) {
    Boolean known = cancels.get(List.of(revoked, activated));
    if (known == null) {
      throw new IllegalArgumentException(
          "an envelope came from a member who got a new code, which may have cancelled her letter. Have the registrar run `quorate roll cancelled` now, and give that file with --cancelled. If it has no row from the index %d to %d, she adds one from the desk's log."
              .formatted(revoked, activated));
    }
    return known;
  }
}
