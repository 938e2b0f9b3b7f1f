package org.quorate.voter.site;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import org.junit.jupiter.api.Test;

class PaletteTest {
  private static void assertReadable(String lighter, String darker) {
    double ratio =
        (Palette.luminance(Integer.decode(lighter)) + 0.05)
            / (Palette.luminance(Integer.decode(darker)) + 0.05);
    assertTrue(ratio >= 4.5, lighter + " and " + darker);
  }

  @Test
  void anyColourGivesReadableShadesAndADarkOneIsKept() {
    assertEquals("#7a1f3d", Palette.of(0x7a1f3d).dark());
    for (int rgb : new Random(1).ints(2000, 0, 1 << 24).toArray()) {
      Palette shades = Palette.of(rgb);
      assertReadable(shades.pale(), shades.dark());
      assertReadable(shades.light(), shades.deep());
    }
  }
}
