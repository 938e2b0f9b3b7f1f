package org.quorate.voter.member;

import java.util.List;
import org.quorate.boardclient.addresses.Peer;

/**
 * The servers that can carry a new ballot to the board. One of them is honest.
 *
 * @param sealer the one that she is still connected to
 * @param roundTrip what she allows for a round trip to it, in milliseconds
 * @param beatsWithin how soon she expects its first beat, by how it has answered so far
 * @param others those that she turns to if it lets her down, the likeliest first
 */
public record Carriers(Peer sealer, int roundTrip, int beatsWithin, List<Peer> others) {}
