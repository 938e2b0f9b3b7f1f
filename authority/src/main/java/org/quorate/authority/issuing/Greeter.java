package org.quorate.authority.issuing;

import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quorate.authority.identity.Authority;
import org.quorate.net.Response;
import org.quorate.protocol.line.Greeting;
import org.quorate.protocol.line.Ticket;

/** Answers a member's hello: with her ticket, or with proof that she needs none. */
record Greeter(
    Authority self, VotingHours hours, FrontDoor door, AuthorityLinks peers, BoardRelay board) {
  static final String PATH = "/hello/";

  private static final Pattern ASKED = Pattern.compile(PATH + "([0-9]{1,9})(/look-up)?");

  CompletableFuture<Response> greet(String path) {
    Matcher asked = ASKED.matcher(path);
    int member = asked.matches() ? Integer.parseInt(asked.group(1)) : -1;
    if (member < 0 || member >= self.parameters().members()) {
      throw new IllegalArgumentException("the path must hold the index of a member of the roll");
    }
    boolean reading = asked.group(2) != null;
    Response closed = hours.closed();
    Response otherwise = closed != null ? closed : greeting(member, reading);
    if (closed != null) {
      door.toldOfClose();
    } else if (!reading) {
      return otherwise.now();
    }
    return new EarlierVotes(self, board).lookUp(member).thenApply(found -> found.apply(otherwise));
  }

  private Response greeting(int member, boolean reading) {
    Ticket ticket =
        Ticket.issue(
            self.manifest(),
            self.number(),
            self.secrets(),
            member,
            hours.arrivalOf(member, door.arrival()));
    Response reply =
        Response.ok(new Greeting(ticket, peers.namedTo(self.number()), hours.extension()).encode())
            .withHeader("cache-control", "no-store");
    return door.greeting(reply, reading);
  }
}
