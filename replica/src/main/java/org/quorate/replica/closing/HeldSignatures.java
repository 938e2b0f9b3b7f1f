package org.quorate.replica.closing;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Futures;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.CloseSignature;
import org.quorate.protocol.entries.ExtensionSignature;
import org.quorate.protocol.entries.Stance;

/** What one worker tells another of later times, of stances, and of signatures on the close. */
public record HeldSignatures(
    List<ExtensionSignature> later, List<Stance> stances, List<CloseSignature> closes) {
  /** Above what a worker keeps of 32 authorities. */
  private static final int MAX_COUNT = 512;

  private static final int MAX_BYTES_EACH = 256;

  /** The valid answers among those that come in time. Never fails. */
  static CompletableFuture<List<HeldSignatures>> gather(
      Manifest manifest, List<CompletableFuture<Response>> replies, Duration limit) {
    return Futures.gather(replies, limit)
        .thenApplyAsync(
            _ ->
                replies.stream()
                    .flatMap(reply -> Futures.answer(reply).stream())
                    .flatMap(reply -> in(manifest, reply).stream())
                    .toList());
  }

  private static Optional<HeldSignatures> in(Manifest manifest, Response reply) {
    try {
      return Optional.of(decode(manifest, reply.body()));
    } catch (IllegalArgumentException refusalOrLie) {
      return Optional.empty();
    }
  }

  public byte[] encode() {
    return new ByteWriter()
        .countedList(later, (one, out) -> out.countedBytes(one.encode()))
        .countedList(stances, (one, out) -> out.countedBytes(one.encode()))
        .countedList(closes, (one, out) -> out.countedBytes(one.encode()))
        .bytes();
  }

  /** Throws IllegalArgumentException unless each is an authority's signature for this election. */
  public static HeldSignatures decode(Manifest manifest, byte[] bytes) {
    return ByteReader.whole(
        bytes,
        in ->
            new HeldSignatures(
                in.countedList(
                    MAX_COUNT,
                    from -> ExtensionSignature.decode(manifest, from.countedBytes(MAX_BYTES_EACH))),
                in.countedList(
                    MAX_COUNT, from -> Stance.decode(manifest, from.countedBytes(MAX_BYTES_EACH))),
                in.countedList(
                    MAX_COUNT,
                    from -> CloseSignature.decode(manifest, from.countedBytes(MAX_BYTES_EACH)))));
  }
}
