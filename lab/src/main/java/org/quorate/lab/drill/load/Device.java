package org.quorate.lab.drill.load;

import org.jspecify.annotations.Nullable;
import org.quorate.net.Network;
import org.quorate.voter.casting.VotingClient;

/** What a visitor votes on. */
interface Device {
  record Booth(VotingClient client, Network network) implements Device {}

  /** The client of the page that she has open now. */
  VotingClient client();

  Network network();

  /** A booth's requests are not told apart by voter. */
  default @Nullable RequestLog requests() {
    return null;
  }

  /** The client of a second device of hers. */
  default VotingClient another() {
    return client();
  }

  /** She loads the page again. A booth keeps its connections, so nothing changes there. */
  default void reload() {}

  /** Her attempts have been recorded. */
  default void leave() {}
}
