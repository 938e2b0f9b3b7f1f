package org.quorate.client.casting;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Waiting for a future on a voter's own thread. */
public final class Futures {
  private Futures() {}

  /** The future's value. Its failure is thrown as it is, or wrapped if it is checked. */
  public static <T> T await(Future<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw switch (e.getCause()) {
        case RuntimeException unchecked -> unchecked;
        case IOException io -> new UncheckedIOException(io.getMessage(), io);
        case null, default -> new IllegalStateException(e.getMessage(), e);
      };
    }
  }
}
