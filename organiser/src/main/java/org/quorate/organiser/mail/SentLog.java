package org.quorate.organiser.mail;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import org.quorate.base.PendingFile;
import org.quorate.tlog.Sha256;

/**
 * What became of each message, so that a later run sends none twice. After its first line, each
 * line is a state and a message's key. It holds no name, address or code.
 */
final class SentLog implements AutoCloseable {
  enum State {
    /** The server may have taken it. This is on disk before it can have. */
    UNKNOWN,
    SENT,
    UNSENT
  }

  private static final String FIRST_LINE = "quorate-sent-log/1";
  private static final Pattern LINE =
      Pattern.compile("(UNKNOWN|SENT|UNSENT) [0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

  private final FileChannel channel;
  private final Map<UUID, State> before = new HashMap<>();

  private SentLog(FileChannel channel) {
    this.channel = channel;
  }

  static SentLog open(Path file) throws IOException {
    FileChannel channel =
        FileChannel.open(
            file,
            Set.of(CREATE, READ, WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      if (channel.tryLock() == null) {
        throw new IOException("another command is sending these messages, and holds " + file + ".");
      }
      SentLog log = new SentLog(channel);
      log.load(file);
      PendingFile.syncFolder(Objects.requireNonNull(file.toAbsolutePath().getParent()));
      return log;
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  static UUID key(String... parts) {
    ByteBuffer hash = ByteBuffer.wrap(Sha256.of(String.join("\n", parts).getBytes(UTF_8)));
    return new UUID(hash.getLong(), hash.getLong());
  }

  /** Only the last line may be torn, by a crash, and no message went out on the strength of it. */
  private void load(Path file) throws IOException {
    BufferedReader in = new BufferedReader(Channels.newReader(channel, ISO_8859_1));
    long whole = 0;
    for (String line = in.readLine(); line != null; line = in.readLine()) {
      long end = whole + line.length() + 1;
      if (end > channel.size() && (whole > 0 || FIRST_LINE.startsWith(line))) {
        break;
      }
      if (!(whole == 0 ? line.equals(FIRST_LINE) : LINE.matcher(line).matches())) {
        throw new IOException(
            "%s is damaged at byte %d, or is no log of sent mail. Without it, members could get a message twice."
                .formatted(file, whole));
      }
      if (whole > 0) {
        int space = line.indexOf(' ');
        before.put(
            UUID.fromString(line.substring(space + 1)), State.valueOf(line.substring(0, space)));
      }
      whole = end;
    }
    channel.truncate(whole).position(whole);
    if (whole == 0) {
      append(FIRST_LINE);
    }
  }

  /** The state that earlier runs left. */
  State before(UUID key) {
    return before.getOrDefault(key, State.UNSENT);
  }

  void note(UUID key, State state) throws IOException {
    append(state + " " + key);
    if (state == State.UNKNOWN) {
      channel.force(false);
    }
  }

  private synchronized void append(String line) throws IOException {
    for (ByteBuffer bytes = ISO_8859_1.encode(line + "\n"); bytes.hasRemaining(); ) {
      channel.write(bytes);
    }
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      channel.force(false);
    }
  }
}
