package org.quorate.authority;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.quorate.protocol.Authentic;
import org.quorate.protocol.Authenticator;
import org.quorate.protocol.BoothRequest;
import org.quorate.protocol.BoothRequest.Step;
import org.quorate.protocol.CommitReply;
import org.quorate.protocol.MaskIssuer;
import org.quorate.protocol.MaskReply;
import org.quorate.protocol.Refusal;
import org.quorate.protocol.Result;
import org.quorate.protocol.SealReply;
import org.quorate.protocol.Sealer;
import org.quorate.protocol.SealerSession;
import org.quorate.wire.Response;

/**
 * Does the curve arithmetic for a batch of booth requests: one signature check for all of them,
 * then one call for each step. No state changes for a request until its signature has verified.
 */
final class BoothSteps {
  /** Requests that one credential may make, which caps it at a small part of one core. */
  static final int REQUESTS_PER_SECOND = 100;

  static final int REQUEST_BURST = 200;

  static final Response NO_SESSION =
      Response.text(404, "no such session at this step; open a new one");
  static final Response TOO_OFTEN =
      later(429, Duration.ofMillis(250), "this credential asks too often");

  /** A queued request. For an open, {@code tick} is its nonce's. */
  record Job(BoothRequest request, long tick, long connection, long queuedAt) {}

  /** An authenticated job, and its place in the batch. */
  private record Ready(int place, long tick, Authentic authentic) {}

  private final Authenticator authenticator;
  private final MaskIssuer masks;
  private final Sealer sealer;
  private final Nonces nonces;
  private final SessionTable sessions;
  private final RateLimit forgeries;
  private final RateLimit credentials;

  BoothSteps(
      Authority self,
      Nonces nonces,
      SessionTable sessions,
      RateLimit forgeries,
      LongSupplier uptime) {
    this.authenticator = new Authenticator(self.manifest(), self.number(), self.election());
    this.masks = new MaskIssuer(self.manifest(), self.number(), self.secrets());
    this.sealer = new Sealer(self.manifest(), self.number(), self.secrets());
    this.nonces = nonces;
    this.sessions = sessions;
    this.forgeries = forgeries;
    this.credentials = new RateLimit(REQUESTS_PER_SECOND, REQUEST_BURST, uptime);
  }

  /** A refusal that says when to come back. */
  static Response later(int status, Duration wait, String why) {
    Response busy = Response.busy(wait, why);
    return new Response(status, busy.type(), busy.body(), busy.headers());
  }

  boolean isTooHot(int member) {
    return credentials.isEmpty(member);
  }

  Response staleNonce() {
    return Response.bytes(409, nonces.issue());
  }

  /** One reply for each job, in order. */
  List<Response> run(List<Job> jobs) {
    Response[] replies = new Response[jobs.size()];
    authenticate(jobs, replies)
        .forEach(
            (step, ready) -> {
              switch (step) {
                case OPEN -> open(ready, replies);
                case MASK -> mask(ready, replies);
                case COMMIT -> advance(ready, replies, sealer::commit, CommitReply::encode);
                case RESPOND -> advance(ready, replies, sealer::respond, SealReply::encode);
              }
            });
    return List.of(replies);
  }

  private Map<Step, List<Ready>> authenticate(List<Job> jobs, Response[] replies) {
    List<Result<Authentic>> results =
        authenticator.authenticate(jobs.stream().map(Job::request).toList());
    Map<Step, List<Ready>> byStep = new EnumMap<>(Step.class);
    for (int i = 0; i < jobs.size(); i++) {
      Job job = jobs.get(i);
      if (!results.get(i).ok()) {
        forgeries.charge(job.connection());
        replies[i] = refusal(results.get(i));
      } else if (!credentials.take(job.request().member())) {
        replies[i] = TOO_OFTEN;
      } else {
        byStep
            .computeIfAbsent(job.request().step(), _ -> new ArrayList<>())
            .add(new Ready(i, job.tick(), results.get(i).value()));
      }
    }
    return byStep;
  }

  private void open(List<Ready> ready, Response[] replies) {
    var results = sealer.open(ready.stream().map(Ready::authentic).toList());
    for (int i = 0; i < ready.size(); i++) {
      Result<Sealer.Opened> result = results.get(i);
      // Installing is the atomic use of the nonce: of two copies of an open, one loses here.
      boolean lost =
          result.ok() && !sessions.install(ready.get(i).tick(), result.value().session());
      replies[ready.get(i).place()] =
          lost ? staleNonce() : reply(result, opened -> opened.reply().encode());
    }
  }

  private void mask(List<Ready> ready, Response[] replies) {
    var results = masks.issue(ready.stream().map(Ready::authentic).toList());
    for (int i = 0; i < ready.size(); i++) {
      replies[ready.get(i).place()] = reply(results.get(i), MaskReply::encode);
    }
  }

  /** Takes a commit or respond step. The session itself lets only one request take each. */
  private <T> void advance(
      List<Ready> ready,
      Response[] replies,
      Function<List<Sealer.Call>, List<Result<T>>> step,
      Function<T, byte[]> encode) {
    List<Sealer.Call> calls = new ArrayList<>();
    List<Integer> places = new ArrayList<>();
    for (Ready each : ready) {
      BoothRequest request = each.authentic().request();
      SealerSession session = sessions.find(request.member(), request.session());
      if (session == null) {
        replies[each.place()] = NO_SESSION;
      } else {
        calls.add(new Sealer.Call(session, each.authentic()));
        places.add(each.place());
      }
    }
    List<Result<T>> results = step.apply(calls);
    for (int i = 0; i < calls.size(); i++) {
      sessions.releaseIfEnded(calls.get(i).session());
      replies[places.get(i)] = reply(results.get(i), encode);
    }
  }

  private static <T> Response reply(Result<T> result, Function<T, byte[]> encode) {
    return result.ok() ? Response.ok(encode.apply(result.value())) : refusal(result);
  }

  private static Response refusal(Result<?> result) {
    Refusal refusal = result.refusal();
    return switch (refusal) {
      case MALFORMED -> Response.text(400, result.cause());
      case UNAUTHENTICATED -> Response.text(403, result.cause());
      case WRONG_STEP -> NO_SESSION;
      case INVALID -> Response.text(422, result.cause());
    };
  }
}
