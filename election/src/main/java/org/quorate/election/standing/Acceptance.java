package org.quorate.election.standing;

import java.util.List;
import java.util.Optional;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Require;
import org.quorate.election.Card;
import org.quorate.group.Schnorr;
import org.quorate.group.SigningKey;

/** An organisation's signed word that these are its keys in one vote. */
public final class Acceptance {
  private static final String LABEL = "standing acceptance";
  private static final int MAX_CARD_BYTES = 1024;

  private final Optional<Card> authority;
  private final Optional<Card> replica;
  private final byte[] signature;

  private Acceptance(Optional<Card> authority, Optional<Card> replica, byte[] signature) {
    this.authority = authority;
    this.replica = replica;
    this.signature = signature;
  }

  /** The same cards always give the same bytes. */
  public static Acceptance sign(
      VoteRequest request, Optional<Card> authority, Optional<Card> replica, SigningKey key) {
    byte[] statement = new Acceptance(authority, replica, new byte[0]).statement(request);
    return new Acceptance(authority, replica, key.signRepeatably(LABEL, statement));
  }

  public Optional<Card> authority() {
    return authority;
  }

  public Optional<Card> replica() {
    return replica;
  }

  private byte[] statement(VoteRequest request) {
    return cards(new ByteWriter().raw(request.id())).bytes();
  }

  private ByteWriter cards(ByteWriter out) {
    for (Optional<Card> card : List.of(authority, replica)) {
      out.countedBytes(card.map(Card::encode).orElse(new byte[0]));
    }
    return out;
  }

  /** Refuses it unless that organisation signed it, for its seats in that vote. */
  public void verify(VoteRequest request, Organisation by) {
    Require.that(
        authority.isPresent() == request.authorities().contains(by)
            && replica.isPresent() == request.replicas().contains(by)
            && by.key().verifies(LABEL, statement(request), signature),
        by.name() + " did not sign this acceptance for this vote.");
  }

  public byte[] encode() {
    return cards(new ByteWriter()).raw(signature).bytes();
  }

  public static Acceptance decode(byte[] bytes) {
    return ByteReader.whole(
        "acceptance",
        bytes,
        in -> new Acceptance(card(in), card(in), in.raw(Schnorr.SIGNATURE_BYTES)));
  }

  private static Optional<Card> card(ByteReader in) {
    byte[] bytes = in.countedBytes(MAX_CARD_BYTES);
    return bytes.length == 0 ? Optional.empty() : Optional.of(Card.decode(bytes));
  }
}
