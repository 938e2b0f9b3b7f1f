package org.quorate.lab.drill.load;

import org.quorate.client.casting.VotingClient;

/** What a visitor votes on. */
interface Device {
  /** The client of the page that she has open now. */
  VotingClient client();

  /** She loads the page again. A booth keeps its connections, so nothing changes there. */
  default void reload() {}
}
