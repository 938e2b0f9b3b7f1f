package org.quorate.organiser.registrar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.quorate.organiser.registrar.AddressKind.EMAIL;
import static org.quorate.organiser.registrar.AddressKind.POSTAL;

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
 * The addresses that each code had when it was mailed or printed, as hashes. The mailer notes that,
 * since in a file of codes an address may have been corrected. The help desk reads it, since its
 * own file knows of no such correction.
 */
public final class MailedAddresses {
  private static final String NAME = "mail.addresses";

  private final Manifest manifest;

  /** The first hash in each {@link #slot}. It is 0 for a code that was in no mailing. */
  private final long[] addresses;

  /** Any other hashes in a slot. */
  private final Map<Integer, Set<Long>> further = new HashMap<>();

  private MailedAddresses(Manifest manifest) {
    this.manifest = manifest;
    addresses = new long[2 * manifest.parameters().members()];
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
        && journal.codesSince(EMAIL, holder).stream()
            .anyMatch(code -> wentElsewhere(code, holder.email()));
  }

  /** The same for her postal address. */
  boolean outdatesPostal(Holder holder, ChangeJournal journal) {
    return journal.codesSince(POSTAL, holder).stream()
        .anyMatch(
            code ->
                addresses[slot(POSTAL, code)] != 0
                    && hasAnother(POSTAL, code, holder.details().postalWords()));
  }

  /** Whether a letter to her had this postal address, since she was last given one. */
  boolean hadPostal(Holder holder, Details address, ChangeJournal journal) {
    return journal.codesSince(POSTAL, holder).stream()
        .anyMatch(code -> has(slot(POSTAL, code), hash(code, address.postalWords())));
  }

  /** Whether this code's row had another address, in any mailing. */
  boolean wentElsewhere(int index, String address) {
    return hasAnother(EMAIL, index, plain(address));
  }

  boolean wentTo(int index, String address) {
    return addresses[slot(EMAIL, index)] != 0
        && has(slot(EMAIL, index), hash(index, plain(address)));
  }

  private boolean hasAnother(AddressKind kind, int index, String address) {
    int slot = slot(kind, index);
    return addresses[slot] != 0 && (further.containsKey(slot) || !has(slot, hash(index, address)));
  }

  private static int slot(AddressKind kind, int index) {
    return Math.multiplyExact(2, index) + (kind == EMAIL ? 0 : 1);
  }

  private boolean has(int slot, long hash) {
    return addresses[slot] == hash || further.getOrDefault(slot, Set.of()).contains(hash);
  }

  private static String plain(String cell) {
    return MailAddress.in(cell).orElse("").toLowerCase(Locale.ROOT);
  }

  private long hash(int index, String address) {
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
          if (line.size() != 4
              || !(line.getFirst().equals(EMAIL.noted) || line.getFirst().equals(POSTAL.noted))) {
            throw damaged(file, offset);
          }
          try {
            if (line.get(1).equals(election())) {
              AddressKind kind = line.getFirst().equals(EMAIL.noted) ? EMAIL : POSTAL;
              int slot = slot(kind, Integer.parseInt(line.get(2)));
              long hash = HexFormat.fromHexDigitsToLong(line.get(3));
              if (addresses[slot] == 0) {
                addresses[slot] = hash;
              } else if (addresses[slot] != hash) {
                further.computeIfAbsent(slot, _ -> new HashSet<>()).add(hash);
              }
            }
          } catch (IllegalArgumentException | IndexOutOfBoundsException | ArithmeticException e) {
            throw damaged(file, offset);
          }
        });
  }

  private static IOException damaged(Path file, long offset) {
    return new IOException(
        "%s is damaged at byte %d. Without it, a new code could go to an address that has been corrected. Restore it, or delete it and give each new code its --email."
            .formatted(file, offset));
  }

  /**
   * Adds to the file beside a log of sent mail, or a file of codes. All is on disk once it is
   * closed.
   */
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
      note(EMAIL, index, plain(address));
    }

    /** {@code row} has all her cells. */
    public void addPostal(int index, Details row) throws IOException {
      note(POSTAL, index, row.postalWords());
    }

    private void note(AddressKind kind, int index, String address) throws IOException {
      long hash = known.hash(index, address);
      if (!known.has(slot(kind, index), hash)) {
        out.write(
            CheckedLines.encode(
                kind.noted,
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
