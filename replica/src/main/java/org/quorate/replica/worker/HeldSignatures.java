package org.quorate.replica.worker;

import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.CloseSignature;
import org.quorate.protocol.entries.ExtensionSignature;

/**
 * Signatures on the close, and the signatures on later times that their holder knew of when it took
 * them. A close stands only while its author has signed no time beyond those.
 */
public record HeldSignatures(List<ExtensionSignature> later, List<CloseSignature> closes) {
  /** Above what a worker keeps of 32 authorities. */
  private static final int MAX_COUNT = 512;

  private static final int MAX_BYTES_EACH = 256;

  /** Those of its closes that none of these signatures has taken back. */
  List<CloseSignature> standingAfter(List<ExtensionSignature> known) {
    return closes.stream()
        .filter(one -> timesOf(one.authority(), later).containsAll(timesOf(one.authority(), known)))
        .toList();
  }

  private static Set<Instant> timesOf(int authority, List<ExtensionSignature> all) {
    return all.stream()
        .filter(one -> one.authority() == authority)
        .map(ExtensionSignature::deadline)
        .collect(Collectors.toSet());
  }

  public byte[] encode() {
    return new ByteWriter()
        .countedList(later, (one, out) -> out.countedBytes(one.encode()))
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
                    MAX_COUNT,
                    from -> CloseSignature.decode(manifest, from.countedBytes(MAX_BYTES_EACH)))));
  }
}
