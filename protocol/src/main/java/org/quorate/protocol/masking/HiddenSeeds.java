package org.quorate.protocol.masking;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.quorate.base.ByteWriter;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.Sums;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Hashes;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;

/**
 * The secret s_j that a session's sealer shares with each authority, from which the hidden part of
 * its mask comes. It is a hash of k D_j. The sealer tells it to the authority, and shows the member
 * its hash. An authority that is asked by a helper computes it from d_j E.
 *
 * <p>The product itself is never told. Nothing proves that an authority holds its D_j, so it may
 * have listed a multiple of another's.
 */
public final class HiddenSeeds {
  private final List<byte[]> seeds;

  /** Takes the encoding of each k D_j, in order. */
  HiddenSeeds(Manifest manifest, List<byte[]> products) {
    seeds =
        IntStream.rangeClosed(1, products.size())
            .mapToObj(j -> seed(manifest, j, products.get(j - 1)))
            .toList();
  }

  /** Those of the session with this k. */
  public static HiddenSeeds of(Manifest manifest, Scalar k) {
    Sums sums = new Sums();
    terms(manifest, k, sums::next);
    return new HiddenSeeds(manifest, FieldCodec.points(List.<Point>of(sums.evaluateAndEncode())));
  }

  /** Adds k D_j for each authority. */
  static void terms(Manifest manifest, Scalar k, Supplier<Sums.Sum> sums) {
    for (int j = 1; j <= manifest.parameters().authorities(); j++) {
      sums.get().add(k, manifest.sessionKey(j));
    }
  }

  /** s_j, from the encoding of k D_j. */
  public static byte[] seed(Manifest manifest, int authority, byte[] product) {
    return hash(Label.HIDDEN_SEED, manifest, authority, product);
  }

  /** h_j. */
  static byte[] hash(Manifest manifest, int authority, byte[] seed) {
    return hash(Label.HIDDEN_SEED_HASH, manifest, authority, seed);
  }

  private static byte[] hash(Label label, Manifest manifest, int authority, byte[] secret) {
    ByteWriter input = label.begin().raw(manifest.id()).u8(authority).raw(secret);
    return Arrays.copyOf(Hashes.hash(input), Sizes.HASH);
  }

  /** s_j. */
  public byte[] get(int authority) {
    return seeds.get(authority - 1);
  }

  /** Each h_j, in order. */
  public List<byte[]> hashes(Manifest manifest) {
    return IntStream.rangeClosed(1, seeds.size()).mapToObj(j -> hash(manifest, j, get(j))).toList();
  }
}
