package org.quorate.replica.closing;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.quorate.boardclient.closing.WillingSpans;
import org.quorate.boardclient.closing.WillingSpans.Span;
import org.quorate.boardclient.closing.Willingness;
import org.quorate.net.Handler;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;
import org.quorate.replica.worker.PathNumbers;

/**
 * Takes counters' calls to {@link Willingness#PATH}. It passes them to one place in its replica, so
 * that counters which reach different workers hear of each other.
 */
public final class WillingCalls implements Handler {
  private static final Response UNNUMBERED =
      Response.busy(Duration.ofMillis(200), "its sequencer does not answer");

  /** Numbers the call of an authority that has been willing to close at that deadline. */
  public interface Numbering {
    CompletableFuture<WillingSpans> number(int authority, long deadline, Span span);
  }

  private final List<Pin> authorities;
  private final Numbering numbering;

  public WillingCalls(Definition definition, Numbering numbering) {
    this.authorities = definition.authorities().stream().map(one -> Pin.of(one.pin())).toList();
    this.numbering = numbering;
  }

  @Override
  public CompletableFuture<Response> handle(Request request) {
    Pin pin = request.caller().pin();
    int caller = pin == null ? 0 : 1 + authorities.indexOf(pin);
    if (caller == 0) {
      return Response.text(403, "only an authority may say that").now();
    }
    long[] numbers = PathNumbers.after(Willingness.PATH, request, 3);
    return numbering
        .number(caller, numbers[0], new Span(numbers[1], numbers[2]))
        .thenApply(spans -> Response.text(200, spans.text()))
        .exceptionally(_ -> UNNUMBERED);
  }
}
