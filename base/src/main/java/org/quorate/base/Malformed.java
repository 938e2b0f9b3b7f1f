package org.quorate.base;

/**
 * Input that a decoder or a rule refuses. Only this may become a verdict on whoever sent it. Any
 * other {@link IllegalArgumentException} may be our own mistake.
 */
public class Malformed extends IllegalArgumentException {
  private static final long serialVersionUID = 1L;

  public Malformed(String cause) {
    super(cause);
  }

  public Malformed(String cause, Throwable found) {
    super(cause, found);
  }
}
