package org.quorate.protocol.masking;

import java.util.List;
import org.quorate.protocol.batch.Refusal;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.batch.StagedBatch;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.roll.MemberMessage;
import org.quorate.protocol.roll.PublicFiles;

/** Checks that casting requests are meant for one authority and signed by their members. */
public final class Authenticator {
  private final Manifest manifest;
  private final int authority;
  private final PublicFiles files;

  public Authenticator(Manifest manifest, int authority, PublicFiles files) {
    this.manifest = manifest;
    this.authority = manifest.parameters().checkAuthority(authority);
    this.files = files;
  }

  /** Takes any mix of steps. It keeps no state, so it does not notice a replay. */
  public List<Result<Authentic>> authenticate(List<CastingRequest> requests) {
    return MemberMessage.check(
            manifest,
            files,
            Label.REQUEST,
            StagedBatch.of(requests).each(this::addressed),
            () ->
                Refusal.UNAUTHENTICATED.because(
                    "the request is not signed by that member's credential"))
        .each(checked -> new Authentic(checked.item()))
        .results();
  }

  private MemberMessage.Message<CastingRequest> addressed(CastingRequest request) {
    manifest.parameters().checkMember(request.member());
    if (request.member() >= manifest.parameters().voters()) {
      throw Refusal.UNAUTHENTICATED.because("a registrar's key cannot vote");
    }
    if (request.recipient() != authority) {
      throw Refusal.UNAUTHENTICATED.because("the request is for another authority");
    }
    return new MemberMessage.Message<>(request.member(), request.encode(), request);
  }
}
