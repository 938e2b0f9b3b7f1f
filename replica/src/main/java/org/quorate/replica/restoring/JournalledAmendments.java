package org.quorate.replica.restoring;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import org.quorate.boardclient.journal.JournalReader;
import org.quorate.boardclient.orders.LostAmendments;
import org.quorate.boardclient.orders.LostAmendments.Fate;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.journal.JournalAuthor;
import org.quorate.protocol.journal.JournalKeeper;
import org.quorate.replica.worker.HeadSurvey;

/**
 * The amendments in the registrars' journals. Those that a copy lacks become the end of the
 * restored log, so no revoked code can vote before its revocation is back.
 *
 * @param entries in the order in which they were logged, or were to be
 * @param doubt why some may be missing, if too few authorities have the journal
 */
record JournalledAmendments(SequencedMap<Amendment, byte[]> entries, Optional<String> doubt) {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final String OTHERWISE =
      " To go on all the same, add registrar to --without. A code that was revoked after the copy was made may then vote.";

  /** Asks every counter, unless the log can take no more amendments. */
  static JournalledAmendments fetch(ExtendedLog log, TailRules rules, HeadSurvey survey)
      throws IOException {
    Definition definition = rules.manifest().definition();
    SequencedMap<Amendment, byte[]> entries = new LinkedHashMap<>();
    if (definition.registrars() == 0 || log.states().closed()) {
      return new JournalledAmendments(entries, Optional.empty());
    }
    if (definition.version() < 3) {
      return new JournalledAmendments(
          entries,
          Optional.of(
              "the authorities keep no journal for an election of this version, so the copy may lack amendments. Release 0.6.0 restores it with the registrar's list."
                  + OTHERWISE));
    }
    Optional<String> doubt = Optional.empty();
    // The last registrar stores each entry before it is posted, and the first only afterwards.
    for (int k = definition.registrars(); k >= 1; k--) {
      JournalAuthor author = JournalAuthor.of(rules.manifest(), rules.files(), k);
      JournalReader reader = new JournalReader(author, survey.network(), TIMEOUT);
      survey.askCounters(reader::question, reader::take);
      reader.amendments().forEach(entry -> entries.putIfAbsent(Amendment.claimed(entry), entry));
      int needed = JournalKeeper.quorum(definition);
      if (k == definition.registrars() && reader.witnesses() < needed) {
        doubt =
            Optional.of(
                "%d of the authorities that answered have the register's journal, and %d must, or the copy may lack amendments. Start the authorities. If that does not help, have %s run `quorate roll repost`, which gives them the journal."
                        .formatted(
                            reader.witnesses(), needed, k == 1 ? "the registrar" : "registrar " + k)
                    + OTHERWISE);
      }
    }
    return new JournalledAmendments(entries, doubt);
  }

  /** Those that are not in effect on this log. */
  List<byte[]> lackedBy(ExtendedLog log) throws IOException {
    if (entries.isEmpty()) {
      return List.of();
    }
    CredentialStates states = log.states();
    return entries.entrySet().stream()
        .filter(one -> !LostAmendments.isInEffect(one.getKey(), states))
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Appends those that the log lacks and can take. Returns what to tell the operator. */
  List<String> putBack(ExtendedLog log) throws IOException {
    int lacked = lackedBy(log).size();
    if (lacked == 0) {
      return List.of();
    }
    LostAmendments lost = new LostAmendments(List.copyOf(entries.keySet()), log.states());
    Set<Amendment> wanted = new HashSet<>();
    for (Fate fate : List.of(Fate.DUE, Fate.MOOT)) {
      lost.with(fate).forEach(chain -> wanted.addAll(chain.steps()));
    }
    long before = log.size();
    for (Map.Entry<Amendment, byte[]> one : entries.entrySet()) {
      if (wanted.contains(one.getKey()) && log.fit(one.getValue()).now()) {
        log.append(List.of(one.getValue()));
      }
    }
    long added = log.size() - before;
    List<String> notes = new ArrayList<>();
    notes.add("Amendments that the copy lacked, and that are put back: %d.".formatted(added));
    if (added < lacked) {
      notes.add(
          "Amendments that the log cannot take, and that are left out: %d. The registrar sees why with `quorate roll waiting`, or when she repeats her command."
              .formatted(lacked - added));
    }
    return notes;
  }
}
