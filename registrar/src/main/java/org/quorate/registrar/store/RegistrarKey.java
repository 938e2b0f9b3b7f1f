package org.quorate.registrar.store;

import java.util.List;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.registrar.store.Register.Change;

/** Signs the changes in a {@link Register}'s journal, with the key in its head. */
public final class RegistrarKey {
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
  public int number() {
    return credential.member() == manifest.definition().registrarIndex(1) ? 1 : 2;
  }

  /**
   * Her signature on a pending change. An amendment does not name the member, but this differs for
   * each, so the log shows whether it was this file that got a spare or a copy of it.
   */
  public byte[] signature(Change change) {
    return change.amendment().sign(manifest, key, register.journal().mark(change));
  }
}
