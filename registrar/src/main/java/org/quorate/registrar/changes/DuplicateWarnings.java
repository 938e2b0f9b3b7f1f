package org.quorate.registrar.changes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quorate.base.PendingFile;
import org.quorate.registrar.store.Register;

/**
 * The signs, in one run of a command, that a newcomer has a code already. {@code --another-person}
 * passes only those that an earlier run has shown. A file beside the register has their hashes.
 */
final class DuplicateWarnings {
  private static final String KIND = "quorate-doubts/1";

  private final Register register;
  private final Path file;
  final boolean anotherPerson;

  /** Each one's words, by its hash. */
  private final Map<String, String> found = new LinkedHashMap<>();

  DuplicateWarnings(Register register, Path secret, boolean anotherPerson) throws IOException {
    this.register = register;
    this.anotherPerson = anotherPerson;
    file = Path.of(secret.toRealPath() + ".doubts");
  }

  void add(String id, String words) {
    found.put(register.hashOf(id + "\n" + words), words);
  }

  /** Takes the refusal of this guard, if it makes one, as a doubt. */
  void unless(String id, Runnable guard) {
    try {
      guard.run();
    } catch (IllegalArgumentException refusal) {
      add(id, String.valueOf(refusal.getMessage()));
    }
  }

  List<String> lines() {
    return found.values().stream().distinct().toList();
  }

  boolean arePassed() throws IOException {
    return found.isEmpty() || (anotherPerson && shown().containsAll(found.keySet()));
  }

  /** Call it if the registrar is about to read {@link #lines}. */
  void noteShown() throws IOException {
    Set<String> all = shown();
    all.addAll(found.keySet());
    PendingFile.replacePrivate(file, (String.join("\n", all) + "\n").getBytes(ISO_8859_1));
  }

  /** A file of another kind counts as empty, so its doubts are shown again. */
  private Set<String> shown() throws IOException {
    List<String> lines = Files.exists(file) ? Files.readAllLines(file, ISO_8859_1) : List.of();
    return new LinkedHashSet<>(lines.indexOf(KIND) == 0 ? lines : List.of(KIND));
  }
}
