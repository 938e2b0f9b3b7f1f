package org.quorate.authority.issuing;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.identity.Authority;
import org.quorate.client.reading.Proven;
import org.quorate.net.Response;
import org.quorate.net.Sockets;
import org.quorate.protocol.encoding.Entry;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.line.CastingLimits;
import org.quorate.protocol.line.Greeting;
import org.quorate.protocol.line.Ticket;

/** Answers a member's hello: with her ticket, or with proof that she needs none. */
record Greeter(
    Authority self,
    VotingHours hours,
    Doorway door,
    AuthorityLinks peers,
    LineReport line,
    BoardRelay board) {
  static final String PATH = "/hello/";

  private static final Pattern ASKED = Pattern.compile(PATH + "([0-9]{1,9})(/look-up)?");

  /** All of a server's open pages together say hello again at most once in so many ms. */
  private static final int BETWEEN_HELLOS = 40;

  /** How long each of so many open pages is to wait before it says hello again. */
  static int hoursGap(int pages) {
    return Math.clamp(
        (long) BETWEEN_HELLOS * pages, CastingLimits.HOURS_GAP, CastingLimits.CROWDED_HOURS_GAP);
  }

  /** The look-up is the first work to be dropped, since her post would find her ballot too. */
  CompletableFuture<Response> greet(String path) {
    Matcher asked = ASKED.matcher(path);
    int member = asked.matches() ? Integer.parseInt(asked.group(1)) : -1;
    if (member < 0 || member >= self.parameters().members()) {
      throw new IllegalArgumentException("the path must hold the index of a member of the roll");
    }
    boolean reading = asked.group(2) != null;
    Response closed = hours.closed();
    Response otherwise = closed != null ? closed : greeting(member, reading);
    if (closed == null && (!reading || line.hasLine())) {
      return otherwise.now();
    }
    return board
        .finder()
        .apply(member)
        .handle(
            (reply, _) ->
                closed == null && reply != null && reply.status() == 404
                    ? otherwise.withHeader(Greeting.LOOK_UP_HEADER, Greeting.NO_BALLOT)
                    : proven(member, reply).orElse(otherwise));
  }

  private Response greeting(int member, boolean reading) {
    Ticket ticket =
        Ticket.issue(self.manifest(), self.number(), self.secrets(), member, arrival(member));
    Response reply =
        Response.ok(new Greeting(ticket, peers.namedTo(self.number()), hours.extension()).encode())
            .withHeader("cache-control", "no-store");
    int gap = hoursGap(Sockets.open());
    if (line.hasLine() || Sockets.areShort()) {
      reply = reply.withHeader("retry-after-ms", Integer.toString(CastingLimits.CROWDED_HOURS_GAP));
    } else if (gap > CastingLimits.HOURS_GAP) {
      reply = reply.withHeader(Greeting.HOURS_GAP_HEADER, Integer.toString(gap));
    }
    return reading && Sockets.areShort() ? reply.thenClose() : reply;
  }

  /**
   * A new code that was asked for in time may reach its member after the deadline, and her old one
   * is then revoked. So a spare may start throughout the grace period.
   */
  private long arrival(int member) {
    return member >= self.definition().members() && hours.phase() == VotingHours.Phase.GRACE
        ? hours.closes().toEpochMilli() - 1
        : door.arrival();
  }

  /** It checks the proof, or one lying replica could spoil her hello. */
  private Optional<Response> proven(int member, @Nullable Response reply) {
    if (reply == null || (reply.status() != 200 && reply.status() != 403)) {
      return Optional.empty();
    }
    try {
      Proven proven = Proven.decode(reply.body());
      byte[] entry = proven.entry();
      boolean voted = reply.status() == 200;
      if (voted
          ? Entry.kind(entry) != Entry.Kind.BALLOT || Entry.member(entry) != member
          : Amendment.claimed(entry).revoke() != member) {
        return Optional.empty();
      }
      var _ = proven.verify(self.manifest().policy());
      return Optional.of(Response.bytes(voted ? 409 : 403, reply.body()).thenClose());
    } catch (IllegalArgumentException unproven) {
      return Optional.empty();
    }
  }
}
