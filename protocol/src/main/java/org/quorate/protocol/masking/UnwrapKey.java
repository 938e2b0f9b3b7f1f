package org.quorate.protocol.masking;

import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.quorate.group.FixedBase;
import org.quorate.group.MlKem;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.batch.StagedBatch;
import org.quorate.protocol.definition.Manifest;

/** A voter's secret keys for one try at getting her masks. */
public final class UnwrapKey {
  /** A wrapped note that claims to be this authority's, for this session and h_j. */
  record Wrapped(UnwrapKey key, SessionName name, int authority, byte[] seedHash, byte[] bytes) {}

  private final Scalar secret;
  private final MlKem kem;
  private final WrapKey wrapKey;

  private UnwrapKey(Scalar secret, byte[] point, MlKem kem) {
    this.secret = secret;
    this.kem = kem;
    this.wrapKey = new WrapKey(point, kem.publicKey());
  }

  /** Draws keys from a generator, which must be secure for a real vote. */
  public static List<UnwrapKey> draw(int count, RandomGenerator random) {
    return StagedBatch.of(Collections.nCopies(count, random))
        .each(Scalar::random)
        .combine(
            (secret, sums) -> sums.get().add(secret, FixedBase.BASE),
            (secret, point) -> new UnwrapKey(secret, point.getFirst().encode(), new MlKem(random)))
        .values();
  }

  public WrapKey wrapKey() {
    return wrapKey;
  }

  /** The wrapping of the note that answers this job. */
  public Wrapping wrapping(Manifest manifest, MaskJob job, int authority, byte[] wrapped) {
    Point shared = manifest.sessionKey(authority).multiply(secret);
    return Wrapping.of(
        Wrapping.Context.of(manifest, job, authority, wrapKey, shared), kem, wrapped);
  }

  /** Opens each note, or refuses it. */
  static List<Result<byte[]>> unwrap(Manifest manifest, List<Wrapped> notes) {
    return StagedBatch.of(notes)
        .combine(
            (note, sums) -> sums.get().add(note.key.secret, manifest.sessionKey(note.authority)),
            (note, shared) -> wrapping(manifest, note, shared.getFirst()).unwrap(note.bytes))
        .results();
  }

  private static Wrapping wrapping(Manifest manifest, Wrapped note, Point shared) {
    return Wrapping.of(
        new Wrapping.Context(
            manifest, note.name, note.authority, note.key.wrapKey, shared, note.seedHash),
        note.key.kem,
        note.bytes);
  }

  @Override
  public String toString() {
    return "UnwrapKey[hidden]";
  }
}
