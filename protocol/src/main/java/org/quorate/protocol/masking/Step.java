package org.quorate.protocol.masking;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Malformed;

/** What one of the voter's steps gave: a value, or a failure with whoever provably caused it. */
public final class Step<T> {
  private final @Nullable T value;
  private final List<Blame> blame;
  private final String cause;

  private Step(@Nullable T value, List<Blame> blame, String cause) {
    this.value = value;
    this.blame = blame;
    this.cause = cause;
  }

  public static <T> Step<T> of(T value) {
    return new Step<>(value, List.of(), "");
  }

  public static <T> Step<T> failed(List<Blame> blame, String cause) {
    return new Step<>(null, List.copyOf(blame), cause);
  }

  public boolean ok() {
    return value != null;
  }

  /**
   * Returns the value, so a failure cannot be overlooked.
   *
   * @throws IllegalArgumentException with the cause, if the step failed
   */
  public T value() {
    if (value == null) {
      throw new Malformed(cause);
    }
    return value;
  }

  /** The liars. It is empty if the step passed, or was taken out of turn. */
  public List<Blame> blame() {
    return blame;
  }

  public String cause() {
    return cause;
  }

  @Override
  public String toString() {
    return ok() ? "ok" : cause + " " + blame;
  }
}
