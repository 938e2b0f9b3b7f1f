package org.quorate.organiser.registrar;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.quorate.base.Require;
import org.quorate.client.orders.AmendmentList;
import org.quorate.organiser.DisplayText;
import org.quorate.organiser.registrar.Register.Change;
import org.quorate.protocol.entries.Amendment;

/**
 * Revocations and replacements that a registrar names for a restore, since her backup lacks them.
 * Each is of the code that the member has in the copy of the record, which may be newer than the
 * backup's.
 *
 * @param inCopy the copy's amendments in their order, then those that counters have kept, and then
 *     those that the other registrar puts back
 * @param kept those that counters have kept. She cannot see them in the copy, so a member whom she
 *     names loses any code that they give her
 * @param requested the first registrar's open requests, if this is the second
 * @param restore a number that is not 0, and tells this restore from others
 */
record RecalledChanges(
    Register register,
    List<Amendment> inCopy,
    Set<Amendment> kept,
    List<Amendment> requested,
    long restore) {
  /**
   * Returns the revocations. They are in one list alone, so another export takes them back. The
   * replacements become pending changes.
   */
  List<AmendmentList.Signed> make(
      List<String> revoked, List<String> onlyReplaced, List<String> cancelled) throws IOException {
    if (!cancelled.isEmpty()) {
      register.requirePaper();
    }
    List<String> replaced =
        Stream.concat(onlyReplaced.stream(), cancelled.stream()).distinct().toList();
    Require.that(
        Collections.disjoint(revoked, replaced),
        "name a member in --revoked or in --replaced, by her last change.");
    for (Change begun : register.journal().pending().values()) {
      String id = begun.holder().id();
      if (hasLostItsSpare(begun)
          && (replaced.contains(id) || register.journal().isRecalled(begun.activate()))) {
        boolean cancels =
            cancelled.contains(id) || register.journal().hasCancelled(begun.activate());
        register.file.onBothDisks(
            () -> {
              register.refused(List.of(begun));
              replace(member(id), cancels);
            });
      }
    }
    List<Holder> named =
        Stream.concat(revoked.stream(), replaced.stream()).map(this::member).toList();

    List<String> news = new ArrayList<>();
    for (Holder member : named) {
      takeFromCopy(member, revoked.contains(member.id())).ifPresent(news::add);
    }
    Require.that(news.isEmpty(), String.join("\n", news));
    if (!replaced.isEmpty()) {
      register.file.onBothDisks(
          () -> {
            for (String id : replaced) {
              replace(member(id), cancelled.contains(id));
            }
          });
    }
    return revoked.stream()
        .map(id -> register.signer.again(new Change(member(id), Amendment.NONE)))
        .toList();
  }

  /**
   * Whether the log has given a pending replacement's spare to another. A restore would drop it.
   */
  private boolean hasLostItsSpare(Change begun) {
    int revoke = begun.holder().index();
    return begun.holder().hasCode()
        && begun.activate() != Amendment.NONE
        && inCopy.stream().noneMatch(step -> step.revoke() == revoke)
        && inCopy.stream().anyMatch(step -> step.activate() == begun.activate());
  }

  private Holder member(String id) {
    return register
        .find(id)
        .filter(Holder::hasCode)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "this file has no code of %s to revoke.".formatted(DisplayText.quoted(id))));
  }

  /**
   * Says so if the copy has changes of hers that the file lacked, since one may be what the
   * registrar remembers.
   */
  private Optional<String> takeFromCopy(Holder member, boolean isRevoked) throws IOException {
    register.noteIfCopy();
    Holder now = member;
    boolean isNews = false;
    for (Amendment step : inCopy) {
      if (now.hasCode() && step.revoke() == now.index()) {
        if (isRevoked && isKeptAndFinal(step)) {
          // She keeps her code in the file, so that the same export can be made again.
          break;
        }
        isNews |= !kept.contains(step);
        Optional<Change> own =
            register.journal().pending(now.id()).filter(one -> one.amendment().equals(step));
        if (own.isPresent()) {
          String id = register.journal().idToBe(now.id());
          register.logged(List.of(own.get()));
          now = HelpDesk.require(register, id);
        } else {
          now = register.follow(now, step.activate(), step.cancels());
        }
      }
    }
    String who = DisplayText.quoted(member.id());
    if (!now.hasCode()) {
      return Optional.of(
          "the copy shows %s as taken off the roll already, so leave her out. If she was added again, this file cannot tell which code she got, and that code can vote: after the restore, name her with `quorate roll correct --spare`."
              .formatted(who));
    }
    return !isNews
        ? Optional.empty()
        : Optional.of(
            "the copy has a new code of %s that this file lacked, and a restore keeps it. If that was her last change, leave her out. Name her again only to revoke that code too."
                .formatted(who));
  }

  /** Whether counters have this revocation, and no later addition, which could be hers. */
  private boolean isKeptAndFinal(Amendment step) {
    return kept.contains(step)
        && step.activate() == Amendment.NONE
        && inCopy.stream()
            .dropWhile(one -> !one.equals(step))
            .noneMatch(one -> kept.contains(one) && one.revoke() == Amendment.NONE);
  }

  private void replace(Holder member, boolean cancels) throws IOException {
    String who = DisplayText.quoted(member.id());
    Optional<Change> begun = register.journal().pending(member.id());
    if (begun.isPresent()) {
      Require.that(
          begun.get().activate() != Amendment.NONE,
          "this file has begun to take "
              + who
              + " off the roll, so leave her out, and add her after the restore.");
      Require.that(
          !cancels || register.journal().hasCancelled(begun.get().activate()),
          "this file has begun a new code for %s, which does not cancel her letters. Name her in --replaced, and run `quorate roll replace --cancel-letters` as soon as the board runs."
              .formatted(who));
      return;
    }
    BitSet free = register.sparesToOffer();
    inCopy.stream()
        .mapToInt(Amendment::activate)
        .filter(one -> one != Amendment.NONE)
        .forEach(free::clear);
    if (register.signer.number() == 2) {
      Amendment asked =
          requested.stream()
              .filter(
                  one ->
                      one.revoke() == member.index()
                          && one.activate() != Amendment.NONE
                          && free.get(one.activate()))
              .findFirst()
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          "give registrar 1's list with --request. If it has no new code for %s, she names that member in --replaced first."
                              .formatted(who)));
      register.recall(member, asked.activate(), asked.cancels());
    } else {
      int spare =
          new FreeSpares(free, register.banding::bandAt, restore)
              .take(register.banding.bandAt(member.index()));
      Require.that(spare != Amendment.NONE, "there are no spare codes left for " + who + ".");
      register.recall(member, spare, cancels);
    }
  }
}
