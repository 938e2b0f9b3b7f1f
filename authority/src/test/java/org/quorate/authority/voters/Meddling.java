package org.quorate.authority.voters;

import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.quorate.lab.fixture.memory.Altered;
import org.quorate.protocol.masking.Delivery;

/** What sealer 1 does to every note but its own. */
enum Meddling implements UnaryOperator<Delivery> {
  DROP,
  SWAP,
  SPOIL,
  CUT;

  @Override
  public Delivery apply(Delivery real) {
    SortedMap<Integer, byte[]> notes = new TreeMap<>(real.notes());
    SortedMap<Integer, byte[]> others = notes.tailMap(2);
    switch (this) {
      case DROP -> others.clear();
      case SWAP -> others.replaceAll((j, _) -> real.notes().get(1 + j % 7));
      case SPOIL -> others.forEach((j, note) -> note[j * 181] ^= 1);
      case CUT -> others.replaceAll((j, _) -> new byte[j]);
    }
    return Altered.notes(real, notes);
  }
}
