package org.quorate.election;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.tlog.Sha256;

/**
 * What an authority's keys have signed, kept beside the key file.
 *
 * <p>It keeps the authority from signing two drafts for one definition, which would be two
 * elections with the same escrow keys, and with the same credentials wherever their rolls agree. It
 * also shows which elections still need the keys.
 */
public final class SigningRecord {
  private static final String KIND = "signing-record";

  private SigningRecord() {}

  /**
   * Notes durably, beside the key file, that this draft is about to be signed, or refuses it.
   * Returns false if it was noted already.
   */
  public static boolean claim(Path keyFile, Manifest.Draft draft) throws IOException {
    String name = fingerprint(draft.definition());
    byte[] hash = Sha256.of(draft.encode());
    List<Path> noted =
        folders(keyFile).stream()
            .map(folder -> folder.resolve(name))
            .filter(Files::exists)
            .toList();
    for (Path file : noted) {
      if (!Arrays.equals(hash, HexFields.read(file, fields -> fields.expect(KIND).get("draft")))) {
        throw new IllegalStateException(
            "these keys have signed this definition with another roll or other escrow keys. Ask the"
                + " organiser to define the election again.");
      }
    }
    Path file = folder(keyFile).resolve(name);
    if (!noted.contains(file)) {
      byte[] title = draft.definition().title().getBytes(StandardCharsets.UTF_8);
      new HexFields(KIND).put("draft", hash).put("title", title).writeSecret(file);
    }
    if (noted.isEmpty()) {
      NotYetNote.writeBesideKeys(keyFile, draft.definition());
    }
    return noted.isEmpty();
  }

  /** Whether the record shows this definition, as it does on the machine that signed it. */
  public static boolean shows(Path keyFile, Definition definition) throws IOException {
    return all(keyFile).containsKey(fingerprint(definition));
  }

  /** The other definitions that these keys have signed: a description for each fingerprint. */
  public static SortedMap<String, String> others(Path keyFile, Definition definition)
      throws IOException {
    SortedMap<String, String> others = all(keyFile);
    others.remove(fingerprint(definition));
    return others;
  }

  private static SortedMap<String, String> all(Path keyFile) throws IOException {
    SortedMap<String, String> signed = new TreeMap<>();
    for (Path folder : folders(keyFile)) {
      try (Stream<Path> files = Files.isDirectory(folder) ? Files.list(folder) : Stream.empty()) {
        for (Path file : files.toList()) {
          String name = file.getFileName().toString();
          if (name.matches("[0-9a-f]{64}")) {
            signed.put(name, describe(file));
          }
        }
      }
    }
    return signed;
  }

  private static String describe(Path file) throws IOException {
    String when = "signed " + Files.getLastModifiedTime(file).toString().substring(0, 10);
    try {
      byte[] title = HexFields.read(file, fields -> fields.get("title"));
      return SafeText.blanked(new String(title, StandardCharsets.UTF_8)) + ", " + when;
    } catch (IllegalArgumentException olderOrDamaged) {
      return when;
    }
  }

  /**
   * The record is beside the file itself, where every link to it leads. Releases up to 0.4.0 wrote
   * it beside the name that they were given.
   */
  private static List<Path> folders(Path keyFile) throws IOException {
    return List.of(folder(keyFile), Path.of(keyFile + ".signed"));
  }

  /** Where notes of what these keys have signed are written. It may not exist yet. */
  public static Path folder(Path keyFile) throws IOException {
    return Path.of(keyFile.toRealPath() + ".signed");
  }

  private static String fingerprint(Definition definition) {
    return HexFormat.of().formatHex(definition.hash());
  }
}
