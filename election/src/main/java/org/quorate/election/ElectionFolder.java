package org.quorate.election;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.quorate.base.Content;
import org.quorate.base.PendingFile;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Scheme;
import org.quorate.protocol.encoding.Entry;
import org.quorate.protocol.roll.PublicFiles;
import org.quorate.protocol.roll.RollProof;

/**
 * The public files of an election whose manifest is signed. Every roll key and table entry that it
 * returns has been checked against the manifest's roots. Thread-safe, with nothing to close.
 */
public final class ElectionFolder implements PublicFiles {
  public static final String MANIFEST = "manifest";
  static final String POLICY = "policy";
  static final String ROLL = "roll";
  private static final String CACHE = ".index";

  private final Path dir;
  private final Manifest manifest;

  /** The roll, then any tables of authorities 1 to n. */
  private final List<Column> columns;

  private ElectionFolder(Path dir, Manifest manifest, List<Column> columns) {
    this.dir = dir;
    this.manifest = manifest;
    this.columns = List.copyOf(columns);
  }

  private enum Check {
    EVERY_BYTE,
    UNLESS_CACHED,
    ALLOW_DAMAGE
  }

  /** The first time on a machine it hashes every byte; later it uses a cache. */
  public static ElectionFolder open(Path dir) throws IOException {
    return open(dir, Check.UNLESS_CACHED, Progress.NONE);
  }

  /**
   * For nodes. As {@link #open}, but a file that was once whole here may have {@link
   * Column#damage}.
   */
  public static ElectionFolder openToRepair(Path dir) throws IOException {
    return open(dir, Check.ALLOW_DAMAGE, Progress.NONE);
  }

  /** For audits. It hashes every byte now, and neither reads nor writes a cache. */
  public static ElectionFolder openAndCheck(Path dir, Progress progress) throws IOException {
    return open(dir, Check.EVERY_BYTE, progress);
  }

  /** Refuses a place for secrets inside an election's folder, which is copied to other parties. */
  public static void requireOutside(Path dir, Path secret) throws IOException {
    Path folder = realPath(dir.toAbsolutePath());
    boolean inside = realPath(secret.toAbsolutePath()).startsWith(folder);
    // A link that leads out of the folder is no way out, since a copy may follow it.
    for (Path way = secret.toAbsolutePath().normalize(); way != null; way = way.getParent()) {
      inside |= realPath(way).startsWith(folder);
    }
    if (inside) {
      throw new IllegalArgumentException(
          secret + " is secret, and the election's folder is public. Keep it outside " + dir + ".");
    }
  }

  /** Where an absolute path leads, or would lead once it is made. */
  private static Path realPath(Path path) throws IOException {
    Path parent = path.getParent();
    if (parent == null || Files.exists(path)) {
      return path.toRealPath();
    }
    return realPath(parent).resolve(path.getFileName()).normalize();
  }

  /** Reads the manifest alone, and checks its signatures. */
  public static Manifest readManifest(Path dir) throws IOException {
    return readSmall(
        dir.resolve(MANIFEST),
        "Name the election's folder, as `quorate election assemble` finished it.",
        Manifest::decode);
  }

  private static ElectionFolder open(Path dir, Check check, Progress progress) throws IOException {
    Manifest manifest = readManifest(dir);
    byte[] policy = readSmall(dir.resolve(POLICY), "Copy the whole folder.", bytes -> bytes);
    if (!Arrays.equals(policy, policyBytes(manifest))) {
      throw mismatch(dir.resolve(POLICY));
    }
    Definition definition = manifest.definition();
    Column[] columns = new Column[definition.tables() + 1];
    long total = (long) columns.length * definition.rollSize();
    try (Progress.Task task =
        progress.start(
            columns.length == 1 ? "Hashing the roll" : "Hashing the roll and tables", total)) {
      Parallel.forEachChunk(
          columns.length, 1, (j, _) -> columns[j] = openColumn(dir, manifest, j, check, task));
    }
    return new ElectionFolder(dir, manifest, List.of(columns));
  }

  private static Column openColumn(
      Path dir, Manifest manifest, int j, Check check, Progress.Task task) throws IOException {
    ColumnFile file = mapColumn(dir, manifest.definition(), j);
    byte[] root = root(manifest, j);
    boolean cached = check != Check.EVERY_BYTE;
    Optional<Column> known =
        cached ? ColumnCache.load(cache(dir, j), file, root) : Optional.empty();
    if (known.isPresent()) {
      return known.get();
    }
    Column column = Column.hash(file, task);
    if (!Arrays.equals(column.root(), root)) {
      Column damaged =
          ColumnCache.load(cache(dir, j), file, root, true)
              .filter(_ -> check == Check.ALLOW_DAMAGE)
              .orElseThrow(() -> mismatch(file.path()));
      damaged.checkAll();
      return damaged;
    }
    if (cached) {
      ColumnCache.save(cache(dir, j), column);
    }
    return column;
  }

  /** Checks a copy of column j, wherever it lies, against the manifest. */
  public static void checkColumn(Path file, Manifest manifest, int j) throws IOException {
    ColumnFile mapped =
        ColumnFile.map(file, ColumnFile.Kind.of(j), manifest.definition().rollSize());
    if (!Arrays.equals(Column.hash(mapped, _ -> {}).root(), root(manifest, j))) {
      throw mismatch(file);
    }
  }

  /** The length of the roll's file, and of each table's. */
  public static long columnBytes(Definition definition) {
    return ColumnFile.offset(definition.rollSize());
  }

  private static byte[] root(Manifest manifest, int j) {
    return j == 0 ? manifest.rollRoot() : manifest.tableRoot(j);
  }

  /** Checks that the roll's keys are valid and distinct, as each authority did before it signed. */
  public void checkRollKeys(Progress progress) throws IOException {
    try (Progress.Task task = progress.start("Checking the roll's keys", roll().size())) {
      RollCheck.check(roll().file(), task);
    }
  }

  public Manifest manifest() {
    return manifest;
  }

  public byte[] manifestBytes() {
    return manifest.encode();
  }

  public Definition definition() {
    return manifest.definition();
  }

  public Path dir() {
    return dir;
  }

  /** The roll, then up to version 2 the tables of authorities 1 to n. */
  public List<Column> columns() {
    return columns;
  }

  /**
   * Writes again from memory what has changed of the manifest, the policy and the headers, and a
   * roll or table that was deleted or replaced.
   */
  public void repairFromMemory() throws IOException {
    if (holdsAnotherElection()) {
      return;
    }
    repair(MANIFEST, manifestBytes());
    repair(POLICY, policyBytes(manifest));
    for (int j = 0; j < columns.size(); j++) {
      Column column = columns.get(j);
      if (column.file().isAstray()) {
        column.restoreName(ColumnFile.Kind.of(j));
      } else {
        column.file().repairHeader(ColumnFile.Kind.of(j));
      }
    }
  }

  private void repair(String name, byte[] right) throws IOException {
    Path file = dir.resolve(name);
    try {
      if (Arrays.equals(SmallFile.read(file, right.length), right)) {
        return;
      }
    } catch (IOException absentOrUnreadable) {
      // It is written again, like one that is wrong.
    }
    PendingFile.replace(file, right);
  }

  /** An operator may have put one there, and a signed manifest is not damage. */
  private boolean holdsAnotherElection() {
    try {
      return !readManifest(dir).idHex().equals(manifest.idHex());
    } catch (IOException | IllegalArgumentException damaged) {
      return false;
    }
  }

  public Column roll() {
    return columns.getFirst();
  }

  public Column table(int authority) {
    return columns.get(Objects.checkIndex(authority - 1, columns.size() - 1) + 1);
  }

  @Override
  public byte[] rollKey(int member) {
    return roll().entry(member);
  }

  @Override
  public byte[] standbyEntry(int authority, int member) {
    return table(authority).entry(member);
  }

  public RollProof rollProof(int member) {
    return new RollProof(member, rollKey(member), roll().path(member));
  }

  /** The path of one of {@link #fileNames()}. Any other name is refused. */
  public Path file(String name) {
    if (!fileNames().contains(name)) {
      throw new IllegalArgumentException("the election has no such file");
    }
    return dir.resolve(name);
  }

  /** One of {@link #fileNames()} to be served, from memory or checked as it is read. */
  public Content content(String name) {
    for (int j = 0; j < columns.size(); j++) {
      if (name.equals(columnName(j))) {
        return columns.get(j).content(ColumnFile.Kind.of(j));
      }
    }
    return Content.of(
        switch (name) {
          case MANIFEST -> manifestBytes();
          case POLICY -> policyBytes(manifest);
          default -> throw new IllegalArgumentException("the election has no such file");
        });
  }

  public List<String> fileNames() {
    return fileNames(definition());
  }

  /** The files that the public record holds too, at the same paths. */
  public static List<String> fileNames(Definition definition) {
    return fileNames(definition.version(), definition.authorities().size());
  }

  /** The same, before there is a definition. */
  public static List<String> fileNames(int version, int authorities) {
    List<String> names = new ArrayList<>(List.of(MANIFEST, POLICY));
    for (int j = 0; j <= Scheme.of(version).tables(authorities); j++) {
      names.add(columnName(j));
    }
    return List.copyOf(names);
  }

  /** Puts the public files in another folder, as hard links where the file system allows. */
  public void copyTo(Path other) throws IOException {
    for (String name : fileNames()) {
      Path source = dir.resolve(name);
      Path target = other.resolve(name);
      if (Files.exists(target) && Files.isSameFile(source, target)) {
        continue;
      }
      PendingFile.createFolder(Objects.requireNonNull(target.getParent()));
      Files.deleteIfExists(target);
      try {
        Files.createLink(target, source);
      } catch (FileSystemException | UnsupportedOperationException otherDisk) {
        Files.copy(source, target);
      }
    }
    PendingFile.syncAll(other);
  }

  /** Column 0 is the roll, and column j is authority j's table. */
  public static String columnName(int j) {
    return j == 0 ? ROLL : "tables/" + j;
  }

  static ColumnFile mapColumn(Path dir, Definition definition, int j) throws IOException {
    return ColumnFile.map(dir.resolve(columnName(j)), ColumnFile.Kind.of(j), definition.rollSize());
  }

  static Path cache(Path dir, int j) {
    return dir.resolve(CACHE).resolve(Integer.toString(j));
  }

  static byte[] policyBytes(Manifest manifest) {
    return manifest.policy().encode();
  }

  /** Decodes a file that is no larger than a log entry. */
  static <T> T readSmall(Path file, String ifMissing, Function<byte[], T> decoder)
      throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new IllegalArgumentException(file + " is missing. " + ifMissing);
    }
    try {
      return decoder.apply(SmallFile.read(file, Entry.MAX_BYTES));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("cannot use " + file + ": " + e.getMessage(), e);
    }
  }

  private static IllegalArgumentException mismatch(Path file) {
    return new IllegalArgumentException(file + " does not match the manifest. Copy it again.");
  }
}
