package org.quorate.registrar.store;

import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import org.quorate.protocol.entries.Amendment;

/**
 * An amendment with every signature, and its place in the log. A restore must put back the same
 * bytes in the same order, or the authorities will not know the log.
 *
 * @param restore the round of the board's latest restore at that time, or 0
 * @param position 0 until it is logged
 */
public record KeptEntry(byte[] entry, long restore, long position) {
  static final Comparator<KeptEntry> AS_LOGGED =
      Comparator.comparingLong(KeptEntry::restore).thenComparingLong(KeptEntry::position);

  static KeptEntry read(List<String> fields) {
    return new KeptEntry(
        HexFormat.of().parseHex(fields.get(0)),
        Long.parseLong(fields.get(1)),
        Long.parseLong(fields.get(2)));
  }

  List<String> fields() {
    return List.of(
        HexFormat.of().formatHex(entry), String.valueOf(restore), String.valueOf(position));
  }

  public Amendment amendment() {
    return Amendment.claimed(entry);
  }

  public boolean isLogged() {
    return position > 0;
  }
}
