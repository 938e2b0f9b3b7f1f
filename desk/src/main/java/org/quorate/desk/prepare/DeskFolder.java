package org.quorate.desk.prepare;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.IOConsumer;
import org.jspecify.annotations.Nullable;
import org.quorate.base.DataFolder;
import org.quorate.base.PendingFile;
import org.quorate.base.Require;
import org.quorate.election.SmallFile;
import org.quorate.election.standing.OrganiserKey;
import org.quorate.group.Entropy;

/**
 * The private folder of a desk for many votes. Each vote is an {@link OfficeFolder} under {@code
 * votes/}, which appears and goes in one rename. Nothing else lists the votes, so one's folder can
 * be damaged, moved away or brought in, and the others are as they were.
 */
public final class DeskFolder implements AutoCloseable {
  /** A vote's name, which is in its addresses. */
  public static final String NAME = "[a-z0-9]{8}";

  /** Members may have to type it from a letter, so none looks like another. */
  private static final String LETTERS = "bcdfghjkmnpqrstvwxyz23456789";

  private static final String FORMAT = "quorate-desk/1\n";

  private static final String PUT_AWAY = "put-away";

  public final UsualOrganisations usual;

  /** Files and votes on their way in or out. */
  public final Path uploads;

  private final DataFolder folder;
  private final Path votes;

  /** It refuses a folder that another desk is using. */
  public DeskFolder(Path dir) throws IOException {
    Require.that(
        !Files.exists(dir.resolve(OfficeFolder.ELECTION_FILE))
            && !Files.exists(dir.resolve("roll.secret.desk")),
        dir + " is one election's folder. Use `quorate desk prepare`, or give a new folder.");
    folder = DataFolder.open(dir.toAbsolutePath().normalize());
    try {
      Path format = folder.resolve("format");
      if (!Files.exists(format)) {
        PendingFile.replace(format, FORMAT.getBytes(UTF_8));
      }
      Require.that(
          SmallFile.readText(format, 100).equals(FORMAT),
          format + " names another format. Use a newer Quorate.");
      usual = new UsualOrganisations(folder.resolve("organisations"));
      votes = PendingFile.createFolder(folder.resolve("votes"));
      uploads = PendingFile.createFolder(folder.resolve("uploads"));
      PathUtils.cleanDirectory(uploads);
    } catch (IOException | RuntimeException e) {
      folder.close();
      throw e;
    }
  }

  /** The staff's book is beside this path, as a vote's is beside its register. */
  public static Path staffIn(Path dir) {
    return dir.resolve("staff");
  }

  public Path path() {
    return folder.path();
  }

  /** Makes her key if there is none, which needs her name. */
  public OrganiserKey key(@Nullable String name) throws IOException {
    Path file = folder.resolve("organiser.key");
    if (!Files.exists(file)) {
      if (name == null) {
        throw new IllegalArgumentException(
            "the first start needs --name, by which the organisations will know you.");
      }
      OrganiserKey.generate(name).write(file);
    }
    OrganiserKey key = OrganiserKey.read(file);
    Require.that(
        name == null || name.equals(key.name()),
        "the organisations know this desk as " + key.name() + ". Give that --name, or none.");
    return key;
  }

  public List<String> names() throws IOException {
    try (Stream<Path> all = Files.list(votes)) {
      return all.map(one -> String.valueOf(one.getFileName()))
          .filter(name -> name.matches(NAME))
          .toList();
    }
  }

  public boolean has(String name) {
    return name.matches(NAME) && Files.exists(folderOf(name));
  }

  public Path folderOf(String name) {
    Require.that(name.matches(NAME), "there is no such vote.");
    return votes.resolve(name);
  }

  public Path siteOf(String name) {
    return folderOf(name).resolve("site");
  }

  public OfficeFolder open(String name) throws IOException {
    Require.that(has(name), "there is no such vote.");
    Require.that(!isPutAway(name), "only this vote's site is left.");
    return new OfficeFolder(folderOf(name), siteOf(name));
  }

  /** The election file of the vote that was set up last, if it can be read. */
  Optional<ElectionDraft> latestSigned() throws IOException {
    Optional<Path> latest =
        names().stream()
            .filter(name -> Files.exists(siteOf(name).resolve("manifest")))
            .map(name -> folderOf(name).resolve(OfficeFolder.ELECTION_FILE))
            .max(Comparator.comparingLong(file -> file.toFile().lastModified()));
    try {
      return latest.isEmpty() ? Optional.empty() : Optional.of(ElectionDraft.read(latest.get()));
    } catch (IOException | IllegalArgumentException damaged) {
      return Optional.empty();
    }
  }

  /** Returns the new vote's name, which nobody can guess. */
  public String create(IOConsumer<OfficeFolder> fill) throws IOException {
    StringBuilder name = new StringBuilder();
    for (byte random : Entropy.bytes(8)) {
      name.append(LETTERS.charAt(Byte.toUnsignedInt(random) % LETTERS.length()));
    }
    Path draft = uploads.resolve(name.toString());
    try {
      try (OfficeFolder vote = new OfficeFolder(draft, draft.resolve("site"))) {
        fill.accept(vote);
      }
      PendingFile.rename(draft, folderOf(name.toString()));
    } finally {
      if (Files.exists(draft)) {
        PathUtils.deleteDirectory(draft);
      }
    }
    return name.toString();
  }

  /** Close it first. */
  public void delete(String name) throws IOException {
    Path gone = uploads.resolve(name);
    PendingFile.rename(folderOf(name), gone);
    PathUtils.deleteDirectory(gone);
  }

  public boolean isPutAway(String name) {
    return Files.exists(folderOf(name).resolve(PUT_AWAY));
  }

  /**
   * Deletes all but the site and the election file, neither of which names a member. Close it
   * first. After a kill, call it again if {@link #isPutAway}.
   */
  public void putAway(String name) throws IOException {
    Path dir = folderOf(name);
    if (!isPutAway(name)) {
      PendingFile.replace(dir.resolve(PUT_AWAY), new byte[0]);
    }
    List<Path> kept =
        List.of(dir.resolve(PUT_AWAY), dir.resolve(OfficeFolder.ELECTION_FILE), siteOf(name));
    try (Stream<Path> all = Files.list(dir)) {
      for (Path entry : all.filter(one -> !kept.contains(one)).toList()) {
        PathUtils.delete(entry);
      }
    }
    PendingFile.syncFolder(dir);
  }

  @Override
  public void close() throws IOException {
    folder.close();
  }
}
