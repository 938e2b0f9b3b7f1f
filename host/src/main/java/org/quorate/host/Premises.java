package org.quorate.host;

import java.time.Instant;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.quorate.net.HttpNetwork;
import org.quorate.net.SharedPort;

/**
 * What all of a host's votes share.
 *
 * @param network proves the organisation's own key
 * @param work for what may block
 * @param openMembers those of all running votes, awake or not
 */
record Premises(
    HostFolder folder,
    StandingService.Settings settings,
    HttpNetwork network,
    SharedPort port,
    Executor work,
    Places places,
    LongSupplier openMembers) {
  Instant now() {
    return settings.clock().instant();
  }
}
