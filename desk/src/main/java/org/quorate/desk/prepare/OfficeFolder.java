package org.quorate.desk.prepare;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import org.quorate.base.DataFolder;
import org.quorate.base.PendingFile;
import org.quorate.base.Require;
import org.quorate.election.ElectionFolder;
import org.quorate.election.standing.Organisation;
import org.quorate.mail.SentCodes;
import org.quorate.memberlist.MemberList;
import org.quorate.memberlist.SectionNames;
import org.quorate.protocol.definition.Manifest;
import org.quorate.registrar.store.RegisterFiles;
import org.quorate.setup.electionfile.ElectionFile;
import org.quorate.tlog.Sha256;
import org.quorate.voter.site.Picture;

/**
 * The private folder in which the desk prepares one election. Its files are those that the commands
 * take, and they alone say how far the election has come, so the desk can be killed at any time.
 */
public final class OfficeFolder implements AutoCloseable {
  static final String ELECTION_FILE = "election.toml";
  static final String ASKING = "election.pending";
  static final String SECRET = "roll.secret";
  static final String PICTURES = "pictures";
  private static final String CODES = "codes.csv";
  private static final String SENT_LOG = "mail.sent";

  public final Path electionFile;
  public final Path election;
  public final Path secret;
  public final Path codes;
  public final Path sentLog;
  public final Path letters;
  final Path lettersLog;
  public final Path preview;
  public final Path officerKeys;

  /** Public: the voting pages, and later the record and the result. */
  public final Path site;

  /** Files on their way in. */
  public final Path uploads;

  final Path coordinators;
  private final Path list;
  private final Path choices;

  /**
   * Exists only if {@link #election} was set up from the list as it is. It holds the hash of the
   * election file then, or nothing if an earlier release made it.
   */
  private final Path signed;

  /** Exists while the election file's counts are not those of the list. */
  private final Path uncounted;

  private final DataFolder folder;
  private boolean codesAreOut;

  /** It refuses a folder that another desk is using. */
  public OfficeFolder(Path dir, Path site) throws IOException {
    ElectionFolder.requireOutside(site, dir);
    folder = DataFolder.open(dir.toAbsolutePath().normalize());
    this.site = site;
    electionFile = folder.resolve(ELECTION_FILE);
    election = folder.resolve("election");
    secret = folder.resolve(SECRET);
    codes = folder.resolve(CODES);
    sentLog = folder.resolve(SENT_LOG);
    letters = folder.resolve("letters");
    lettersLog = SentCodes.lettersBeside(sentLog);
    preview = folder.resolve("preview");
    officerKeys = folder.resolve("officer.key");
    coordinators = folder.resolve("set-up");
    list = folder.resolve("members.list");
    choices = folder.resolve("members.choices");
    signed = folder.resolve("election.signed");
    uncounted = folder.resolve("members.uncounted");
    uploads = PendingFile.createFolder(folder.resolve("uploads"));
    PathUtils.cleanDirectory(uploads);
    Require.that(
        codesAreOut() || PathUtils.isEmptyDirectory(PendingFile.createFolder(site)),
        site + " holds other files. Give --site-folder a new folder.");
  }

  Path resolve(String name) {
    return folder.resolve(name);
  }

  /** A message, with this folder's files under their short names. */
  public String shorten(String message) {
    return message.replace(folder.path() + "/", "");
  }

  /**
   * It stops looking once they are, since closing the register's file would drop SQLite's locks.
   */
  public synchronized boolean codesAreOut() throws IOException {
    codesAreOut = codesAreOut || (Files.exists(secret) && RegisterFiles.isRegister(secret));
    return codesAreOut;
  }

  /** Empty until the set-up has ended, and after any later edit. */
  public Optional<Manifest> manifest() throws IOException {
    return codesAreOut() || isSigned()
        ? Optional.of(ElectionFolder.readManifest(election))
        : Optional.empty();
  }

  /** Then voting has closed, though the nodes may be off and cannot say so. */
  public boolean hasResult() {
    return Files.exists(site.resolve("result"));
  }

  /** Whether the vote in this folder has begun to send its codes, or no longer has them. */
  static boolean hasSentAny(Path dir) {
    Path log = dir.resolve(SENT_LOG);
    return Files.exists(log)
        || Files.exists(SentCodes.lettersBeside(log))
        || !Files.exists(dir.resolve(CODES));
  }

  /** Whether the election file's counts are those of the list. */
  public boolean isCounted() {
    return !Files.exists(uncounted);
  }

  /** Whether a set-up has ever been started. */
  public boolean hasInvited() {
    return Files.exists(Path.of(coordinators + ".coordinator", "seats.json"));
  }

  private boolean isSigned() throws IOException {
    try {
      byte[] noted = Files.readAllBytes(signed);
      return noted.length == 0 || Arrays.equals(noted, Sha256.of(text().getBytes(UTF_8)));
    } catch (NoSuchFileException unsigned) {
      return false;
    }
  }

  /** {@code text} is the election file's when the set-up began. */
  void noteSigned(String text) throws IOException {
    PendingFile.replace(signed, Sha256.of(text.getBytes(UTF_8)));
  }

  void noteUnsigned() throws IOException {
    PendingFile.delete(signed);
  }

  /** Whether the desk is to go on asking the organisations after a restart. */
  void noteAsking(boolean isAsking) throws IOException {
    if (isAsking) {
      PendingFile.replace(folder.resolve(ASKING), new byte[0]);
    } else {
      PendingFile.delete(folder.resolve(ASKING));
    }
  }

  void noteCounted(boolean isCounted) throws IOException {
    if (isCounted) {
      PendingFile.delete(uncounted);
    } else {
      PendingFile.replace(uncounted, new byte[0]);
    }
  }

  public String text() throws IOException {
    return Files.exists(electionFile)
        ? ElectionFile.text(electionFile)
        : ElectionDraft.blank().text();
  }

  public ElectionDraft draft() throws IOException {
    return ElectionDraft.parse(electionFile, text());
  }

  /** Puts her usual organisations into an election that has not been begun. */
  public void beginAmong(List<Organisation> usual) throws IOException {
    if (!Files.exists(electionFile)) {
      write(ElectionDraft.among(usual).text());
    }
  }

  /** The text goes through the election file's own limits first, so that it can be read again. */
  void write(String text) throws IOException {
    Path next = uploads.resolve("election.toml");
    PendingFile.replace(next, text.getBytes(UTF_8));
    var _ = ElectionDraft.parse(electionFile, ElectionFile.text(next));
    if (!Files.exists(electionFile) || Files.mismatch(next, electionFile) >= 0) {
      noteUnsigned();
    }
    PendingFile.rename(next, electionFile);
  }

  /** The first thing that is wrong with the election file, while it can be corrected. */
  public Optional<String> fault() throws IOException {
    if (codesAreOut()) {
      return Optional.empty();
    }
    try {
      Require.that(Files.exists(electionFile), "the election's form has not been saved.");
      var sketch = ElectionFile.sketch(electionFile);
      var _ = ElectionFile.explanations(electionFile, sketch);
      return isSigned() ? Optional.empty() : SectionNames.twins(sketch.sections());
    } catch (IllegalArgumentException e) {
      return Optional.of(shorten(String.valueOf(e.getMessage())));
    }
  }

  /** The same, but a list that has not passed its check comes first. */
  public Optional<String> faultWithList() throws IOException {
    return !isCounted() && !codesAreOut()
        ? Optional.of("the member list has not passed its check. Check it on page 1.")
        : fault();
  }

  /** False while the election file has a fault. */
  public boolean opensBefore(Instant now) throws IOException {
    try {
      return Files.exists(electionFile) && ElectionFile.sketch(electionFile).opens().isBefore(now);
    } catch (IllegalArgumentException fault) {
      return false;
    }
  }

  /** Keeps an uploaded picture, and returns its path from the election file. */
  public String keepPicture(Path upload) throws IOException {
    Picture picture = Picture.read(upload);
    String name = PICTURES + "/" + Path.of(picture.name()).getFileName();
    PendingFile.replace(folder.resolve(name), picture.bytes());
    return name;
  }

  public ListChoices choices() throws IOException {
    return Files.exists(choices) ? ListChoices.read(choices, list) : ListChoices.NONE;
  }

  public boolean hasList() {
    return Files.exists(list);
  }

  public Optional<MemberList> members() throws IOException {
    return hasList() ? Optional.of(choices().of(list)) : Optional.empty();
  }

  MemberList requireMembers() throws IOException {
    return members().orElseThrow(() -> new IllegalStateException("upload the member list first."));
  }

  void writeList(@Nullable Path upload, ListChoices given) throws IOException {
    var _ = given.of(list);
    noteUnsigned();
    noteCounted(false);
    PendingFile.replace(choices, given.encodeFor(upload == null ? list : upload));
    if (upload != null) {
      PendingFile.rename(upload, list);
    }
  }

  @Override
  public void close() throws IOException {
    folder.close();
  }
}
