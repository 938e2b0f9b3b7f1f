package org.quorate.voter.visit;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.protocol.lights.Light;
import org.quorate.protocol.lights.LightFile;

/** The lights that a played site serves. They are a second old, as behind a caching host. */
final class PlayedSite {
  private static final int AGE = 1_000;

  enum Serves {
    LIGHTS,
    /** A static site. */
    NONE,
    /** Every read hangs until it fails. */
    HANGS,
    /** It leaves out the lights of all honest authorities but the last. */
    WITHHOLDS,
    /** It serves the file of its first moment for ever. */
    FROZEN,
    /** It replays an overload of an hour ago. */
    REPLAYS
  }

  /** What lying authorities put in their lights. */
  enum Claim {
    TRUTH,
    IDLE,
    /** A time that is an hour ahead. */
    EARLY,
    /** An hour's line, a stalled board, everyone else silent, the close, and a later deadline. */
    DOOM
  }

  Serves serves = Serves.LIGHTS;
  Claim liarsClaim = Claim.TRUTH;
  boolean isQuiet;

  /** How long an authority is silent before lights name it. */
  int namesAfter = 1_000;

  private final PlayedNodes nodes;

  PlayedSite(PlayedNodes nodes) {
    this.nodes = nodes;
  }

  @Nullable LightFile file(long now) {
    if (serves == Serves.NONE || serves == Serves.HANGS) {
      return null;
    }
    long at = serves == Serves.FROZEN ? -AGE : (now - AGE) / 500 * 500;
    List<Integer> all = PlayedNodes.AUTHORITIES;
    List<Integer> honest = all.stream().filter(j -> nodes.isHonest(j, at)).toList();
    List<Light> lights = new ArrayList<>();
    for (int j : all) {
      boolean isWithheld =
          serves == Serves.WITHHOLDS && honest.contains(j) && j != honest.getLast();
      for (int index = 0; index < nodes.servers(j) && !isWithheld; index++) {
        NodeConduct conduct = nodes.conduct.of(Peer.server(j, index), at);
        if (!conduct.isDown()) {
          lights.add(light(j, index + 1, conduct.isHonest() ? Claim.TRUTH : liarsClaim, at));
        }
      }
    }
    return LightFile.of(lights, "");
  }

  private Light light(int j, int server, Claim claim, long at) {
    long time = PlayedVisit.EPOCH + at;
    long deadline = PlayedVisit.EPOCH + nodes.deadline;
    if (serves == Serves.REPLAYS) {
      return new Light(
          j, server, time - 3_600_000, 5_000, 20_000, 300, List.of(), deadline, false, false);
    }
    List<Integer> others = PlayedNodes.AUTHORITIES.stream().filter(k -> k != j).toList();
    return switch (claim) {
      case IDLE -> new Light(j, server, time, 0, 0, 0, List.of(), deadline, false, true);
      case EARLY ->
          new Light(j, server, time + 3_600_000, 0, 0, 0, List.of(), deadline, false, false);
      case DOOM ->
          new Light(
              j,
              server,
              time,
              3_600_000,
              3_600_000,
              3_600_000,
              others,
              deadline + 3_600_000,
              true,
              false);
      case TRUTH ->
          new Light(
              j,
              server,
              time,
              nodes.line.applyAsInt(at),
              nodes.behind.applyAsInt(at),
              nodes.boardLately(at),
              others.stream().filter(k -> !nodes.givesMasks(k, at - namesAfter)).toList(),
              deadline,
              at >= nodes.closedAt,
              isQuiet);
    };
  }
}
