package org.quorate.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.quorate.base.PendingFile;
import org.quorate.base.Require;
import org.quorate.election.ElectionFolder;
import org.quorate.election.SmallFile;
import org.quorate.election.standing.Organisation;
import org.quorate.election.standing.VoteRequest;
import org.quorate.tlog.Sha256;

/**
 * One vote's files at a host. They alone say how far it has come.
 *
 * <ul>
 *   <li>Each fact is a file that appears by one atomic rename, and only the notes are ever changed.
 *   <li>Keys exist only after a decision to agree, and that decision is never taken back.
 *   <li>The folder's name is the hash of its request.
 * </ul>
 */
public final class VoteFolder {
  static final int SHOWN_DIGITS = 16;

  private static final byte[] AGREED = "agreed\n".getBytes(UTF_8);
  private static final byte[] DECLINED = "declined\n".getBytes(UTF_8);

  /** Where a vote stands, for the operator. */
  public enum State {
    ASKED,
    DECLINED,
    SETTING_UP,
    /** It is set up, and this host knows of no final result. */
    RUNNING,
    COUNTED,
    /** The day of erasing has passed, and any secrets here are gone. */
    ERASED,
    /** It was never set up here, and now cannot be. Any keys are gone. */
    ABANDONED,
    /** The organiser took it back before it was set up here. */
    WITHDRAWN;

    /** Whether it has keys here, or may yet get some. */
    boolean isLive() {
      return this == ASKED || this == SETTING_UP || this == RUNNING || this == COUNTED;
    }

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  final Path dir;
  final Organisation self;
  final Path election;
  final Path authorityKeys;
  final Path replicaKeys;
  final Path authorityData;
  final Path replicaData;
  final Path partOfRoll;
  final Path erased;
  private final Path request;
  private final Path decision;
  private final Path counted;
  private final Path withdrawn;
  private final TimeFile deadline;
  private final Path trouble;
  private volatile @Nullable VoteRequest known;

  VoteFolder(Path dir, Organisation self) {
    this.dir = dir;
    this.self = self;
    election = dir.resolve("election");
    authorityKeys = dir.resolve("authority.key");
    replicaKeys = dir.resolve("replica.key");
    authorityData = dir.resolve("authority");
    replicaData = dir.resolve("replica");
    request = dir.resolve("request");
    decision = dir.resolve("decision");
    counted = dir.resolve("counted");
    erased = dir.resolve("erased");
    withdrawn = dir.resolve("withdrawn");
    deadline = new TimeFile(dir.resolve("deadline"));
    partOfRoll = dir.resolve("roll.part");
    trouble = dir.resolve("trouble");
  }

  public String id() {
    return dir.getFileName().toString();
  }

  /** What people call it. It is too long for an organiser to make two requests with. */
  public String shortId() {
    return id().substring(0, SHOWN_DIGITS);
  }

  boolean wasAsked() {
    return Files.exists(request) || Files.exists(decision);
  }

  void store(VoteRequest asked) throws IOException {
    PendingFile.replace(request, asked.encode());
  }

  public VoteRequest request() throws IOException {
    VoteRequest read = known;
    if (read == null) {
      byte[] bytes = SmallFile.read(request, VoteRequest.MAX_BYTES);
      Require.that(
          HexFormat.of().formatHex(Sha256.of(bytes)).equals(id()), request + " is damaged.");
      read = VoteRequest.decode(bytes);
      known = read;
    }
    return read;
  }

  /** The first decision stands, whether it is the operator's or her rule's. */
  public void decide(boolean agrees) throws IOException {
    Require.that(
        !Files.exists(withdrawn) && !Files.exists(erased), "this vote is " + state().label() + ".");
    try {
      PendingFile.create(decision, agrees ? AGREED : DECLINED);
    } catch (FileAlreadyExistsException _) {
      Require.that(
          isAgreed() == agrees,
          "this vote was " + (agrees ? "declined" : "agreed to") + " already, and that stands.");
    }
  }

  private boolean isAgreed() throws IOException {
    return Arrays.equals(Files.readAllBytes(decision), AGREED);
  }

  boolean isSetUp() {
    return Files.exists(election.resolve(ElectionFolder.MANIFEST));
  }

  public State state() throws IOException {
    if (Files.exists(withdrawn)) {
      return State.WITHDRAWN;
    }
    if (Files.exists(erased)) {
      return isSetUp() ? State.ERASED : State.ABANDONED;
    }
    if (isSetUp()) {
      return Files.exists(counted) ? State.COUNTED : State.RUNNING;
    }
    if (!Files.exists(decision)) {
      return State.ASKED;
    }
    return isAgreed() ? State.SETTING_UP : State.DECLINED;
  }

  /** Whether a count may still need its record. A host with no authority never learns of one. */
  public boolean mayBeUncounted() {
    return isSetUp() && !Files.exists(counted);
  }

  void noteCounted() throws IOException {
    PendingFile.replace(counted, new byte[0]);
  }

  void forgetCounted() throws IOException {
    PendingFile.delete(counted);
  }

  void noteWithdrawn() throws IOException {
    Require.that(!isSetUp(), "it has set the vote up, and members may have voted.");
    PendingFile.replace(withdrawn, new byte[0]);
  }

  /** The deadline that its counter has seen in the log, or else the planned one. */
  public Instant closes() throws IOException {
    return deadline.read().orElse(request().sketch().closes());
  }

  void noteCloses(Instant closes) throws IOException {
    deadline.write(closes);
  }

  public Ending ending() {
    return new Ending(this);
  }

  public ExtensionFolder extension() {
    return new ExtensionFolder(this);
  }

  /** The service's latest word on what is wrong, a line for each thing. */
  public List<String> troubles() throws IOException {
    try {
      return new String(Files.readAllBytes(trouble), UTF_8).lines().toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  void noteTroubles(List<String> lines) throws IOException {
    if (lines.isEmpty()) {
      PendingFile.delete(trouble);
    } else {
      PendingFile.replace(trouble, String.join("\n", lines).getBytes(UTF_8));
    }
  }

  /** The bytes that its files hold. Those that a running node deletes meanwhile are passed over. */
  public long bytes() throws IOException {
    AtomicLong total = new AtomicLong();
    Files.walkFileTree(
        dir,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            total.addAndGet(attributes.size());
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure) {
            return FileVisitResult.CONTINUE;
          }
        });
    return total.get();
  }
}
