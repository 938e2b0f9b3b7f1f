package org.quorate.protocol.masking;

import org.quorate.protocol.batch.Refusal;

/** A request that its member signed for this authority. Only {@link Authenticator} makes one. */
public final class Authentic {
  private final CastingRequest request;

  Authentic(CastingRequest request) {
    this.request = request;
  }

  public CastingRequest request() {
    return request;
  }

  /** Returns the request, if it is for this step of this authority. */
  CastingRequest expect(CastingRequest.Step step, int authority) {
    if (request.step() != step || request.recipient() != authority) {
      throw Refusal.WRONG_STEP.because("the request is for another step or authority");
    }
    return request;
  }
}
