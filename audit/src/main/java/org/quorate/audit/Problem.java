package org.quorate.audit;

import org.jspecify.annotations.Nullable;

/**
 * The first fault that an audit met.
 *
 * @param entry its log position, or null if it lies outside the entries
 */
public record Problem(@Nullable Long entry, String cause) {
  @Override
  public String toString() {
    return entry == null ? cause : "entry " + entry + ": " + cause;
  }
}
