package org.quorate.protocol.masking;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Malformed;
import org.quorate.group.Entropy;
import org.quorate.group.MlKem;
import org.quorate.group.Point;
import org.quorate.protocol.ballot.FreshSlot;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.batch.Refusal;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.batch.StagedBatch;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;

/**
 * Step 2, on an authority's side. It keeps no state: every job gets a new mask, and a ballot names
 * all that is needed to derive its mask again.
 */
public final class MaskIssuer {
  /** {@code points} holds E if the job lacks its seed, and then F if the note is to be wrapped. */
  private record Asked(MaskJob job, List<Point> points) {}

  private record Drawn(
      MaskJob job, byte[] serial, Mask mask, Mask hidden, Wrapping.@Nullable Context wrapping) {}

  private record Committed(Drawn drawn, byte[] commitment) {}

  private record Plain(Drawn drawn, byte[] note) {
    List<byte[]> keys() {
      return drawn.wrapping == null ? List.of() : List.of(drawn.wrapping.to().kem());
    }
  }

  private final Manifest manifest;
  private final int authority;
  private final AuthoritySecrets secrets;
  private final HiddenPart hidden;

  public MaskIssuer(Manifest manifest, int authority, AuthoritySecrets secrets, HiddenPart hidden) {
    this.manifest = manifest;
    this.authority = authority;
    this.hidden = hidden;
    this.secrets = secrets.requireOf(manifest.definition(), authority);
  }

  /**
   * An encoded note for each job, wrapped if the job has a key. {@code note} says what is in it.
   */
  public List<Result<byte[]>> issue(
      List<MaskJob> jobs, BiFunction<MaskJob, MaskReply, MaskNote> note) {
    return StagedBatch.of(jobs)
        .decode(MaskIssuer::points, this::asked)
        .pooled(Asked::points, this::sharedSecrets, this::draw)
        .combine(
            (drawn, sums) ->
                manifest
                    .parameters()
                    .shape(drawn.job.member())
                    .generators()
                    .com(sums.get(), drawn.mask.values(), drawn.mask.blinding()),
            (drawn, points) -> new Committed(drawn, points.getFirst().encode()))
        .together(
            this::sign,
            (committed, signature) ->
                new Plain(
                    committed.drawn,
                    note.apply(committed.drawn.job, reply(committed, signature)).encode()))
        .pooled(Plain::keys, MaskIssuer::encapsulate, MaskIssuer::wrap)
        .results();
  }

  private static List<Optional<MlKem.Encapsulated>> encapsulate(List<byte[]> keys) {
    return MlKem.encapsulateAll(keys).stream().map(Optional::ofNullable).toList();
  }

  private static byte[] wrap(Plain plain, List<Optional<MlKem.Encapsulated>> secrets) {
    Wrapping.Context context = plain.drawn.wrapping;
    if (context == null) {
      return plain.note;
    }
    MlKem.Encapsulated secret =
        secrets.getFirst().orElseThrow(() -> new Malformed("the ML-KEM key is malformed"));
    return Wrapping.wrap(context, secret, plain.drawn.serial, plain.note);
  }

  private static List<byte[]> points(MaskJob job) {
    List<byte[]> points = new ArrayList<>(2);
    if (job.hiddenSeed() == null) {
      points.add(job.session());
    }
    WrapKey key = job.key();
    if (key != null) {
      points.add(key.group());
    }
    return points;
  }

  private Asked asked(MaskJob job, List<Point> points) {
    if (!manifest.definition().makesBallots()) {
      throw Refusal.INVALID.because(manifest.definition().whyNoBallots());
    }
    if (points.stream().anyMatch(Point::isIdentity)) {
      throw Refusal.MALFORMED.because("the session id or the voter's key is the identity");
    }
    return new Asked(job, points);
  }

  private List<Point> sharedSecrets(List<Point> all) {
    return List.of(Point.multiplyAll(secrets.session(), all.toArray(Point[]::new)));
  }

  private Drawn draw(Asked asked, List<Point> shared) {
    SessionName name = asked.job.name();
    WrapKey key = asked.job.key();
    byte[] serial = Entropy.bytes(Sizes.SERIAL);
    byte[] told = asked.job.hiddenSeed();
    byte[] seed =
        told == null ? HiddenSeeds.seed(manifest, authority, shared.getFirst().encode()) : told;
    return new Drawn(
        asked.job,
        serial,
        Mask.fresh(manifest, secrets, name, serial),
        hidden.of(manifest, name, authority, serial, seed),
        key == null
            ? null
            : Wrapping.Context.of(manifest, asked.job, authority, key, shared.getLast()));
  }

  private List<byte[]> sign(List<Committed> all) {
    List<byte[]> statements = new ArrayList<>(all.size());
    for (Committed c : all) {
      statements.add(
          FreshSlot.statement(
              manifest, c.drawn.job.name(), authority, c.drawn.serial, c.commitment));
    }
    return secrets.signAll(Label.SLOT, statements);
  }

  private static MaskReply reply(Committed committed, byte[] signature) {
    Drawn drawn = committed.drawn;
    Mask hers = drawn.mask.minus(drawn.hidden);
    return new MaskReply(
        drawn.serial, hers.values(), hers.blinding(), committed.commitment, signature);
  }
}
