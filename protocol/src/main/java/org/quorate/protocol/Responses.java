package org.quorate.protocol;

import java.util.List;
import org.quorate.group.Scalar;

/** The proof's answers to the challenge: one f per bit that is not implied, then z1 and z2. */
public record Responses(List<Scalar> f, Scalar z1, Scalar z2) {
  static Responses read(Parameters parameters, Reader in) {
    return new Responses(in.scalars(parameters.layout().sent()), in.scalar(), in.scalar());
  }

  /** Every bit's f. */
  public List<Scalar> allF(Parameters parameters, Scalar e) {
    return parameters.layout().complete(f, e);
  }

  Writer write(Writer out) {
    return out.scalars(f).scalar(z1).scalar(z2);
  }
}
