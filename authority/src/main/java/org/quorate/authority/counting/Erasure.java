package org.quorate.authority.counting;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.quorate.authority.identity.Authority;
import org.quorate.authority.journal.JournalRoutes;
import org.quorate.base.DataFolder;
import org.quorate.base.Fatal;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ElectionFolder;
import org.quorate.election.SigningRecord;
import org.quorate.protocol.tally.CountFinder;

/** Destroys the secrets that could still reveal an authority's share of each ballot. */
public final class Erasure {
  /** How much of a fingerprint or an id names an election. */
  private static final int DIGITS = 16;

  private static final Pattern SUMS = Pattern.compile("sums-([0-9a-f]{16})");

  private Erasure() {}

  /**
   * Erases the mask seed and Diffie-Hellman keys from the key file, and deletes the saved sums and
   * the registrars' journals. The node must be stopped. Safe to repeat.
   *
   * @param force erase even if the data folder does not show a final result
   * @param over names each other election that has used these keys, which the operator knows to be
   *     finished or abandoned
   */
  public static void erase(
      ElectionFolder election, Path keyFile, Path data, boolean force, List<String> over)
      throws IOException {
    AuthorityKeyring keys = AuthorityKeyring.read(keyFile);
    Authority self =
        new Authority(election, keys, keys.numberEvenIfErasedIn(election.definition()));
    try (DataFolder folder = DataFolder.open(data)) {
      folder.claim("authority", self.manifest().idHex(), self.number());
      CounterFiles counterFiles = new CounterFiles(self, folder, null, Fatal::stop);
      if (!self.secrets().isErased()) {
        requireOver(otherElections(self, keyFile, data), over);
        if (!force && !resultStands(counterFiles, new CountFinder(self.parameters()))) {
          throw new IllegalStateException(
              data
                  + " does not show a final result, and the count may need these keys. Run the"
                  + " authority until its result is final. On a machine that did not run the"
                  + " counter, check with quorate result and then pass --force.");
        }
        AuthorityKeyring.erase(keyFile);
      }
      counterFiles.deleteCheckpoint();
      new JournalRoutes(self, counterFiles).delete();
    }
  }

  /** Those that the keys have signed, and those that were counted in this data folder. */
  private static SortedMap<String, String> otherElections(Authority self, Path keyFile, Path data)
      throws IOException {
    SortedMap<String, String> others = SigningRecord.others(keyFile, self.definition());
    try (Stream<Path> files = Files.list(data)) {
      files
          .map(file -> SUMS.matcher(file.getFileName().toString()))
          .filter(Matcher::matches)
          .map(sums -> sums.group(1))
          .filter(id -> !self.manifest().idHex().startsWith(id))
          .forEach(id -> others.put(id, "an election id, with sums in " + data));
    }
    return others;
  }

  private static void requireOver(SortedMap<String, String> others, List<String> over) {
    SortedMap<String, String> left = new TreeMap<>(others);
    for (String given : over) {
      String name = given.strip().toLowerCase(Locale.ROOT);
      if (name.length() < DIGITS || others.keySet().stream().noneMatch(n -> n.startsWith(name))) {
        throw new IllegalArgumentException(
            given + " names no other election of these keys. Give its first 16 digits or more.");
      }
      left.keySet().removeIf(other -> other.startsWith(name));
    }
    if (!left.isEmpty()) {
      StringBuilder text = new StringBuilder("nothing was erased: these keys also serve\n");
      left.forEach((name, what) -> text.append("  %.16s  %s\n".formatted(name, what)));
      throw new IllegalStateException(
          text
              + "Without them this authority can neither issue masks nor open its sums there. Once"
              + " each of these is over, name it with --finished DIGITS or --abandoned DIGITS.");
    }
  }

  private static boolean resultStands(CounterFiles counterFiles, CountFinder finder) {
    return counterFiles.loadEvidence().isEmpty()
        && counterFiles
            .loadCheckpoint()
            .filter(saved -> saved.ledger().count().outcome(finder).state() == Outcome.State.FINAL)
            .isPresent();
  }
}
