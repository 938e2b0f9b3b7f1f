package org.quorate.authority.line;

import org.quorate.authority.line.Rounds.Lane;

/**
 * How much of a server's heap the bodies of waiting requests may take, in each place where they
 * wait. All posts together have a sixteenth, which the transport allows any caller. So a post is
 * refused here first, where the server can count its member as still waiting.
 *
 * @param largest the bytes of the election's largest request
 */
public record BodyRoom(long heap, int largest) {
  /** In bytes. A request stays in its lane though its sender has left. */
  long inLane(Lane lane) {
    return heap / (lane == Lane.CARRIED || lane == Lane.SUSPECT ? 64 : 16);
  }

  /** Ballots with this server's seal that await the board. */
  public int sealedPosts() {
    return fitting(32);
  }

  public int carriedPosts() {
    return fitting(64);
  }

  private int fitting(int shares) {
    return Math.clamp(heap / shares / largest, 1, Integer.MAX_VALUE);
  }
}
