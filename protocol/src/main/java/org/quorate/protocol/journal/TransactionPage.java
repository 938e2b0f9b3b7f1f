package org.quorate.protocol.journal;

import java.util.ArrayList;
import java.util.List;

/** As many transactions as fit in one request or reply. */
public final class TransactionPage {
  private final List<Transaction> transactions = new ArrayList<>();
  private long bytes;

  /** Returns false, with nothing changed, if it does not fit. The first always does. */
  public boolean add(Transaction next) {
    if (bytes + next.encode().length > Transaction.MAX_BYTES) {
      return false;
    }
    bytes += Integer.BYTES + next.encode().length;
    return transactions.add(next);
  }

  public List<Transaction> transactions() {
    return List.copyOf(transactions);
  }
}
