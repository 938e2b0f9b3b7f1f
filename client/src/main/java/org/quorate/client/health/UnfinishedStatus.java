package org.quorate.client.health;

/**
 * What an authority's server says at {@code /unfinished} of the members who are on their way to a
 * receipt. Nothing signs it.
 *
 * @param members how many it knows of
 * @param longestWaitMs how long the first of them has waited. While the server may be missing
 *     members, since it is full or has just started, this is at least as long as that has lasted
 */
public record UnfinishedStatus(int members, long longestWaitMs) {
  public static final String PATH = "/unfinished";
  public static final UnfinishedStatus NONE = new UnfinishedStatus(0, 0);

  public UnfinishedStatus {
    Claimed.counts(members, longestWaitMs);
  }
}
