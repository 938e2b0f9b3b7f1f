package org.quorate.protocol;

import java.util.List;
import org.quorate.group.Entropy;
import org.quorate.group.Point;
import org.quorate.group.Scalar;

/**
 * Step 2, on an authority's side. It keeps no state: every request gets a new mask, and a ballot
 * names all that is needed to derive its mask again.
 */
public final class MaskIssuer {
  private record Asked(SessionName name, Point session) {}

  private record Drawn(SessionName name, byte[] serial, Mask mask, Scalar sigma) {}

  private record Committed(Drawn drawn, byte[] commitment) {}

  private final Manifest manifest;
  private final int authority;
  private final AuthoritySecrets secrets;

  public MaskIssuer(Manifest manifest, int authority, AuthoritySecrets secrets) {
    this.manifest = manifest;
    this.authority = authority;
    this.secrets = secrets.requireOf(manifest.definition(), authority);
  }

  public List<Result<MaskReply>> issue(List<Authentic> requests) {
    return Batch.of(requests)
        .each(this::name)
        .decode(name -> List.of(name.id()), MaskIssuer::asked)
        .together(this::sharedSecrets, this::draw)
        .combine(
            (drawn, sums) ->
                manifest.generators().com(sums.get(), drawn.mask.values(), drawn.mask.blinding()),
            (drawn, points) -> new Committed(drawn, points.getFirst().encode()))
        .together(this::sign, MaskIssuer::reply)
        .results();
  }

  private SessionName name(Authentic authentic) {
    BoothRequest request = authentic.expect(BoothRequest.Step.MASK, authority);
    int sealer = Reader.field("mask request", request.body(), Reader::u8);
    return new SessionName(
        request.member(), manifest.parameters().checkAuthority(sealer), request.session());
  }

  private static Asked asked(SessionName name, List<Point> session) {
    if (session.getFirst().isIdentity()) {
      throw Refusal.MALFORMED.because("the session id is the identity");
    }
    return new Asked(name, session.getFirst());
  }

  private List<Point> sharedSecrets(List<Asked> all) {
    Point[] shared =
        Point.multiplyAll(
            secrets.session(), all.stream().map(Asked::session).toArray(Point[]::new));
    Point.encodeAll(shared);
    return List.of(shared);
  }

  private Drawn draw(Asked asked, Point shared) {
    byte[] serial = Entropy.bytes(Sizes.SERIAL);
    return new Drawn(
        asked.name,
        serial,
        Mask.fresh(manifest, secrets, asked.name, serial),
        Mask.sigma(manifest, asked.name, authority, serial, shared));
  }

  private List<byte[]> sign(List<Committed> all) {
    List<byte[]> statements =
        all.stream()
            .map(
                c ->
                    Slot.statement(manifest, c.drawn.name, authority, c.drawn.serial, c.commitment))
            .toList();
    return List.of(secrets.signing().signAll(Label.SLOT.text(), statements));
  }

  private static MaskReply reply(Committed committed, byte[] signature) {
    Drawn drawn = committed.drawn;
    Scalar rho = drawn.mask.blinding().subtract(drawn.sigma);
    return new MaskReply(drawn.serial, drawn.mask.values(), rho, committed.commitment, signature);
  }
}
