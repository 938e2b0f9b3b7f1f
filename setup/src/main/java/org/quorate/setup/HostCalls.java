package org.quorate.setup;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.quorate.base.Futures;
import org.quorate.election.standing.ExtensionCall;
import org.quorate.election.standing.Organisation;
import org.quorate.election.standing.OrganiserCall;
import org.quorate.election.standing.OrganiserCall.Step;
import org.quorate.election.standing.OrganiserKey;
import org.quorate.election.standing.VoteRequest;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;

/**
 * What an organiser can ask of a vote's hosts besides its set-up. Each call goes to all at once,
 * blocks for a few seconds at most, and is safe to repeat. So she repeats it to see who has acted.
 */
public record HostCalls(Network network, OrganiserKey key, VoteRequest request) {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** What came of a call at one host. */
  public enum State {
    DONE,
    /** Its operator has yet to decide. */
    WAITING,
    /** Its operator has said no, or the call cannot be granted. */
    REFUSED,
    /** It gave no answer. Call again. */
    UNKNOWN
  }

  /** {@code words} follow the organisation's name. */
  public record Reply(Organisation organisation, State state, String words) {}

  /**
   * Takes back a request. A host then erases any keys for it, and never takes it again. One that
   * has set the vote up refuses, since members may have voted.
   */
  public List<Reply> withdraw() throws IOException {
    Map.Entry<State, String> done = Map.entry(State.DONE, "has dropped the request");
    return call(request.organisations(), Step.WITHDRAW, request.encode(), _ -> done);
  }

  /** Asks each authority's operator for a later close, in place of any earlier such request. */
  public List<Reply> extend(ExtensionCall wish) throws IOException {
    return call(
        request.authorities(),
        Step.EXTEND,
        wish.encode(),
        body ->
            switch (ExtensionCall.Answer.decode(body)) {
              case WAITING -> Map.entry(State.WAITING, "waits for its operator");
              case APPROVED -> Map.entry(State.DONE, "has approved");
              case DECLINED -> Map.entry(State.REFUSED, "has declined");
            });
  }

  private List<Reply> call(
      List<Organisation> hosts,
      Step step,
      byte[] part,
      Function<byte[], Map.Entry<State, String>> read)
      throws IOException {
    List<CompletableFuture<Response>> sent =
        hosts.stream()
            .map(
                host ->
                    network.send(
                        host.endpoint(),
                        Request.post(
                            OrganiserCall.PATH,
                            OrganiserCall.sign(key, host, request, step, List.of(part))),
                        TIMEOUT))
            .toList();
    Futures.awaitAll(sent, TIMEOUT);
    return IntStream.range(0, hosts.size())
        .mapToObj(
            i -> {
              Map.Entry<State, String> said =
                  Futures.answer(sent.get(i))
                      .map(response -> judge(response, read))
                      .orElse(Map.entry(State.UNKNOWN, "cannot be reached"));
              return new Reply(hosts.get(i), said.getKey(), said.getValue());
            })
        .toList();
  }

  private static Map.Entry<State, String> judge(
      Response response, Function<byte[], Map.Entry<State, String>> read) {
    if (response.status() >= 500) {
      return Map.entry(State.UNKNOWN, "is busy, or has trouble");
    }
    if (response.status() != 200) {
      return Map.entry(State.REFUSED, "refuses: " + HostLink.tamed(response.text()));
    }
    try {
      return read.apply(response.body());
    } catch (IllegalArgumentException e) {
      return Map.entry(State.UNKNOWN, "gives a malformed answer");
    }
  }
}
