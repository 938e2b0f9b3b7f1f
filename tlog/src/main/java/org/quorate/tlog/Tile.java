package org.quorate.tlog;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quorate.base.Malformed;

/**
 * Names a hash tile or an entry bundle of c2sp.org/tlog-tiles.
 *
 * @param level the level of a hash tile, or {@link #ENTRIES}
 * @param width the hashes or entries in it, from 1 to 256
 */
public record Tile(int level, long index, int width) {
  /** The level that stands for an entry bundle. */
  public static final int ENTRIES = -1;

  /** Tree levels that one tile spans. */
  public static final int HEIGHT = 8;

  /** Hashes or entries in a full tile. */
  public static final int WIDTH = 1 << HEIGHT;

  /** A tile must end within 2^62 leaves, so that no position overflows. */
  private static final int POSITION_BITS = 62;

  private static final Pattern PATH =
      Pattern.compile("tile/(entries|[0-9])/((?:x[0-9]{3}/){0,5}[0-9]{3})(?:\\.p/([0-9]{1,3}))?");

  public Tile {
    if (level < ENTRIES
        || level >= POSITION_BITS / HEIGHT
        || width < 1
        || width > WIDTH
        || index < 0
        || index >= 1L << (POSITION_BITS - HEIGHT - height(level))) {
      throw new Malformed(
          "there is no tile " + index + " of width " + width + " at level " + level);
    }
  }

  /** The tile at its width in a tree of {@code treeSize} leaves, where it must exist. */
  public static Tile at(int level, long index, long treeSize) {
    return new Tile(
        level, index, Math.clamp((treeSize >> height(level)) - index * WIDTH, 0, WIDTH));
  }

  /** The number of tiles, the partial one included, at one level of a tree. */
  public static long count(int level, long treeSize) {
    return Math.ceilDiv(treeSize >> height(level), WIDTH);
  }

  /** The number of levels of hash tiles that a tree has. */
  public static int levels(long treeSize) {
    return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(treeSize), HEIGHT);
  }

  /** Reads a path as {@link #path} writes it, after an optional slash. No other spelling passes. */
  public static Tile parse(String path) {
    String relative = path.startsWith("/") ? path.substring(1) : path;
    Matcher parts = PATH.matcher(relative);
    if (parts.matches()) {
      Tile tile =
          new Tile(
              parts.group(1).equals("entries") ? ENTRIES : Integer.parseInt(parts.group(1)),
              Long.parseLong(parts.group(2).replace("x", "").replace("/", "")),
              parts.group(3) == null ? WIDTH : Integer.parseInt(parts.group(3)));
      if (tile.path().equals(relative)) {
        return tile;
      }
    }
    throw new Malformed("not a tile path such as tile/0/x001/234.p/5");
  }

  /** The path below the record's root, with no leading slash. */
  public String path() {
    StringBuilder digits = new StringBuilder(threeDigits(index));
    for (long rest = index / 1000; rest > 0; rest /= 1000) {
      digits.insert(0, "x" + threeDigits(rest) + "/");
    }
    return "tile/"
        + (isEntries() ? "entries" : String.valueOf(level))
        + "/"
        + digits
        + (isFull() ? "" : ".p/" + width);
  }

  private static String threeDigits(long number) {
    return Long.toString(1000 + number % 1000).substring(1);
  }

  public boolean isEntries() {
    return level == ENTRIES;
  }

  public boolean isFull() {
    return width == WIDTH;
  }

  /** The full tile that this one is a prefix of. */
  public Tile full() {
    return new Tile(level, index, WIDTH);
  }

  /** The first leaf that the tile covers. */
  public long start() {
    return (index * WIDTH) << height(level);
  }

  /** One past the last leaf that the tile covers: the least tree size at which it exists. */
  public long end() {
    return (index * WIDTH + width) << height(level);
  }

  private static int height(int level) {
    return Math.max(level, 0) * HEIGHT;
  }
}
