package org.quorate.organiser.registrar;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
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
 * @param inCopy the copy's amendments in their order, and then those that the other registrar puts
 *     back
 * @param requested the first registrar's open requests, if this is the second
 * @param restore a number that is not 0, and tells this restore from others
 */
record RecalledChanges(
    Register register, List<Amendment> inCopy, List<Amendment> requested, long restore) {
  /**
   * Returns the revocations. They are in one list alone, so another export takes them back. The
   * replacements become pending changes.
   */
  List<AmendmentList.Signed> make(List<String> revoked, List<String> replaced) throws IOException {
    Require.that(
        Collections.disjoint(revoked, replaced),
        "name a member in --revoked or in --replaced, by her last change.");
    List<Holder> named =
        Stream.concat(revoked.stream(), replaced.stream()).map(this::member).toList();

    List<String> news = new ArrayList<>();
    for (Holder member : named) {
      takeFromCopy(member).ifPresent(news::add);
    }
    Require.that(news.isEmpty(), String.join("\n", news));
    if (!replaced.isEmpty()) {
      register.file.onBothDisks(
          () -> {
            for (String id : replaced) {
              replace(member(id));
            }
          });
    }
    return revoked.stream()
        .map(id -> register.signer.again(new Change(member(id), Amendment.NONE)))
        .toList();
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
  private Optional<String> takeFromCopy(Holder member) throws IOException {
    register.noteIfCopy();
    Holder now = member;
    for (Amendment step : inCopy) {
      if (now.hasCode() && step.revoke() == now.index()) {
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
          "the copy shows %s as taken off the roll already, so leave her out. If she was added again, this file cannot tell which code she got."
              .formatted(who));
    }
    return now.index() == member.index()
        ? Optional.empty()
        : Optional.of(
            "the copy has a new code of %s that this file lacked, and a restore keeps it. If that was her last change, leave her out. Name her again only to revoke that code too."
                .formatted(who));
  }

  private void replace(Holder member) throws IOException {
    String who = DisplayText.quoted(member.id());
    Optional<Change> begun = register.journal().pending(member.id());
    if (begun.isPresent()) {
      Require.that(
          begun.get().activate() != Amendment.NONE,
          "this file has begun to take "
              + who
              + " off the roll, so leave her out, and add her after the restore.");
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
      register.recall(member, spare, false);
    }
  }
}
