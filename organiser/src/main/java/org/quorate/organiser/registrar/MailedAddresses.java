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
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.quorate.base.PendingFile;
import org.quorate.organiser.members.MailAddress;
import org.quorate.organiser.members.MemberIds;
import org.quorate.protocol.definition.Manifest;
import org.quorate.tlog.Sha256;

/**
 * Where each member's code was last mailed, as hashes. The mailer notes that beside the file of
 * codes, in which an address may have been corrected. The help desk reads it, since its own file
 * knows of no such correction.
 */
public final class MailedAddresses {
  private static final String NAME = "mail.addresses";
  private static final String KIND = "quorate-mailed/1";

  private final Manifest manifest;
  private final Map<Long, Long> last = new HashMap<>();

  private MailedAddresses(Manifest manifest) {
    this.manifest = manifest;
  }

  /** What a later folder has of a member replaces what an earlier one has. */
  static MailedAddresses in(Collection<Path> folders, Manifest manifest) throws IOException {
    MailedAddresses mailed = new MailedAddresses(manifest);
    for (Path folder : folders) {
      Path file = folder.resolve(NAME);
      if (Files.exists(file)) {
        try (FileChannel channel = FileChannel.open(file)) {
          var _ = read(file, channel, mailed.last::put);
        }
      }
    }
    return mailed;
  }

  /** Whether her code was last mailed to another address than this record's. */
  boolean outdates(Holder holder) {
    Long address = last.get(memberKey(manifest, holder.id(), holder.index()));
    return address != null && address != addressKey(manifest, holder.id(), holder.email());
  }

  /** Her place in the roll stays out, since it would show who has voted. */
  private static long memberKey(Manifest manifest, String id, int index) {
    return key(manifest, id, index < manifest.definition().members() ? "first" : "later");
  }

  private static long addressKey(Manifest manifest, String id, String cell) {
    return key(manifest, id, "to " + MailAddress.in(cell).orElse("").toLowerCase(Locale.ROOT));
  }

  private static long key(Manifest manifest, String id, String what) {
    String text = String.join("\n", manifest.idHex(), MemberIds.likeness(id), what);
    return ByteBuffer.wrap(Sha256.of(text.getBytes(UTF_8))).getLong();
  }

  private static long read(Path file, FileChannel channel, BiConsumer<Long, Long> visitor)
      throws IOException {
    return CheckedLines.read(
        channel,
        (offset, line) -> {
          if (line.size() != 3
              || !line.getFirst().equals(KIND)
              || !(line.get(1).matches("\\p{XDigit}{16}")
                  && line.get(2).matches("\\p{XDigit}{16}"))) {
            throw new IOException(
                "%s is damaged at byte %d. Without it, a new code could go to an address that has been corrected. Restore it, or delete it and give each new code its --email."
                    .formatted(file, offset));
          }
          visitor.accept(
              HexFormat.fromHexDigitsToLong(line.get(1)),
              HexFormat.fromHexDigitsToLong(line.get(2)));
        });
  }

  /** Adds to the file beside a file of codes. All is on disk once it is closed. */
  public static final class Notes implements AutoCloseable {
    private final Manifest manifest;
    private final FileChannel channel;
    private final OutputStream out;

    private Notes(Manifest manifest, FileChannel channel) {
      this.manifest = manifest;
      this.channel = channel;
      out = new BufferedOutputStream(Channels.newOutputStream(channel));
    }

    public static Notes beside(Path codes, Manifest manifest) throws IOException {
      Path file = codes.toRealPath().resolveSibling(NAME);
      FileChannel channel =
          FileChannel.open(
              file,
              Set.of(CREATE, READ, WRITE),
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      try {
        channel.lock();
        long end = read(file, channel, (_, _) -> {});
        channel.truncate(end).position(end);
        PendingFile.syncFolder(file.resolveSibling("."));
        return new Notes(manifest, channel);
      } catch (IOException | RuntimeException e) {
        channel.close();
        throw e;
      }
    }

    /** {@code index} is her code's. */
    public void add(String id, int index, String address) throws IOException {
      HexFormat hex = HexFormat.of();
      out.write(
          CheckedLines.encode(
              KIND,
              List.of(
                  hex.toHexDigits(memberKey(manifest, id, index)),
                  hex.toHexDigits(addressKey(manifest, id, address)))));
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
