package org.quorate.base;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Who may use a new file or folder. That depends on where it is, and not on who made it or with
 * what umask, so a command that root runs never locks a node or a registrar out.
 *
 * <p>It gets the owner and group of the file that it replaces or serves, and otherwise, unless it
 * is secret, of its folder. In a folder where anyone may write it stays its maker's, since a
 * stranger could have left that file.
 */
public enum Ownership {
  /** Whoever may enter its folder may read it. */
  PUBLIC,
  /** Only its owner may use it. */
  PRIVATE,
  /**
   * The same, for codes and keys. Its folder's owner may be a stranger, and so is never given it.
   */
  SECRET;

  private static final int ROOT = 0;
  private static final int ALL_READ = 0b100_100_100;
  private static final int ALL_ENTER = 0b001_001_001;
  private static final int GROUP_READS = 0b000_100_000;
  private static final int OTHERS_WRITE = 0b000_000_010;

  private record Status(int user, int group, int mode) {
    static Status of(Path path, LinkOption... links) throws IOException {
      Map<String, Object> read = Files.readAttributes(path, "unix:uid,gid,mode", links);
      return new Status(number(read, "uid"), number(read, "gid"), number(read, "mode"));
    }

    static Optional<Status> ifAny(Path path) throws IOException {
      try {
        return Optional.of(of(path, NOFOLLOW_LINKS));
      } catch (NoSuchFileException e) {
        return Optional.empty();
      }
    }

    private static int number(Map<String, Object> read, String name) {
      return (Integer) Objects.requireNonNull(read.get(name));
    }

    /** The three bits are for reading, writing and entering. */
    boolean lets(Status who, int bits) {
      return lets(bits << (user == who.user ? 6 : group == who.group ? 3 : 0));
    }

    boolean lets(int bits) {
      return (mode & bits) == bits;
    }
  }

  /** Opens a file for reading and writing, and creates it if it is absent. */
  public FileChannel open(Path file) throws IOException {
    return open(file, file);
  }

  /** The same, for a file that serves another in its folder, as a lock does. */
  public FileChannel open(Path file, Path served) throws IOException {
    try {
      return create(file, served);
    } catch (FileAlreadyExistsException e) {
      return FileChannel.open(file, READ, WRITE);
    }
  }

  /** Creates a file that is to replace or serve {@code target}, which need not exist. */
  public FileChannel create(Path file, Path target) throws IOException {
    FileChannel channel =
        FileChannel.open(
            file,
            Set.of(CREATE_NEW, READ, WRITE),
            PosixFilePermissions.asFileAttribute(
                PosixFilePermissions.fromString(this == PUBLIC ? "rw-r--r--" : "rw-------")));
    try {
      settle(file, target, ALL_READ);
      return channel;
    } catch (IOException e) {
      channel.close();
      Files.deleteIfExists(file);
      throw e;
    }
  }

  void settleNewFolder(Path folder) throws IOException {
    settle(folder, folder, ALL_READ | ALL_ENTER);
  }

  /** Lets the group that could read a private file read the one that is to replace it. */
  public static void keepGroupsAccess(Path file, Path target) throws IOException {
    Status old = Status.of(target);
    Status made = Status.of(file, NOFOLLOW_LINKS);
    if (old.lets(GROUP_READS)) {
      if (made.group != old.group) {
        throw wouldLockOut("group", target);
      }
      trySet(file, "mode", made.mode | GROUP_READS);
    }
  }

  /**
   * Whether the owner of {@code hers} may write to a file that this process has made, and to its
   * folder. Only root can have made it where she may not, and only the group of {@code hers} counts
   * as one of the owner's.
   */
  public static boolean ownerMayChange(Path hers, Path made) throws IOException {
    Status owner = Status.of(hers);
    if (owner.user == ROOT || !"root".equals(System.getProperty("user.name"))) {
      return true;
    }
    Path file = made.toRealPath();
    for (Path folder = file.getParent(); folder != null; folder = folder.getParent()) {
      if (!Status.of(folder).lets(owner, folder.equals(file.getParent()) ? 0b011 : 0b001)) {
        return false;
      }
    }
    return Status.of(file).lets(owner, 0b110);
  }

  private void settle(Path path, Path target, int publicBits) throws IOException {
    Status made = Status.of(path, NOFOLLOW_LINKS);
    Status folder = Status.of(Objects.requireNonNull(path.toAbsolutePath().getParent()));
    if (this == PUBLIC && !made.lets(publicBits)) {
      trySet(path, "mode", made.mode | publicBits);
    }
    if (folder.lets(OTHERS_WRITE)) {
      return;
    }
    Optional<Status> old = target.equals(path) ? Optional.empty() : Status.ifAny(target);
    Status model = old.orElse(this == SECRET ? made : folder);
    if (made.group != model.group) {
      trySet(path, "gid", model.group);
    }
    if (made.user != model.user
        && !trySet(path, "uid", model.user)
        && this != PUBLIC
        && old.isPresent()
        && model.user != ROOT
        && made.user != folder.user) {
      throw wouldLockOut("owner", target);
    }
  }

  /** Only root may give a file away, and some disks have no owners or modes. */
  private static boolean trySet(Path path, String attribute, int value) throws IOException {
    try {
      Files.setAttribute(path, "unix:" + attribute, value, NOFOLLOW_LINKS);
      return true;
    } catch (FileSystemException refused) {
      return false;
    }
  }

  private static IOException wouldLockOut(String whom, Path file) {
    return new IOException(
        "this would lock the %s of %s out. Run the command as its owner and group, or as root."
            .formatted(whom, file));
  }
}
