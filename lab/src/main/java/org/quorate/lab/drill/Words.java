package org.quorate.lab.drill;

import java.util.Arrays;
import java.util.Locale;

/** How the drill's files spell enum constants: {@code BAD_MASK} is {@code bad-mask}. */
public final class Words {
  private Words() {}

  public static String of(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** The constant that prints as {@code word}, or an error that lists the choices. */
  public static <E extends Enum<E>> E parse(E[] constants, String what, String word) {
    for (E constant : constants) {
      if (constant.toString().equals(word)) {
        return constant;
      }
    }
    throw new IllegalArgumentException(
        what + " is \"" + word + "\"; use one of " + Arrays.toString(constants));
  }
}
