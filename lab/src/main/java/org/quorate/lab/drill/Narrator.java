package org.quorate.lab.drill;

import java.util.Locale;
import java.util.function.Consumer;

/** Puts the time since the start of the load before each line of progress. */
public record Narrator(LoadClock clock, Consumer<String> out) implements Consumer<String> {
  @Override
  public void accept(String line) {
    out.accept(String.format(Locale.ROOT, "%7.1f s  %s", clock.seconds(), line));
  }
}
