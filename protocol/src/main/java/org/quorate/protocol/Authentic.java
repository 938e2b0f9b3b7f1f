package org.quorate.protocol;

/** A request that its member signed for this authority. Only {@link Authenticator} makes one. */
public final class Authentic {
  private final BoothRequest request;

  Authentic(BoothRequest request) {
    this.request = request;
  }

  public BoothRequest request() {
    return request;
  }

  /** Returns the request, if it is for this step of this authority. */
  BoothRequest expect(BoothRequest.Step step, int authority) {
    if (request.step() != step || request.recipient() != authority) {
      throw Refusal.WRONG_STEP.because("the request is for another step or authority");
    }
    return request;
  }
}
