package org.quorate.protocol;

import java.util.List;
import org.quorate.group.Schnorr;
import org.quorate.group.VerifyingKey;

/** Checks that booth requests are meant for one authority and signed by their members. */
public final class Authenticator {
  private record Claimed(BoothRequest request, Schnorr.Claim claim) {}

  private final Manifest manifest;
  private final int authority;
  private final PublicFiles files;

  public Authenticator(Manifest manifest, int authority, PublicFiles files) {
    this.manifest = manifest;
    this.authority = manifest.parameters().checkAuthority(authority);
    this.files = files;
  }

  /** Takes any mix of steps. It keeps no state, so it does not notice a replay. */
  public List<Result<Authentic>> authenticate(List<BoothRequest> requests) {
    return Batch.of(requests)
        .each(this::addressed)
        .decode(
            request -> List.of(files.rollKey(request.member())),
            (request, key) ->
                new Claimed(
                    request,
                    Signed.claim(
                        manifest,
                        Label.REQUEST,
                        VerifyingKey.of(key.getFirst()),
                        request.encode())))
        .together(
            all -> Batch.boxed(Schnorr.verifyAll(all.stream().map(Claimed::claim).toList())),
            (claimed, signed) -> {
              if (!signed) {
                throw Refusal.UNAUTHENTICATED.because(
                    "the request is not signed by that member's credential");
              }
              return new Authentic(claimed.request);
            })
        .results();
  }

  private BoothRequest addressed(BoothRequest request) {
    manifest.parameters().checkMember(request.member());
    if (request.recipient() != authority) {
      throw Refusal.UNAUTHENTICATED.because("the request is for another authority");
    }
    return request;
  }
}
