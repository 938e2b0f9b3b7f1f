package org.quorate.replica.worker;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.quorate.base.Require;
import org.quorate.net.Handler;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.replica.closing.WillingCalls;

/**
 * The paths of one election's sequencers. The same keys and addresses may have served a rehearsal,
 * and much that sequencers say is not signed, so each path ends with the election.
 */
public final class SequencerPaths {
  /** Sequencer or operator to any sequencer: the answer is how far it has come. */
  public static final String STANDING = "/peer/1/standing";

  /** Sequencer to sequencer: the answer is a witness's certified head that it lacks, or 404. */
  public static final String WITNESSED = "/peer/1/witnessed";

  /** Operator to her own sequencer: the answer comes once it is durably retired. */
  public static final String RETIRE = "/own/1/retire";

  /**
   * Worker to its sequencer: an authority's number, and then those of its {@link WillingCalls
   * call}.
   */
  public static final String WILLING = "/own/1/willing/";

  /** Worker to its sequencer: a certificate that holds only the worker's own ack. */
  public static final String ACKED = "/own/1/acked";

  /** Worker to its sequencer: the milliseconds that a sync of its slow disk takes. */
  public static final String DISK = "/own/1/disk/";

  /** A header of a feed: the round of the latest restore, or 0. */
  public static final String RESTORED = "restored-round";

  /** A header of a feed: whether the sequencer has a use for {@link #ACKED}. */
  public static final String WANTS_ACKS = "wants-acks";

  /** A header of a feed: the numbers of the workers on duty, from 0, with spaces between. */
  public static final String ON_DUTY = "on-duty";

  private static final int DIGITS = 16;

  private final String suffix;

  public SequencerPaths(Manifest manifest) {
    suffix = "/" + manifest.idHex().substring(0, DIGITS);
  }

  public String of(String path) {
    return path + suffix;
  }

  /** For a route that ends in a slash, and is followed by so many numbers and the election. */
  public Handler withNumbers(
      String route, int count, BiFunction<Request, long[], CompletableFuture<Response>> handler) {
    return request -> {
      String path = request.path();
      if (!path.endsWith(suffix)) {
        return Response.text(404, "this sequencer serves another election").now();
      }
      String[] numbers = path.substring(route.length()).split("/", -1);
      Require.that(numbers.length == count + 1, "expected " + count + " numbers after " + route);
      return handler.apply(
          request, Stream.of(numbers).limit(count).mapToLong(Long::parseLong).toArray());
    };
  }
}
