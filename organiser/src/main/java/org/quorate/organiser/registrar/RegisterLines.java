package org.quorate.organiser.registrar;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.base.SecretDraft;
import org.quorate.election.HexFields;
import org.quorate.election.KeyFile;
import org.quorate.election.Passphrase;
import org.quorate.election.PassphraseKey;

/**
 * How a {@link Register}'s lines are stored: as they are, or each encrypted by itself under a
 * passphrase, so that one can still be appended or overwritten in place. For one thread.
 */
public final class RegisterLines {
  static final String PLAIN = "quorate-register/";
  private static final String LOCKED_ANY = "quorate-locked-register/";
  private static final String LOCKED = LOCKED_ANY + "1";

  private final Path path;
  private @Nullable PassphraseKey key;

  RegisterLines(Path path) {
    this.path = path;
  }

  /** Begins a new file on this stream. */
  static RegisterLines begin(Path path, OutputStream out, @Nullable String passphrase)
      throws IOException {
    RegisterLines lines = new RegisterLines(path);
    if (passphrase != null) {
      byte[] salt = PassphraseKey.newSalt();
      lines.key = new PassphraseKey(passphrase, salt);
      out.write(CheckedLines.encode(LOCKED, List.of(Base64.getEncoder().encodeToString(salt))));
    }
    return lines;
  }

  public static boolean isRegister(Path path) throws IOException {
    try (InputStream in = Files.newInputStream(path)) {
      String start = new String(in.readNBytes(LOCKED_ANY.length()), US_ASCII);
      return start.startsWith(PLAIN) || start.equals(LOCKED_ANY);
    }
  }

  /** Waits for any other command that has the file, which may put another in its place. */
  static FileChannel openAlone(Path path) throws IOException {
    KeyFile.requirePrivate(path, "the registrar's secret");
    while (true) {
      Object identity = Files.readAttributes(path, BasicFileAttributes.class).fileKey();
      FileChannel file = FileChannel.open(path, READ, WRITE);
      boolean current = false;
      try {
        file.lock();
        current =
            Objects.equals(
                identity, Files.readAttributes(path, BasicFileAttributes.class).fileKey());
        if (current) {
          return file;
        }
      } finally {
        if (!current) {
          file.close();
        }
      }
    }
  }

  /** Stores the file under another passphrase, or under none, and overwrites its old blocks. */
  public static void relock(Path path, Supplier<@Nullable String> passphrase) throws IOException {
    Path real = path.toRealPath();
    RegisterLines old = new RegisterLines(path);
    try (FileChannel file = openAlone(real);
        SecretDraft draft = SecretDraft.open(real)) {
      old.read(file, (_, _) -> {});
      RegisterStamp stamp = new RegisterStamp(real);
      boolean stamped = stamp.isCurrent();
      OutputStream out = new BufferedOutputStream(draft.stream());
      RegisterLines fresh = begin(path, out, passphrase.get());
      old.read(
          file,
          (_, line) ->
              out.write(
                  line.isEmpty()
                      ? new byte[] {'\n'} // A damaged line stays one.
                      : fresh.encode(line.getFirst(), line.subList(1, line.size()))));
      out.flush();
      HexFields.scrub(real, draft::commit);
      if (stamped) {
        stamp.renew();
      }
    }
  }

  /** Fields of one length give lines of one length. */
  byte[] encode(String kind, List<String> fields) {
    if (key == null) {
      return CheckedLines.encode(kind, fields);
    }
    byte[] sealed = key.seal(CheckedLines.body(kind, fields));
    return CheckedLines.encode(Base64.getEncoder().encodeToString(sealed), List.of());
  }

  /** As {@link CheckedLines#read}. It asks for the passphrase if the file has one. */
  long read(FileChannel file, CheckedLines.Visitor visitor) throws IOException {
    return CheckedLines.read(
        file,
        (offset, line) -> {
          if (offset == 0 && line.size() == 2 && line.getFirst().equals(LOCKED)) {
            key = new PassphraseKey(Passphrase.of(path), Base64.getDecoder().decode(line.get(1)));
          } else {
            visitor.visit(offset, line.isEmpty() ? line : opened(line));
          }
        });
  }

  private List<String> opened(List<String> line) {
    if (key == null) {
      return line;
    }
    try {
      byte[] body = key.open(Base64.getDecoder().decode(line.getFirst()));
      return Arrays.asList(new String(body, 0, body.length - 1, UTF_8).split("\t", -1));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("cannot use " + path + ": " + e.getMessage(), e);
    }
  }
}
