package org.quorate.protocol.journal;

import java.util.List;
import org.quorate.protocol.entries.Amendment;

/**
 * What one transaction says.
 *
 * @param entries whole amendment entries, in the order in which they are posted
 * @param refused amendments of earlier transactions that the board will never take
 * @param lines the register's own lines, which only the registrar can read once they are sealed
 */
public record Contents(List<byte[]> entries, List<Amendment> refused, byte[] lines) {
  public static final Contents NONE = new Contents(List.of(), List.of(), new byte[0]);

  /** What is left of a transaction after its header, the seal and the most padding. */
  public static final int MAX_BYTES = Transaction.MAX_BYTES - 2048;

  public Contents {
    entries = List.copyOf(entries);
    refused = List.copyOf(refused);
  }

  public boolean isEmpty() {
    return entries.isEmpty() && refused.isEmpty() && lines.length == 0;
  }

  /** Whether one transaction has room for it. */
  public boolean fits() {
    return entries.stream().mapToLong(entry -> Integer.BYTES + entry.length).sum()
            + (long) Transaction.REFUSAL_BYTES * refused.size()
            + lines.length
        <= MAX_BYTES;
  }
}
