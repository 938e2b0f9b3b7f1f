package org.quorate.authority.issuing;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.protocol.Ballot;
import org.quorate.protocol.Parameters;

/**
 * Passes a member's post and look-up to the board, so that she needs no second connection. It does
 * so only for this server's own voters, and once for each ballot or session.
 */
public record BoardRelay(
    BiFunction<Integer, byte[], CompletableFuture<Response>> poster,
    IntFunction<CompletableFuture<Response>> finder) {
  private static final String MEMBERS = "/members/";
  private static final Response NOT_HERS =
      Response.text(421, "this server relays only for its own sessions; ask a replica");

  void addTo(Routes routes, Parameters parameters, SessionTable sessions, RecentSeals seals) {
    routes.post(
        "/ballots",
        post -> {
          Ballot ballot = Ballot.decode(parameters, post.body());
          return seals.spend(ballot.seal())
              ? poster.apply(ballot.member(), post.body())
              : NOT_HERS.now();
        });
    routes.get(
        MEMBERS,
        get -> sessions.spendLookUp(member(get)) ? finder.apply(member(get)) : NOT_HERS.now());
  }

  private static int member(Request get) {
    String digits = get.path().substring(MEMBERS.length());
    if (!digits.matches("[0-9]{1,9}")) {
      throw new IllegalArgumentException("the path must end in a member's index");
    }
    return Integer.parseInt(digits);
  }
}
