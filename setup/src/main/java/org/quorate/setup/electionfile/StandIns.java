package org.quorate.setup.electionfile;

import java.util.HashMap;
import java.util.Map;
import org.quorate.election.Card;
import org.quorate.election.Keyring;

/** Throwaway cards, with which an election file can be read before anyone has joined. */
public final class StandIns implements ElectionFile.Cards {
  private final Map<String, Card> made = new HashMap<>();

  @Override
  public Card of(String role, int number) {
    return made.computeIfAbsent(role + number, _ -> Keyring.generate(role).card());
  }

  /** Counts as one a card that was made elsewhere. */
  void add(Card card) {
    made.put(card.fingerprint(), card);
  }

  public boolean made(Card card) {
    return made.containsValue(card);
  }

  public boolean stoodInFor(String role, int number) {
    return made.containsKey(role + number);
  }
}
