package org.quorate.voter.site;

import java.util.function.DoublePredicate;
import java.util.stream.IntStream;

/**
 * Shades of the organiser's colour, as CSS writes them. Whatever she chooses, text keeps the
 * contrast of 4.5 that WCAG asks for.
 *
 * @param dark under white text, and as text on white or on {@code pale}
 * @param light as text on a dark page or on {@code deep}
 */
public record Palette(String dark, String pale, String light, String deep) {
  private static final int BLACK = 0;
  private static final int WHITE = 0xffffff;

  public static Palette of(int rgb) {
    return new Palette(
        shade(rgb, BLACK, luminance -> luminance <= 0.13),
        shade(rgb, WHITE, luminance -> luminance >= 0.85),
        shade(rgb, WHITE, luminance -> luminance >= 0.45),
        shade(rgb, BLACK, luminance -> luminance <= 0.03));
  }

  /** The colour, with as little of the other mixed in as will do. */
  private static String shade(int rgb, int other, DoublePredicate willDo) {
    int found =
        IntStream.rangeClosed(0, 100)
            .map(percent -> mix(rgb, other, percent))
            .filter(mixed -> willDo.test(luminance(mixed)))
            .findFirst()
            .orElseThrow();
    return "#%06x".formatted(found);
  }

  private static int mix(int rgb, int other, int percent) {
    return IntStream.of(16, 8, 0)
        .map(
            at -> ((channel(rgb, at) * (100 - percent) + channel(other, at) * percent) / 100) << at)
        .sum();
  }

  /** WCAG's relative luminance. */
  static double luminance(int rgb) {
    return 0.2126 * linear(rgb, 16) + 0.7152 * linear(rgb, 8) + 0.0722 * linear(rgb, 0);
  }

  private static double linear(int rgb, int at) {
    double part = channel(rgb, at) / 255.0;
    return part <= 0.04045 ? part / 12.92 : Math.pow((part + 0.055) / 1.055, 2.4);
  }

  private static int channel(int rgb, int at) {
    return (rgb >> at) & 0xff;
  }
}
