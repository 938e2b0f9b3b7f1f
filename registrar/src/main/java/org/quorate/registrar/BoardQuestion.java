package org.quorate.registrar;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A question to the board, which ends within a patience of its own. */
public interface BoardQuestion<T> {
  T ask() throws IOException;

  default CompletableFuture<T> askIn(Executor executor) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return ask();
          } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
          }
        },
        executor);
  }
}
