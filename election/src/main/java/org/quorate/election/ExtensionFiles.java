package org.quorate.election;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.quorate.base.PendingFile;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.entries.ExtensionSignature;

/** The {@code extensions} folder of an election or data folder: a file for each signature. */
public record ExtensionFiles(Manifest manifest, Path parent) {
  private static final int MAX_BYTES = 256;
  private static final Pattern NAME = Pattern.compile("(\\d{1,3})-(\\d{1,18})");

  private Path folder() {
    return parent.resolve("extensions");
  }

  public Path file(ExtensionSignature signature) {
    return folder().resolve(signature.authority() + "-" + signature.deadline().toEpochMilli());
  }

  /** Returns once the signature is on stable storage. */
  public void write(ExtensionSignature signature) throws IOException {
    PendingFile.createFolder(folder());
    PendingFile.replace(file(signature), signature.encode());
  }

  /** A file of the folder, and whose signature on which deadline its name says that it is. */
  public record Listed(Path file, int authority, Instant deadline) {}

  /** Empty if there is no such folder. Throws if there may be one that cannot be read. */
  public List<Listed> list() throws IOException {
    if (Files.notExists(folder(), LinkOption.NOFOLLOW_LINKS)) {
      return List.of();
    }
    List<Listed> all = new ArrayList<>();
    try (Stream<Path> files = Files.list(folder())) {
      for (Path file : files.toList()) {
        Matcher name = NAME.matcher(file.getFileName().toString());
        if (name.matches()) {
          Instant deadline = Instant.ofEpochMilli(Long.parseLong(name.group(2)));
          all.add(new Listed(file, Integer.parseInt(name.group(1)), deadline));
        }
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    return all;
  }

  /** Throws unless the file can be read, and holds a signature for this election. */
  public ExtensionSignature read(Path file) throws IOException {
    byte[] bytes = SmallFile.read(file, MAX_BYTES);
    try {
      return ExtensionSignature.decode(manifest, bytes);
    } catch (IllegalArgumentException e) {
      byte[] form = new ExtensionSignature(1, Instant.EPOCH, new byte[Sizes.SIGNATURE]).encode();
      throw NotSignedHere.orDamaged(file, bytes, form, e);
    }
  }
}
