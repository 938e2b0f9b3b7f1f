package org.quorate.lab.independent;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.quorate.lab.independent.Recording.Call;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;

/** Records every request that passes through it, with the reply. */
final class RecordedNetwork extends ForwardingNetwork {
  private static final Pattern ABOUT_THE_LOG =
      Pattern.compile("/(ballots|members|checkpoint|consistency|result|close|openings)(/.*)?");
  private static final byte[] NONE = {};

  private final Recording recording;

  RecordedNetwork(Network inner, Recording recording) {
    super(inner);
    this.recording = recording;
  }

  @Override
  public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
    long sent = System.currentTimeMillis();
    boolean keep = ABOUT_THE_LOG.matcher(request.path()).matches();
    CompletableFuture<Response> reply = super.send(to, request, timeout);
    var _ =
        reply.whenComplete(
            (response, _) ->
                recording.calls.add(
                    new Call(
                        sent,
                        System.currentTimeMillis(),
                        to.address(),
                        request.path(),
                        keep ? request.body() : NONE,
                        response == null ? 0 : response.status(),
                        keep && response != null ? response.body() : NONE)));
    return reply;
  }
}
