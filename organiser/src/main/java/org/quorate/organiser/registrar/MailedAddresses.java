package org.quorate.organiser.registrar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.quorate.base.PendingFile;
import org.quorate.organiser.members.MailAddress;
import org.quorate.protocol.definition.Manifest;
import org.quorate.tlog.Sha256;

/**
 * The address that each code had when it was mailed, as a hash. The mailer notes that, since in a
 * file of codes an address may have been corrected. The help desk reads it, since its own file
 * knows of no such correction.
 */
public final class MailedAddresses {
  private static final String NAME = "mail.addresses";
  private static final String KIND = "quorate-mailed/1";

  private final Manifest manifest;

  /** The first hash of each code, by roll index. It is 0 for a code that was in no mailing. */
  private final long[] addresses;

  /** Any other hashes of a code. */
  private final Map<Integer, Set<Long>> further = new HashMap<>();

  private MailedAddresses(Manifest manifest) {
    this.manifest = manifest;
    addresses = new long[manifest.parameters().members()];
  }

  static MailedAddresses in(Collection<Path> folders, Manifest manifest) throws IOException {
    MailedAddresses mailed = new MailedAddresses(manifest);
    for (Path folder : folders) {
      Path file = folder.resolve(NAME);
      if (Files.exists(file)) {
        try (FileChannel channel = FileChannel.open(file)) {
          var _ = mailed.read(file, channel);
        }
      }
    }
    return mailed;
  }

  /** Whether a row of hers had another address than this record, since that one was given. */
  boolean outdates(Holder holder, ChangeJournal journal) {
    return !holder.email().isEmpty()
        && journal.codesSinceAddress(holder).stream()
            .anyMatch(code -> wentElsewhere(code, holder.email()));
  }

  /** Whether this code's row had another address, in any mailing. */
  boolean wentElsewhere(int index, String address) {
    return addresses[index] != 0 && (further.containsKey(index) || !wentTo(index, address));
  }

  boolean wentTo(int index, String address) {
    return addresses[index] != 0 && has(index, hash(index, address));
  }

  private boolean has(int index, long hash) {
    return addresses[index] == hash || further.getOrDefault(index, Set.of()).contains(hash);
  }

  private long hash(int index, String cell) {
    String address = MailAddress.in(cell).orElse("").toLowerCase(Locale.ROOT);
    String text = String.join("\n", manifest.idHex(), String.valueOf(index), address);
    return ByteBuffer.wrap(Sha256.of(text.getBytes(UTF_8))).getLong() | 1;
  }

  private String election() {
    return manifest.idHex().substring(0, 16);
  }

  /** Returns where the whole lines end. */
  private long read(Path file, FileChannel channel) throws IOException {
    return CheckedLines.read(
        channel,
        (offset, line) -> {
          if (line.size() != 4 || !line.getFirst().equals(KIND)) {
            throw damaged(file, offset);
          }
          try {
            if (line.get(1).equals(election())) {
              int index = Integer.parseInt(line.get(2));
              long hash = HexFormat.fromHexDigitsToLong(line.get(3));
              if (addresses[index] == 0) {
                addresses[index] = hash;
              } else if (addresses[index] != hash) {
                further.computeIfAbsent(index, _ -> new HashSet<>()).add(hash);
              }
            }
          } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
            throw damaged(file, offset);
          }
        });
  }

  private static IOException damaged(Path file, long offset) {
    return new IOException(
        "%s is damaged at byte %d. Without it, a new code could go to an address that has been corrected. Restore it, or delete it and give each new code its --email."
            .formatted(file, offset));
  }

  /** Adds to the file beside a log of sent mail. All is on disk once it is closed. */
  public static final class Notes implements AutoCloseable {
    private final MailedAddresses known;
    private final FileChannel channel;
    private final OutputStream out;

    private Notes(MailedAddresses known, FileChannel channel) {
      this.known = known;
      this.channel = channel;
      out = new BufferedOutputStream(Channels.newOutputStream(channel));
    }

    public static Notes beside(Path log, Manifest manifest) throws IOException {
      Path file = log.resolveSibling(NAME);
      FileChannel channel =
          FileChannel.open(
              file,
              Set.of(CREATE, READ, WRITE),
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      try {
        channel.lock();
        MailedAddresses known = new MailedAddresses(manifest);
        long end = known.read(file, channel);
        channel.truncate(end).position(end);
        PendingFile.syncFolder(file.resolveSibling("."));
        return new Notes(known, channel);
      } catch (IOException | RuntimeException e) {
        channel.close();
        throw e;
      }
    }

    /** {@code index} is her code's. */
    public void add(int index, String address) throws IOException {
      long hash = known.hash(index, address);
      if (!known.has(index, hash)) {
        out.write(
            CheckedLines.encode(
                KIND,
                List.of(
                    known.election(), String.valueOf(index), HexFormat.of().toHexDigits(hash))));
      }
    }

    @Override
    public void close() throws IOException {
      try (channel) {
        out.flush();
        channel.force(false);
      }
    }
  }
}
