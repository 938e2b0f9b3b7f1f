package org.quorate.replica.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.quorate.base.Require;
import org.quorate.client.orders.AmendmentList;
import org.quorate.client.orders.LogMarks;
import org.quorate.client.orders.LostAmendments;
import org.quorate.client.orders.LostAmendments.Chain;
import org.quorate.client.orders.LostAmendments.Fate;
import org.quorate.client.orders.SignedAmendments;
import org.quorate.client.reading.CredentialStates;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.entries.LogRule;
import org.quorate.replica.worker.HeadSurvey;
import org.quorate.tlog.TreeHead;

/**
 * What a restore is given of the registrars' amendments. Those that the copy lacks become the end
 * of the restored log, so no revoked code can vote before its revocation is back.
 *
 * @param files an {@link AmendmentList} from each registrar
 * @param lost the operator's word that a registrar's newest file is lost
 * @param say is told what the restored log gains and lacks
 */
public record RegistrarsLists(List<Path> files, boolean lost, Consumer<String> say) {
  private static final String IF_LOST =
      " If her newest file is lost, add --registrar-file-lost: a code that she revoked after the copy was made can then vote.";

  /**
   * Appends what the log lacks, or throws if that cannot be known. Returns the lists used.
   *
   * @param base the head that each list must be written for
   */
  List<AmendmentList> complete(ExtendedLog log, TailRules rules, TreeHead base) throws IOException {
    int registrars = rules.manifest().definition().registrars();
    if (registrars == 0) {
      return List.of();
    }
    if (lost && files.isEmpty()) {
      say.accept("Any amendment that the copy lacks is lost.");
      return List.of();
    }
    CredentialStates states = log.states();
    if (states.closed()) {
      return List.of();
    }
    List<AmendmentList> lists = read(rules, registrars, base);
    SignedAmendments signed = new SignedAmendments(registrars, lists);
    List<Amendment> history = signed.history(states);
    LostAmendments missing = new LostAmendments(history, states);
    List<Chain> wanted = new ArrayList<>(missing.with(Fate.DUE));
    wanted.addAll(missing.with(Fate.MOOT));
    boolean unsigned = wanted.removeIf(chain -> !chain.steps().stream().allMatch(signed::isWhole));
    Require.that(
        lost || (!unsigned && signed.accountFor(states)),
        "a list of amendments is from an old copy of its registrar's file, since it lacks some that were logged. She must run `quorate roll export` with the newest, or with the other registrar's list as --request."
            + IF_LOST);
    if (unsigned) {
      // An addition may be of a person whose revocation cannot be put back.
      wanted.removeIf(Chain::adds);
    }
    Set<Amendment> steps = new HashSet<>();
    wanted.forEach(chain -> steps.addAll(chain.steps()));
    putBack(history.stream().filter(steps::contains).toList(), signed, log);
    if (signed.unanswered(states) > 0) {
      say.accept(
          "Requests that only one registrar's list has: %d. They are not put back. If the other has carried one out, her list is from a backup: restore again with a list from her newest file, or have her name that member in `roll export --revoked` or `--replaced`."
              .formatted(signed.unanswered(states)));
    }
    if (wanted.size() < missing.chains().size()) {
      say.accept(
          "Members whose amendments cannot be put back: %d. `quorate roll waiting` names them to the registrar."
              .formatted(missing.chains().size() - wanted.size()));
    }
    return lists;
  }

  /** An interrupted change may be one that the board would have refused, and is then left out. */
  private void putBack(List<Amendment> wanted, SignedAmendments signed, ExtendedLog log)
      throws IOException {
    int refused = 0;
    for (Amendment one : wanted) {
      byte[] entry = signed.entry(one);
      LogRule.Fit fit = log.fit(entry);
      if (fit.now()) {
        log.append(List.of(entry));
      } else {
        Require.that(
            lost || !signed.wasLogged(one),
            "an amendment that was logged cannot be put back: %s. To go on without it, add --registrar-file-lost: the code that it revoked can then vote."
                .formatted(fit.cause()));
        refused++;
      }
    }
    say.accept(
        "Amendments that the copy lacked, and that are put back: %d."
            .formatted(wanted.size() - refused));
    if (refused > 0) {
      say.accept(
          "Interrupted changes that the board would refuse, and that are left out: %d. The registrar sees why if she repeats her command."
              .formatted(refused));
    }
  }

  /**
   * Throws unless the board has confirmed nothing since each list was made. Call it after the
   * survey, so that the replicas which show that are the ones that it heard.
   */
  void requireNewest(List<AmendmentList> lists, Definition definition, HeadSurvey survey)
      throws IOException {
    if (lost || lists.isEmpty()) {
      return;
    }
    List<Long> now = survey.marks();
    for (int i = 0; i < lists.size(); i++) {
      Require.that(
          LogMarks.stoodStill(definition, lists.get(i).marks(), now),
          "%s may lack later amendments: too few replicas have run unchanged since it was written. Start every replica that can run, and at least %d, on an empty folder if need be. Then have the registrar run `quorate roll export` again, and restart none until all are restored."
                  .formatted(files.get(i), LogMarks.fewest(definition))
              + IF_LOST);
    }
  }

  private List<AmendmentList> read(TailRules rules, int registrars, TreeHead base)
      throws IOException {
    List<AmendmentList> lists = new ArrayList<>();
    for (Path file : files) {
      AmendmentList list = AmendmentList.read(file, rules.manifest(), rules.files());
      Require.that(
          list.copy().equals(Optional.of(base)),
          file
              + " was not written for this copy of the record, and may lack later amendments. The registrar must run `quorate roll export` for this one, and not for another copy, with her newest file. If she did, she and you reached different counters: start the authorities, and have her run the same command again.");
      lists.add(list);
    }
    for (int k = 1; k <= registrars && !lost; k++) {
      int wanted = k;
      Require.that(
          lists.size() >= registrars || lists.stream().anyMatch(list -> list.registrar() == wanted),
          "the copy may lack the last amendments to the roll. Have %s run `quorate roll export` for this copy, and give her file with --amendments. A board that still has a quorum needs no restore."
                  .formatted(registrars == 1 ? "the registrar" : "registrar " + k)
              + IF_LOST);
    }
    return lists;
  }
}
