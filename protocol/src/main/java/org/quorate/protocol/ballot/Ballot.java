package org.quorate.protocol.ballot;

import java.util.List;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.roll.MemberMessage;

/**
 * A ballot of any version, without the member's signature that ends its log entry. Holding one
 * shows only that it is well formed; {@link BallotVerifier} shows that it is valid.
 */
public interface Ballot {
  SessionName name();

  /** One for each authority, in order. */
  List<Slot> slots();

  /** The sealer's signature. */
  byte[] seal();

  /** The log entry, up to the member's signature. */
  byte[] unsigned();

  default int member() {
    return name().member();
  }

  default int sealer() {
    return name().sealer();
  }

  /** Returns the log entry: the ballot and the member's signature on it. */
  default byte[] sign(Manifest manifest, MemberKey key) {
    return MemberMessage.all(
            manifest, Label.BALLOT, List.of(new MemberMessage.Draft(key, unsigned())))
        .getFirst();
  }
}
