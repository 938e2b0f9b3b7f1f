package org.quorate.election;

import static org.quorate.election.ElectionFolder.columnName;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.quorate.base.PendingFile;
import org.quorate.group.Group;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.roll.Roll;
import org.quorate.protocol.standby.StandbyTable;

/**
 * The steps that turn a definition into a signed manifest, with no dealer. Each party runs its own
 * step on its own copy of the folder, and passes on the public files that the step adds:
 *
 * <ol>
 *   <li>{@link #define}, by the organiser
 *   <li>{@link #publishRoll}, by the registrar
 *   <li>{@link #publishPart}, by each authority
 *   <li>{@link #sign}, by each authority, and {@link #check} by each replica
 *   <li>{@link #assemble}, by anyone
 * </ol>
 *
 * <p>Only fixtures still set up elections of versions 1 and 2, whose authorities publish tables.
 * Every command first calls {@link #requireCurrentVersion}.
 *
 * <p>A step trusts no file that it has not checked, and is safe to run again after a crash. An
 * instance is for one thread, and remembers what it has checked.
 */
public final class SetUp {
  private static final String DEFINITION = "definition";
  private static final String TABLE_SIGNATURE = "table-signature";
  private static final String MANIFEST_SIGNATURE = "manifest-signature";

  /** Below this many members, a step ends sooner than the vector back end would warm up. */
  private static final int WARM_UP_MEMBERS = 10_000;

  private final Path dir;
  private final Definition definition;
  private final Progress progress;

  /** The roll, once its keys have been checked, then any tables that have been hashed. */
  private final @Nullable Column[] columns;

  private SetUp(Path dir, Definition definition, Progress progress) {
    this.dir = dir;
    this.definition = definition;
    this.progress = progress;
    this.columns = new Column[definition.tables() + 1];
  }

  /** Starts a folder with this definition. It refuses a folder that holds an election. */
  public static SetUp define(Path dir, Definition definition, Progress progress)
      throws IOException {
    if (isDefined(dir)) {
      throw new IllegalArgumentException(
          dir + " holds an election already. A changed definition needs a new folder.");
    }
    PendingFile.replace(dir.resolve(DEFINITION), definition.encode());
    return new SetUp(dir, definition, progress);
  }

  public static boolean isDefined(Path dir) {
    return Files.exists(dir.resolve(DEFINITION))
        || Files.exists(dir.resolve(ElectionFolder.MANIFEST));
  }

  public static SetUp open(Path dir, Progress progress) throws IOException {
    return new SetUp(dir, readDefinition(dir), progress);
  }

  /** The manifest's definition once there is a manifest, and the proposed one until then. */
  public static Definition readDefinition(Path dir) throws IOException {
    if (Files.exists(dir.resolve(ElectionFolder.MANIFEST))) {
      return ElectionFolder.readManifest(dir).definition();
    }
    return ElectionFolder.readSmall(
        dir.resolve(DEFINITION),
        "Name the folder that `quorate election define` made.",
        Definition::decode);
  }

  public Definition definition() {
    return definition;
  }

  /** An old version or a low threshold lets a signed election finish. Nobody may begin another. */
  public SetUp requireCurrentVersion() {
    if (definition.version() < Definition.VERSION && !isFinished()) {
      throw new IllegalArgumentException(
          ("this definition is of version %d, which protects ballots less well than version %d."
                  + " An older release of Quorate made it. Nothing was signed. Ask the organiser to define the election again with this"
                  + " release, in a new folder. The key files can be kept.")
              .formatted(definition.version(), Definition.VERSION));
    }
    if (!isFinished()) {
      NewThreshold.require(definition);
    }
    return this;
  }

  /** Writes the roll of the credentials that follow from this seed. */
  public void publishRoll(CredentialSeed seed) throws IOException {
    publishRoll((from, to) -> Roll.keys(definition, seed.credentials(from, to)));
  }

  /** Entries that the same party has computed on its other machines, where it has several. */
  public interface Computed {
    /** Those of the members from {@code from} up to {@code to}. Column 0 is the roll. */
    byte[] entries(int column, int from, int to);
  }

  /** Writes a roll that has been computed elsewhere. */
  public void publishRoll(Computed computed) throws IOException {
    publishRoll((from, to) -> computed.entries(0, from, to));
  }

  void publishRoll(ColumnFile.Source keys) throws IOException {
    write(0, "Making the roll", keys);
  }

  /** Checks that every credential of this seed has its key at its place in the roll. */
  public void checkRollMatches(CredentialSeed seed) throws IOException {
    ColumnFile roll = map(0);
    try (Progress.Task task = startCurveWork("Checking every code against the roll")) {
      Parallel.forEachChunk(
          roll.size(),
          ColumnFile.WORK_CHUNK,
          (from, to) -> {
            byte[] keys = Roll.keys(definition, seed.credentials(from, to));
            if (!Arrays.equals(keys, roll.entries(from, to))) {
              throw new IllegalArgumentException(
                  roll.path() + " is not the roll that this secret made. Send out no codes.");
            }
            task.advance(to - from);
          });
    }
  }

  /** The files in which an authority publishes its part of the manifest. */
  public static List<String> partFiles(Definition definition, int authority) {
    return definition.tables() == 0
        ? List.of(EscrowKeyFile.name(authority))
        : List.of(columnName(authority), "signatures/table-" + authority);
  }

  /**
   * Checks the roll, and writes and signs this authority's part of the manifest: its escrow key, or
   * up to version 2 its table. Returns the files to send.
   */
  public List<Path> publishPart(AuthorityKeyring keys) throws IOException {
    int authority = keys.numberIn(definition);
    if (definition.tables() == 0) {
      requireUnfinished();
      return List.of(
          EscrowKeyFile.write(dir, definition, roll().root(), authority, keys.secrets()));
    }
    ColumnFile roll = roll().file();
    return publishTable(
        keys,
        (j, from, to) ->
            StandbyTable.entries(definition, j, keys.secrets(), from, roll.entries(from, to)));
  }

  /** The same for a table that this authority has computed elsewhere, and so does not check. */
  public List<Path> publishTable(AuthorityKeyring keys, Computed computed) throws IOException {
    int j = keys.numberIn(definition);
    write(j, "Making table " + j, (from, to) -> computed.entries(j, from, to));
    byte[] signature =
        StandbyTable.sign(definition, j, keys.secrets(), roll().root(), column(j).root());
    writeSignature(TABLE_SIGNATURE, tableSignature(j), signature);
    return List.of(dir.resolve(columnName(j)), tableSignature(j));
  }

  /** Checks the whole roll and every authority's part, and returns the manifest that they give. */
  public Manifest.Draft check() throws IOException {
    requireFromAll(
        j -> partFiles(definition, j).stream().map(dir::resolve).toList(),
        definition.tables() == 0 ? "escrow-key" : "table");
    byte[] rollRoot = roll().root();
    List<byte[]> parts = new ArrayList<>();
    for (int j = 1; j <= definition.authorities().size(); j++) {
      parts.add(
          definition.tables() == 0
              ? EscrowKeyFile.read(dir, definition, rollRoot, j)
              : signedTableRoot(j, rollRoot));
    }
    return new Manifest.Draft(definition, rollRoot, parts);
  }

  private byte[] signedTableRoot(int j, byte[] rollRoot) throws IOException {
    byte[] root = column(j).root();
    byte[] signature = readSignature(TABLE_SIGNATURE, tableSignature(j));
    try {
      StandbyTable.verify(definition, j, rollRoot, root, signature);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "%s is not the table that %s signed for this definition and roll. Get both files again."
              .formatted(dir.resolve(columnName(j)), name(j)),
          e);
    }
    return root;
  }

  /** Runs {@link #check}, and signs the manifest as this authority. Returns the file to send. */
  public Path sign(AuthorityKeyring keys) throws IOException {
    int j = keys.numberIn(definition);
    requireUnfinished();
    writeSignature(MANIFEST_SIGNATURE, manifestSignature(j), check().sign(j, keys.secrets()));
    return manifestSignature(j);
  }

  /** Joins all authorities' signatures into the manifest. Run again, it changes nothing. */
  public Manifest assemble() throws IOException {
    if (isFinished()) {
      return ElectionFolder.openAndCheck(dir, progress).manifest();
    }
    requireFromAll(j -> List.of(manifestSignature(j)), "sign");
    Manifest.Draft draft = check();
    List<byte[]> signatures = new ArrayList<>();
    for (int j = 1; j <= definition.authorities().size(); j++) {
      signatures.add(readSignature(MANIFEST_SIGNATURE, manifestSignature(j)));
      try {
        draft.verify(j, signatures.getLast());
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "%s is not the signature of %s on these files. Have it sign a new copy of this folder."
                .formatted(manifestSignature(j), name(j)),
            e);
      }
    }
    Manifest manifest = draft.seal(signatures);
    for (int j = 0; j < columns.length; j++) {
      ColumnCache.save(ElectionFolder.cache(dir, j), column(j));
    }
    // The manifest goes last: it marks the folder as finished.
    PendingFile.replace(dir.resolve(ElectionFolder.POLICY), ElectionFolder.policyBytes(manifest));
    PendingFile.replace(dir.resolve(ElectionFolder.MANIFEST), manifest.encode());
    return manifest;
  }

  public boolean hasRoll() {
    return Files.exists(dir.resolve(ElectionFolder.ROLL));
  }

  public boolean isFinished() {
    return Files.exists(dir.resolve(ElectionFolder.MANIFEST));
  }

  private void write(int j, String what, ColumnFile.Source source) throws IOException {
    requireUnfinished();
    columns[j] = null;
    ColumnFile.Kind kind = ColumnFile.Kind.of(j);
    try (Progress.Task task = startCurveWork(what)) {
      ColumnFile.write(dir.resolve(columnName(j)), kind, definition.rollSize(), source, task);
    }
  }

  private Column roll() throws IOException {
    return column(0);
  }

  private Column column(int j) throws IOException {
    Column column = columns[j];
    if (column == null) {
      ColumnFile file = map(j);
      if (j == 0) {
        checkRollKeys(file);
      }
      try (Progress.Task task = progress.start("Hashing " + columnName(j), file.size())) {
        column = Column.hash(file, task);
      }
      columns[j] = column;
    }
    return column;
  }

  private void checkRollKeys(ColumnFile roll) throws IOException {
    try (Progress.Task task = startCurveWork("Checking the roll's keys")) {
      RollCheck.check(roll, task);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "%s is not a valid roll: %s. Ask the registrar for a new one."
              .formatted(roll.path(), e.getMessage()),
          e);
    }
  }

  private ColumnFile map(int j) throws IOException {
    if (j == 0 && !hasRoll()) {
      throw new IllegalArgumentException(
          dir + " has no roll yet. The registrar makes it with `quorate roll publish`.");
    }
    return ElectionFolder.mapColumn(dir, definition, j);
  }

  private Progress.Task startCurveWork(String what) {
    if (definition.rollSize() >= WARM_UP_MEMBERS) {
      Group.warmUp();
    }
    return progress.start(what, definition.rollSize());
  }

  private void requireUnfinished() {
    if (isFinished()) {
      throw new IllegalStateException(
          "the manifest in " + dir + " is signed, so its files can no longer change.");
    }
  }

  private void requireFromAll(IntFunction<List<Path>> files, String command) {
    List<String> missing = new ArrayList<>();
    for (int j = 1; j <= definition.authorities().size(); j++) {
      for (Path file : files.apply(j)) {
        if (!Files.exists(file)) {
          missing.add("  " + file + ", from " + name(j));
        }
      }
    }
    if (!missing.isEmpty()) {
      throw new IllegalArgumentException(
          "these files are missing. Each authority makes its own with `quorate election %s`.%n%s"
              .formatted(command, String.join("\n", missing)));
    }
  }

  private String name(int j) {
    return "authority " + j + " (" + definition.authority(j).name() + ")";
  }

  private Path tableSignature(int j) {
    return dir.resolve(partFiles(definition, j).getLast());
  }

  private Path manifestSignature(int j) {
    return dir.resolve(signatureName(j));
  }

  /** Where an authority's signature on the manifest is, within the folder. */
  public static String signatureName(int authority) {
    return "signatures/manifest-" + authority;
  }

  private static void writeSignature(String kind, Path file, byte[] signature) throws IOException {
    PendingFile.replace(file, new HexFields(kind).put("signature", signature).encode());
  }

  private static byte[] readSignature(String kind, Path file) throws IOException {
    return HexFields.read(file, fields -> fields.expect(kind).get("signature"));
  }
}
