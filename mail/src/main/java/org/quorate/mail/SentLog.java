package org.quorate.mail;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.READ;

import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.quorate.base.LockFile;
import org.quorate.base.Ownership;
import org.quorate.base.PendingFile;
import org.quorate.tlog.Sha256;

/**
 * What became of each message, so that a later run sends none twice. A line is a version, a state
 * and a message's key, the voting page's address, or a fact for {@link SentCodes}. A failure also
 * says whose it is. The log holds no member's name, address or code. One of an earlier version goes
 * on in the latest, after a line that says so.
 */
public final class SentLog implements AutoCloseable {
  /** From the least to the most that can have arrived. */
  enum State {
    UNSENT,
    /** The server refused or deferred it. */
    FAILED,
    /** The server may have taken it. This is on disk before it can have. */
    UNKNOWN,
    SENT
  }

  private static final String VERSION_1 = "quorate-sent-log/1";
  private static final String LATEST = "quorate-sent-log/4";
  private static final Set<String> LATER_VERSIONS =
      Set.of("quorate-sent-log/2", "quorate-sent-log/3", LATEST);
  private static final String SITE = "SITE ";

  /** The facts after it are about this election. */
  private static final String ELECTION = "ELECTION ";

  private static final Pattern MESSAGE =
      Pattern.compile(
          "(UNSENT|FAILED|UNKNOWN|SENT) ([0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12})(?: (\\w+ [0-9a-f-]+)| (%s))?"
              .formatted(SentCodes.FACT));
  private static final Pattern WITH_INDEX = Pattern.compile("\\w+ (\\d{1,9})");

  private final FileChannel channel;

  /** A log that is only read has none. */
  private final @Nullable LockFile lock;

  /** Where the last whole line ends. */
  private long length;

  private final Map<UUID, State> before = new HashMap<>();

  /** For each message that has failed, how many lines of messages came before its last failure. */
  private final Map<UUID, Long> failedAt = new HashMap<>();

  /** By whose it is, the last message that failed. */
  private final Map<String, UUID> lastFailure = new HashMap<>();

  /** Earlier versions do not say whose code a message held. */
  private boolean hasEarlierVersionsLines;

  /** In a log with such lines, the messages whose lines do say it. */
  private final Set<UUID> withFacts = new HashSet<>();

  private String election = "";
  private long lines;
  private boolean hasVersion1Keys;
  private String site = "";

  private SentLog(FileChannel channel, @Nullable LockFile lock) {
    this.lock = lock;
    this.channel = channel;
  }

  static SentLog open(Path file) throws IOException {
    FileChannel channel = Ownership.PRIVATE.open(file);
    LockFile lock = null;
    try {
      lock =
          LockFile.take(
              Path.of(file.toRealPath() + ".lock"),
              file.toRealPath(),
              "another command is sending these messages, and holds "
                  + file
                  + ". To send another file beside it, give that its own --log.");
      SentLog log = new SentLog(channel, lock);
      log.load(file);
      PendingFile.syncFolder(Objects.requireNonNull(file.toAbsolutePath().getParent()));
      return log;
    } catch (IOException | RuntimeException e) {
      try (var _ = lock;
          channel) {
        throw e;
      }
    }
  }

  static UUID key(String... parts) {
    ByteBuffer hash = ByteBuffer.wrap(Sha256.of(String.join("\n", parts).getBytes(UTF_8)));
    return new UUID(hash.getLong(), hash.getLong());
  }

  /** The voting page's address in the last mailing that this log saw. It needs no lock. */
  public static Optional<String> siteIn(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      return Optional.empty();
    }
    try (FileChannel channel = FileChannel.open(file, READ)) {
      SentLog log = new SentLog(channel, null);
      var _ = log.read(file, (_, _) -> {});
      return Optional.of(log.site).filter(site -> !site.isEmpty());
    }
  }

  /**
   * Gives each fact with its election's id. It needs no lock, and there need be no such file. It
   * skips all else unchecked, since a page waits for it and a log has millions of lines.
   */
  static void readFacts(Path file, BiConsumer<String, String> facts) throws IOException {
    if (!Files.isRegularFile(file)) {
      return;
    }
    int afterKey = (State.SENT + " " + new UUID(0, 0) + " ").length();
    Matcher fact = SentCodes.FACT.matcher("");
    String election = "";
    try (BufferedReader in = Files.newBufferedReader(file, ISO_8859_1)) {
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        boolean isSent = line.length() > afterKey && line.startsWith(State.SENT.name());
        if (line.startsWith(ELECTION)) {
          election = line.substring(ELECTION.length());
        } else if (fact.reset(isSent ? line.substring(afterKey) : line).matches()) {
          facts.accept(election, fact.group());
        }
      }
    }
  }

  /**
   * How many messages stand in each state.
   *
   * @param failedCodes the roll indexes of the failed ones' members, where they are known
   */
  public record Counts(long sent, long failed, long unknown, List<Integer> failedCodes) {
    public static final Counts NONE = new Counts(0, 0, 0, List.of());

    public long failedExcept(IntPredicate index) {
      return failed - failedCodes.stream().filter(index::test).count();
    }
  }

  /** It needs no lock. All are 0 if there is no such file. */
  public static Counts countsIn(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      return Counts.NONE;
    }
    try (FileChannel channel = FileChannel.open(file, READ)) {
      SentLog log = new SentLog(channel, null);
      var _ = log.read(file, log.before::put);
      return log.counts();
    }
  }

  private Counts counts() {
    return new Counts(
        Collections.frequency(before.values(), State.SENT),
        Collections.frequency(before.values(), State.FAILED),
        Collections.frequency(before.values(), State.UNKNOWN),
        lastFailure.entrySet().stream()
            .filter(one -> before.get(one.getValue()) == State.FAILED)
            .map(one -> WITH_INDEX.matcher(one.getKey()))
            .filter(Matcher::matches)
            .map(whose -> Integer.valueOf(whose.group(1)))
            .toList());
  }

  private record End(long bytes, String version) {}

  private void load(Path file) throws IOException {
    End end = read(file, this::remember);
    length = end.bytes;
    channel.truncate(length);
    if (!end.version.equals(LATEST)) {
      append(LATEST);
    }
  }

  private void remember(UUID key, State state) {
    before.put(key, state);
    if (state == State.FAILED) {
      failedAt.put(key, lines);
    }
    lines++;
  }

  /** Only the last line may be torn, by a crash, and no message went out on the strength of it. */
  private End read(Path file, BiConsumer<UUID, State> messages) throws IOException {
    InputStream in = new BufferedInputStream(Channels.newInputStream(channel));
    long size = channel.size();
    long whole = 0;
    String version = "";
    while (whole < size) {
      String stored = lineOf(in);
      long end = whole + stored.length() + 1;
      String line = stored.stripTrailing();
      if (end > size
          && (whole > 0 || VERSION_1.startsWith(line) || LATER_VERSIONS.contains(line))) {
        break;
      }
      Matcher message = MESSAGE.matcher(line);
      if (LATER_VERSIONS.contains(line) || (whole == 0 && line.equals(VERSION_1))) {
        version = line;
      } else if (LATER_VERSIONS.contains(version) && line.startsWith(SITE)) {
        site = line.substring(SITE.length());
      } else if (version.equals(LATEST) && line.startsWith(ELECTION)) {
        election = line.substring(ELECTION.length());
      } else if (whole > 0 && message.matches()) {
        UUID key = UUID.fromString(message.group(2));
        messages.accept(key, State.valueOf(message.group(1)));
        if (message.group(4) != null) {
          lastFailure.put(message.group(4), key);
        }
        if (message.group(5) != null && hasEarlierVersionsLines) {
          withFacts.add(key);
        }
        hasVersion1Keys |= version.equals(VERSION_1);
        hasEarlierVersionsLines |= !version.equals(LATEST);
      } else if (!version.equals(LATEST) || !SentCodes.FACT.matcher(line).matches()) {
        throw new IOException(
            "%s is damaged at byte %d, or is no log of sent mail. Without it, members could get a message twice."
                .formatted(file, whole));
      }
      whole = end;
    }
    return new End(whole, version);
  }

  /** It keeps any carriage return, so that the lengths add up to the place in the file. */
  private static String lineOf(InputStream in) throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = in.read(); next >= 0 && next != '\n'; next = in.read()) {
      line.append((char) next);
    }
    return line.toString();
  }

  /** The state that earlier runs left. */
  Optional<State> before(UUID key) {
    return Optional.ofNullable(before.get(key));
  }

  /** Lowest for the message whose last failure in an earlier run is the oldest. */
  long placeAmongFailures(UUID key) {
    return failedAt.getOrDefault(key, -1L);
  }

  boolean hasVersion1Keys() {
    return hasVersion1Keys;
  }

  boolean hasAnySent() {
    return before.containsValue(State.SENT);
  }

  /** Makes a message due again, in later runs too. Only before any is sent. */
  void forget(UUID key) throws IOException {
    before.put(key, State.UNSENT);
    note(key, State.UNSENT);
  }

  void noteSite(String address) throws IOException {
    if (!address.isEmpty() && !address.equals(site)) {
      site = address;
      append(SITE + address);
    }
  }

  /** Call it before any fact is noted. */
  void noteElection(String id) throws IOException {
    if (!id.equals(election)) {
      election = id;
      append(ELECTION + id);
    }
  }

  void noteFact(String fact) throws IOException {
    append(fact);
  }

  /** Whether an earlier version may have noted this message, and nothing has said whose it is. */
  boolean lacksFact(UUID key) {
    return hasEarlierVersionsLines && !withFacts.contains(key);
  }

  /** The same as {@link #noteEnd}, for a code that the server has taken. */
  void noteSent(UUID key, String whose, SentCodes.Code code) throws IOException {
    append(State.SENT + " " + key + " " + code.fact());
    settleEarlier(key, whose);
  }

  /** Notes how a message ended. It takes the place of one of hers that failed in an earlier run. */
  void noteEnd(UUID key, State state, String whose) throws IOException {
    append(state + " " + key + (state == State.FAILED ? " " + whose : ""));
    settleEarlier(key, whose);
  }

  private void settleEarlier(UUID key, String whose) throws IOException {
    UUID earlier = lastFailure.get(whose);
    if (earlier != null && !earlier.equals(key) && before.get(earlier) == State.FAILED) {
      note(earlier, State.UNSENT);
    }
  }

  void note(UUID key, State state) throws IOException {
    append(state + " " + key);
    if (state == State.UNKNOWN) {
      channel.force(false);
    }
  }

  /**
   * A failed write leaves no line break, so its rest is a torn last line, which the next covers.
   */
  private synchronized void append(String line) throws IOException {
    ByteBuffer bytes = ISO_8859_1.encode(line + "\n");
    while (bytes.hasRemaining()) {
      channel.write(bytes, length + bytes.position());
    }
    length += bytes.limit();
  }

  @Override
  public void close() throws IOException {
    try (lock;
        channel) {
      channel.force(false);
    }
  }
}
