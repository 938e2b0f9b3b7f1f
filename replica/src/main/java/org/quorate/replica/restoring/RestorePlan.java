package org.quorate.replica.restoring;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.quorate.replica.sequencer.RestoredLog;
import org.quorate.replica.sequencer.SequencerStanding;
import org.quorate.replica.worker.HeadSurvey;

/**
 * The log that a board is restored to, once every node has been asked. In order, it has the copy,
 * its tail, the last entries that a counter has kept, those under any later head that a node has
 * saved, and the rest of the journal's amendments.
 *
 * @param standings what the old sequencers said
 * @param notes what to tell the operator
 */
record RestorePlan(
    ExtendedLog log, OldBoard old, Map<String, SequencerStanding> standings, List<String> notes) {

  /** Throws IllegalArgumentException or IllegalStateException if the board must not be restored. */
  static RestorePlan make(TailRules rules, List<byte[]> tail, int self, int era, HeadSurvey survey)
      throws IOException {
    ExtendedLog log = new ExtendedLog(rules);
    log.append(tail);
    long copied = log.size();
    log.append(survey.entriesAfter(log.frontier()));
    JournalledAmendments journal = JournalledAmendments.fetch(log, rules, survey);
    Optional<String> refusal = journal.doubt().filter(_ -> !survey.goesWithoutRegistrar());
    while (true) {
      List<byte[]> proven = List.copyOf(log.tail());
      long size = log.size();
      List<String> notes = new ArrayList<>();
      if (size > copied) {
        notes.add(
            "Entries that the copy lacked, and that the authorities had kept: %d."
                .formatted(size - copied));
      }
      notes.addAll(journal.putBack(log));
      if (journal.doubt().isPresent()) {
        notes.add("Any other amendment that the copy lacks is lost.");
      }
      long round = RestoredLog.round(log.size(), era);
      OldBoard old = new OldBoard(rules.manifest(), self, survey, log, size, round);
      try {
        RestorePlan plan = new RestorePlan(log, old, old.check(), notes);
        if (refusal.isPresent()) {
          throw new IllegalStateException(refusal.get());
        }
        return plan;
      } catch (OldBoard.HeadNotHeld lacked) {
        log = new ExtendedLog(rules);
        log.append(proven);
        List<byte[]> extensions =
            PossibleExtensions.ask(rules.manifest(), survey.network(), log.deadline());
        log.append(
            MissingEntries.find(log.frontier(), lacked.head, journal.lackedBy(log), extensions)
                .orElseThrow(
                    () ->
                        new IllegalArgumentException(
                            lacked.getMessage()
                                + refusal.map(why -> "\nAlso, " + why).orElse(""))));
      }
    }
  }
}
