package org.quorate.base;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.CopyOption;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;

/**
 * A command's private file of codes or keys, which appears whole and synced, or not at all.
 *
 * <p>While it is written it has no name, so the system frees it however the process ends. A commit
 * copies it to {@code NAME.partial} and renames that. Ctrl-C during the copy deletes it. A kill or
 * a power cut during the copy leaves it in plain view, until the next draft for that name.
 *
 * <p>A node uses {@link PendingFile} instead, since it may write while it shuts down.
 */
public final class SecretDraft implements AutoCloseable {
  private final Path target;
  private final Path ownedLike;
  private final Path folder;
  private final Path copy;
  private final FileChannel unnamed;
  private boolean abandoned;

  private SecretDraft(Path target, Path ownedLike) throws IOException {
    this.ownedLike = ownedLike;
    this.target = target;
    folder = PendingFile.createFolder(Objects.requireNonNull(target.toAbsolutePath().getParent()));
    copy = Path.of(target + ".partial");
    Files.deleteIfExists(copy);
    unnamed = createCopy();
    Files.deleteIfExists(copy);
  }

  public static SecretDraft open(Path target) throws IOException {
    return new SecretDraft(target, target);
  }

  /** For a copy, which belongs to the owner of its original. */
  public static SecretDraft openCopy(Path target, Path original) throws IOException {
    return new SecretDraft(target, original.toRealPath());
  }

  /** Writes a new file, or fails if a file has that name already. */
  public static void create(Path target, byte[] content) throws IOException {
    try (SecretDraft draft = open(target)) {
      draft.stream().write(content);
      draft.commitNew();
    }
  }

  /** Flush it before committing, and do not close it. */
  public OutputStream stream() {
    return Channels.newOutputStream(unnamed);
  }

  /** Gives the file its name, in place of any file that has it. */
  public void commit() throws IOException {
    copyAnd(() -> rename(StandardCopyOption.ATOMIC_MOVE));
  }

  /** Moves the file to its name in this way, unless a check of its bytes on the disk fails. */
  public void commitIf(Check check, CopyOption... how) throws IOException {
    copyAnd(
        () -> {
          check.of(copy);
          rename(how);
        });
  }

  public interface Check {
    void of(Path written) throws IOException;
  }

  /** Gives the file its name, or fails if a file has that name already. */
  public void commitNew() throws IOException {
    copyAnd(this::rename);
  }

  /** The same, and runs a step once the bytes are on the disk, just before they get the name. */
  public void commitNewAfter(Step last) throws IOException {
    copyAnd(
        () -> {
          last.run();
          rename();
        });
  }

  /** As {@link #commitNew}, but content with a file of the very same bytes from an earlier run. */
  public void commitAgain() throws IOException {
    copyAnd(
        () -> {
          if (Files.exists(target) && Files.mismatch(copy, target) >= 0) {
            throw new FileAlreadyExistsException(target.toString());
          }
          rename(StandardCopyOption.ATOMIC_MOVE);
        });
  }

  public interface Step {
    void run() throws IOException;
  }

  private void rename(CopyOption... options) throws IOException {
    Files.move(copy, target, options);
    PendingFile.syncFolder(folder);
  }

  private void copyAnd(Step naming) throws IOException {
    Thread onInterrupt = new Thread(this::abandon);
    Runtime.getRuntime().addShutdownHook(onInterrupt);
    try (FileChannel out = createCopy()) {
      for (long done = 0; done < unnamed.size(); ) {
        done += unnamed.transferTo(done, unnamed.size() - done, out);
      }
      out.force(true);
      naming.run();
    } finally {
      abandon();
      Runtime.getRuntime().removeShutdownHook(onInterrupt);
    }
  }

  private synchronized FileChannel createCopy() throws IOException {
    if (abandoned) {
      throw new InterruptedIOException("interrupted before " + target + " was written.");
    }
    return Ownership.SECRET.create(copy, ownedLike);
  }

  private synchronized void abandon() {
    abandoned = true;
    try {
      Files.deleteIfExists(copy);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    unnamed.close();
  }
}
