package org.quorate.desk.prepare;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.quorate.base.PendingFile;
import org.quorate.base.Require;
import org.quorate.election.standing.Organisation;
import org.quorate.registrar.DeskRefusal;

/** The organisations with which each new vote begins, as a file of their lines. Thread-safe. */
public final class UsualOrganisations {
  private static final int MOST = 64;

  private final Path file;
  private List<Organisation> all;

  UsualOrganisations(Path file) throws IOException {
    this.file = file;
    all = Files.exists(file) ? Organisation.readAll(file) : List.of();
  }

  /** The first are preferred as authorities. */
  public synchronized List<Organisation> all() {
    return all;
  }

  /** Whether a vote among them could lose an authority and a replica. */
  public boolean areEnough() {
    return ElectionDraft.authoritiesAmong(all()).size() >= 3;
  }

  /**
   * Puts some in the place of one, or at the end. It changes nothing unless it can do all of that.
   *
   * @param out the line of the one that leaves, or empty
   */
  public synchronized void change(String out, List<Organisation> in) throws IOException {
    List<Organisation> next = new ArrayList<>(all);
    int place = out.isEmpty() ? next.size() : next.indexOf(Organisation.parse(out));
    DeskRefusal.unless(place >= 0, DeskRefusal.Reason.CHANGED_MEANWHILE);
    if (!out.isEmpty()) {
      next.remove(place);
    }
    for (Organisation one : in) {
      if (!next.contains(one)) {
        for (Organisation other : next) {
          Require.that(
              !other.resembles(one),
              "%s and %s share a name, an address or a key. Put the new line in place of the old."
                  .formatted(other.name(), one.name()));
        }
        next.add(place++, one);
      }
    }
    Require.that(next.size() <= MOST, "a desk keeps at most " + MOST + " organisations.");
    PendingFile.replace(
        file, next.stream().map(one -> one.line() + "\n").collect(joining()).getBytes(UTF_8));
    all = List.copyOf(next);
  }
}
