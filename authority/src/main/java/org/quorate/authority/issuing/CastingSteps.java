package org.quorate.authority.issuing;

import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.quorate.authority.identity.Authority;
import org.quorate.net.Response;
import org.quorate.protocol.Authentic;
import org.quorate.protocol.Authenticator;
import org.quorate.protocol.CastingRequest;
import org.quorate.protocol.CastingRequest.Step;
import org.quorate.protocol.CommitReply;
import org.quorate.protocol.MaskIssuer;
import org.quorate.protocol.MaskJob;
import org.quorate.protocol.MaskNote;
import org.quorate.protocol.MaskRequest;
import org.quorate.protocol.OpenRequest;
import org.quorate.protocol.RelayFrame;
import org.quorate.protocol.Result;
import org.quorate.protocol.SealReply;
import org.quorate.protocol.Sealer;
import org.quorate.protocol.SealerSession;

/**
 * Does the arithmetic for a batch of requests: one signature check for all of them, then one call
 * for each step. No state changes for a request until its signature has verified. Each step's
 * replies go out as soon as they are ready, the ones nearest to a ballot first.
 */
final class CastingSteps implements AutoCloseable {
  /** Requests that one credential may make, which caps it at a small part of one core. */
  static final int REQUESTS_PER_SECOND = 100;

  static final int REQUEST_BURST = 200;

  static final Response NO_SESSION =
      Response.text(404, "no such session at this step; open a new one");
  static final Response STALE_OPEN =
      Response.text(409, "this open is a copy, or later ones have overtaken it");
  static final Response TOO_OFTEN =
      later(429, Duration.ofMillis(250), "this credential asks too often");

  private static final byte[] NONE = {};

  /** Queued work, and where its reply goes. */
  sealed interface Job {
    long queuedAt();

    CompletableFuture<Response> reply();
  }

  /** A member's request. {@code ahead} says that she is not waiting for it yet. */
  record Signed(
      CastingRequest request,
      boolean ahead,
      long connection,
      long queuedAt,
      CompletableFuture<Response> reply)
      implements Job {}

  /** A frame from the sealer that it names. */
  record Relayed(RelayFrame frame, long queuedAt, CompletableFuture<Response> reply)
      implements Job {}

  private record Ready(Signed job, Authentic authentic) {}

  private final Authority self;
  private final VotingHours hours;
  private final AuthorityLinks peers;
  private final Authenticator authenticator;
  private final MaskIssuer masks;
  private final Sealer sealer;
  private final SessionStock stock;
  private final SessionTable sessions;
  private final RecentSeals seals;
  private final RateLimit forgeries;
  private final RateLimit credentials;

  CastingSteps(
      Authority self,
      VotingHours hours,
      AuthorityLinks peers,
      SessionTable sessions,
      RecentSeals seals,
      RateLimit forgeries,
      LongSupplier uptime) {
    this.self = self;
    this.hours = hours;
    this.peers = peers;
    this.authenticator = new Authenticator(self.manifest(), self.number(), self.election());
    this.masks = new MaskIssuer(self.manifest(), self.number(), self.secrets());
    this.sealer = new Sealer(self.manifest(), self.number(), self.secrets());
    this.stock = new SessionStock(sealer);
    this.sessions = sessions;
    this.seals = seals;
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

  /** Whether this authority gave the member this pass, which it did only before the close. */
  boolean isPass(int member, byte[] pass) {
    return MessageDigest.isEqual(masks.pass(member), pass);
  }

  /** Completes each job's reply, now or when the other authorities have answered. */
  void run(List<Job> jobs) {
    List<Signed> signed = new ArrayList<>();
    List<Relayed> frames = new ArrayList<>();
    for (Job job : jobs) {
      switch (job) {
        case Signed request -> signed.add(request);
        case Relayed frame -> frames.add(frame);
      }
    }
    Map<Step, List<Ready>> ready = authenticate(signed);
    advance(ready.getOrDefault(Step.RESPOND, List.of()), sealer::respond, this::sealed);
    advance(ready.getOrDefault(Step.COMMIT, List.of()), sealer::commit, CommitReply::encode);
    MaskOrders orders = new MaskOrders(self, peers);
    open(ready.getOrDefault(Step.OPEN, List.of()), orders);
    ready.getOrDefault(Step.MASK, List.of()).forEach(request -> order(request.job, orders));
    orders.relay();
    issue(frames, orders);
    stock.used();
  }

  @Override
  public void close() {
    stock.close();
  }

  private Map<Step, List<Ready>> authenticate(List<Signed> jobs) {
    List<Result<Authentic>> results =
        authenticator.authenticate(jobs.stream().map(Signed::request).toList());
    Map<Step, List<Ready>> byStep = new EnumMap<>(Step.class);
    for (int i = 0; i < jobs.size(); i++) {
      Signed job = jobs.get(i);
      if (!results.get(i).ok()) {
        forgeries.charge(job.connection);
        job.reply.complete(refusal(results.get(i)));
      } else if (!credentials.take(job.request.member())) {
        job.reply.complete(TOO_OFTEN);
      } else {
        byStep
            .computeIfAbsent(job.request.step(), _ -> new ArrayList<>())
            .add(new Ready(job, results.get(i).value()));
      }
    }
    return byStep;
  }

  private void open(List<Ready> ready, MaskOrders orders) {
    var results = sealer.open(ready.stream().map(Ready::authentic).toList());
    for (int i = 0; i < ready.size(); i++) {
      Signed job = ready.get(i).job;
      if (!results.get(i).ok()) {
        job.reply.complete(refusal(results.get(i)));
        continue;
      }
      Sealer.Opened opened = results.get(i).value();
      OpenRequest open = OpenRequest.of(self.parameters(), job.request);
      // Installing is atomic: of two copies of an open, one loses here.
      if (!sessions.install(open.stamp(), opened.session())) {
        job.reply.complete(STALE_OPEN);
        continue;
      }
      MaskJob mask =
          new MaskJob(
              job.request.member(), self.number(), opened.session().id(), open.order().key());
      orders.add(
          new MaskOrders.Order(mask, opened.reply().encode(), !job.ahead, job.reply),
          open.order().wanted());
    }
  }

  private void order(Signed job, MaskOrders orders) {
    MaskRequest request = MaskRequest.of(self.parameters(), job.request);
    boolean wantsProofs = !job.ahead && request.sealer() == self.number();
    orders.add(
        new MaskOrders.Order(request.job(job.request), NONE, wantsProofs, job.reply),
        request.order().wanted());
  }

  /** Issues this authority's masks, for other sealers' voters and for its own. */
  private void issue(List<Relayed> frames, MaskOrders orders) {
    List<MaskJob> jobs = new ArrayList<>();
    frames.forEach(relayed -> jobs.addAll(relayed.frame.jobs()));
    jobs.addAll(orders.ownJobs());
    peers.issued(jobs.size());
    List<Integer> silent = peers.silent();
    boolean inTime = hours.phase() == VotingHours.Phase.OPEN;
    List<byte[]> notes =
        masks
            .issue(
                jobs,
                (job, mask) ->
                    new MaskNote(
                        inTime ? masks.pass(job.member()) : MaskNote.NO_PASS,
                        silent,
                        mask.encode()))
            .stream()
            .map(note -> note.ok() ? note.value() : NONE)
            .toList();
    int at = 0;
    for (Relayed relayed : frames) {
      int end = at + relayed.frame.jobs().size();
      relayed.reply.complete(Response.ok(RelayFrame.encodeReply(notes.subList(at, end))));
      at = end;
    }
    orders.finish(notes.subList(at, notes.size()));
  }

  private byte[] sealed(SealReply reply) {
    seals.add(reply.seal());
    return reply.encode();
  }

  /** Takes a commit or respond step. The session itself lets only one request take each. */
  private <T> void advance(
      List<Ready> ready,
      Function<List<Sealer.Call>, List<Result<T>>> step,
      Function<T, byte[]> encode) {
    List<Sealer.Call> calls = new ArrayList<>();
    List<Signed> jobs = new ArrayList<>();
    for (Ready each : ready) {
      CastingRequest request = each.job.request;
      SealerSession session = sessions.find(request.member(), request.session());
      if (session == null) {
        each.job.reply.complete(NO_SESSION);
      } else {
        calls.add(new Sealer.Call(session, each.authentic));
        jobs.add(each.job);
      }
    }
    List<Result<T>> results = step.apply(calls);
    for (int i = 0; i < calls.size(); i++) {
      sessions.releaseIfEnded(calls.get(i).session());
      Result<T> result = results.get(i);
      jobs.get(i)
          .reply
          .complete(result.ok() ? Response.ok(encode.apply(result.value())) : refusal(result));
    }
  }

  private static Response refusal(Result<?> result) {
    return switch (result.refusal()) {
      case MALFORMED -> Response.text(400, result.cause());
      case UNAUTHENTICATED -> Response.text(403, result.cause());
      case WRONG_STEP -> NO_SESSION;
      case INVALID -> Response.text(422, result.cause());
    };
  }
}
