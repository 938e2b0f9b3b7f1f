package org.quorate.organiser.registrar;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.quorate.client.orders.AmendmentList;
import org.quorate.organiser.registrar.Register.Change;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.tlog.TreeHead;

/** Signs the changes in a {@link Register}'s journal, with the key in its head. */
final class RegistrarKey {
  private final Register register;
  private final Manifest manifest;
  private final Credential credential;
  private final MemberKey key;

  RegistrarKey(Register register, List<String> head, Manifest manifest) {
    this.register = register;
    this.manifest = manifest;
    credential = RegisterFormat.key(head, manifest);
    key = MemberKey.derive(manifest, List.of(credential)).getFirst();
  }

  /** Which of two registrars keeps this file, or 1 for the only one. */
  int number() {
    return credential.member() == manifest.definition().registrarIndex(1) ? 1 : 2;
  }

  /**
   * Her signature on a pending change. An amendment does not name the member, but this differs for
   * each, so the log shows whether it was this file that got a spare or a copy of it.
   */
  byte[] signature(Change change) {
    return change.amendment().sign(manifest, key, register.journal().mark(change));
  }

  /** Her signature on an amendment that the journal lacks. */
  byte[] signature(Amendment amendment) {
    return amendment.sign(manifest, key);
  }

  /** Every amendment that she has signed and not seen refused. */
  AmendmentList list(Optional<TreeHead> copy) {
    List<AmendmentList.Signed> all = new ArrayList<>();
    // A change with no entry is from an earlier release, and so is older than the rest.
    KeptEntry none = new KeptEntry(new byte[0], 0, 0);
    register.journal().logged().stream()
        .sorted(Comparator.comparing(change -> entryOf(change).orElse(none), KeptEntry.AS_LOGGED))
        .forEachOrdered(change -> all.add(signed(change, true, false)));
    register
        .journal()
        .pending()
        .values()
        .forEach(change -> all.add(signed(change, false, SecondCodes.bars(register, change))));
    register
        .journal()
        .withdrawn()
        .forEach(one -> all.add(signed(one.change(), false, !one.change().holder().hasCode())));
    return new AmendmentList(number(), copy, all);
  }

  private AmendmentList.Signed signed(Change change, boolean logged, boolean givenUp) {
    Optional<KeptEntry> kept = entryOf(change);
    return new AmendmentList.Signed(
        change.amendment(),
        logged,
        kept.filter(_ -> logged)
            .map(one -> Amendment.signatureIn(one.entry(), number()))
            .orElseGet(() -> signature(change)),
        kept.filter(_ -> manifest.definition().registrars() == 2)
            .map(one -> Amendment.signatureIn(one.entry(), AmendmentList.otherThan(number()))),
        givenUp);
  }

  private Optional<KeptEntry> entryOf(Change change) {
    return Optional.ofNullable(register.journal().entries().get(change.amendment()));
  }

  /** The signature that a lost copy gave this change, if her row was the same there. */
  AmendmentList.Signed again(Change lost) {
    return new AmendmentList.Signed(
        lost.amendment(),
        true,
        lost.amendment().sign(manifest, key, ChangeJournal.markOf(ChangeJournal.fields(lost))));
  }

  byte[] sign(AmendmentList list) {
    return list.encode(manifest, key);
  }
}
