package org.quorate.lab.command;

import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.election.ElectionFolder;
import org.quorate.election.SafeText;
import org.quorate.lab.fixture.memory.CastingChannel;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.masking.CastingRequest;

/**
 * A running election's authorities, for recording one session. Unlike a member's client it asks one
 * at a time and never begins again, so that the transcript is of one attempt.
 */
record ElectionChannel(ElectionFolder election, Network network, int member)
    implements CastingChannel {
  /** After this long an authority counts as away. */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Some programs ask for more masks than a credential may at once, and so wait their turn. */
  private static final int TOO_OFTEN = 429;

  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final int MOST_TRIES = 25;

  @Override
  public byte[] hello(int authority, int whose) {
    return send(authority, Request.get("/hello/" + whose));
  }

  @Override
  public byte[] ask(CastingRequest.Step step, int authority, byte[] request) {
    return send(authority, Request.post("/" + step.name().toLowerCase(Locale.ROOT), request));
  }

  /** Empty for an authority that is away or busy. A refusal is the answer to the experiment. */
  private byte[] send(int authority, Request request) {
    Endpoint server = new AddressBook(election.definition()).server(authority, member);
    try {
      Response reply = network.send(server, request, TIMEOUT).join();
      for (int tries = 1; reply.status() == TOO_OFTEN && tries < MOST_TRIES; tries++) {
        LockSupport.parkNanos(PAUSE.toNanos());
        reply = network.send(server, request, TIMEOUT).join();
      }
      if (reply.status() / 100 == 4) {
        throw new IllegalArgumentException(
            "authority %d refused: %.200s".formatted(authority, SafeText.blanked(reply.text())));
      }
      return reply.status() == 200 ? reply.body() : new byte[0];
    } catch (CompletionException unreachable) {
      return new byte[0];
    }
  }
}
