package org.quorate.replica.node;

import java.nio.ByteBuffer;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.quorate.base.Futures;
import org.quorate.net.Response;
import org.quorate.replica.sequencer.StretchMessage;

/**
 * The answers with stretches that are on their way to peers. A peer repeats its question until the
 * answer has come, and on a thin link the copies would crowd each other out. Thread-safe.
 */
final class StretchesUnderWay {
  private record Answer(int to, ByteBuffer bytes) {}

  private final Set<Answer> answers = ConcurrentHashMap.newKeySet();

  void sendUnlessRepeated(int to, byte[] message, Supplier<CompletableFuture<Response>> send) {
    Answer answer = new Answer(to, ByteBuffer.wrap(message));
    if (!StretchMessage.isOf(StretchMessage.Kind.STRETCHES, message) || answers.add(answer)) {
      Futures.then(send.get(), (_, _) -> answers.remove(answer));
    }
  }
}
