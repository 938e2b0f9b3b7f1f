package org.quorate.lab.command;

import java.time.Duration;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.quorate.client.addresses.AddressBook;
import org.quorate.election.ElectionFolder;
import org.quorate.lab.fixture.memory.CastingChannel;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.masking.CastingRequest;

/**
 * A running election's authorities, for recording one session. Unlike a member's client it asks one
 * at a time and never tries again, so that the transcript is of one attempt.
 */
record ElectionChannel(ElectionFolder election, Network network, int member)
    implements CastingChannel {
  /** After this long an authority counts as away. */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  @Override
  public byte[] hello(int authority, int whose) {
    return send(authority, Request.get("/hello/" + whose));
  }

  @Override
  public byte[] ask(CastingRequest.Step step, int authority, byte[] request) {
    return send(authority, Request.post("/" + step.name().toLowerCase(Locale.ROOT), request));
  }

  @Override
  public byte[] standby(int whose, Set<Integer> authorities) {
    return election.standbyProofs(whose, authorities).encode();
  }

  private byte[] send(int authority, Request request) {
    try {
      Response reply =
          network
              .send(
                  new AddressBook(election.definition()).server(authority, member),
                  request,
                  TIMEOUT)
              .join();
      return reply.status() == 200 ? reply.body() : new byte[0];
    } catch (CompletionException unreachable) {
      return new byte[0];
    }
  }
}
