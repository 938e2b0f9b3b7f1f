package org.quorate.protocol.batch;

import org.jspecify.annotations.Nullable;
import org.quorate.base.Malformed;

/** The fate of one item of a batch: a value, or a refusal with its cause. */
public final class Result<T> {
  private final @Nullable T value;
  private final @Nullable Refusal refusal;
  private final String cause;

  private Result(@Nullable T value, @Nullable Refusal refusal, String cause) {
    this.value = value;
    this.refusal = refusal;
    this.cause = cause;
  }

  public static <T> Result<T> of(T value) {
    return new Result<>(value, null, "");
  }

  public static <T> Result<T> refused(Refusal refusal, String cause) {
    return new Result<>(null, refusal, cause);
  }

  public boolean ok() {
    return value != null;
  }

  /**
   * Returns the value, so a refusal cannot be overlooked.
   *
   * @throws IllegalArgumentException with the cause, if the item was refused
   */
  public T value() {
    if (value == null) {
      throw new Malformed(cause);
    }
    return value;
  }

  /**
   * Returns the kind of refusal.
   *
   * @throws IllegalStateException if the item was not refused
   */
  public Refusal refusal() {
    if (refusal == null) {
      throw new IllegalStateException("the item was not refused");
    }
    return refusal;
  }

  /** Names the check that failed, and never holds a secret. Empty if none failed. */
  public String cause() {
    return cause;
  }

  @Override
  public String toString() {
    return ok() ? "ok" : refusal + ": " + cause;
  }
}
