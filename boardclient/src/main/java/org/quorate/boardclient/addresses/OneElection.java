package org.quorate.boardclient.addresses;

import java.util.Set;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Routes;

/**
 * Keeps apart elections that share keys and addresses, as a rehearsal and the real one may. Every
 * answer of a node names its election, and no reader is given what another election's node said.
 */
final class OneElection {
  /** Readers of these report the mix-up, so they get the answer as it is. */
  private static final Set<String> REPORTS = Set.of(Routes.HEALTH, "/status");

  private static final Response OTHER = Response.text(503, "this node serves another election");

  private OneElection() {}

  static Response named(Response answer, String election) {
    return answer.withHeader(Routes.ELECTION_HEADER, election);
  }

  /** The answer, or a refusal in its place if it names another election. */
  static Response checked(Request request, Response answer, String election) {
    String named = answer.headers().get(Routes.ELECTION_HEADER);
    return named == null || named.equals(election) || REPORTS.contains(request.path())
        ? answer
        : named(OTHER, named);
  }
}
