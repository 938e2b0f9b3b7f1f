package org.quorate.protocol;

import java.util.List;
import org.quorate.group.Scalar;

/** The proof's answers to the challenge: one f per question, then z1 and z2. */
public record Responses(List<Scalar> f, Scalar z1, Scalar z2) {
  static Responses read(Parameters parameters, Reader in) {
    return new Responses(in.scalars(parameters.questions()), in.scalar(), in.scalar());
  }

  Writer write(Writer out) {
    return out.scalars(f).scalar(z1).scalar(z2);
  }
}
