package org.quorate.authority.issuing;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.quorate.authority.identity.Authority;
import org.quorate.authority.issuing.AuthorityLinks.Wish;
import org.quorate.authority.issuing.OrderedMasks.Part;
import org.quorate.authority.line.Order;
import org.quorate.base.Tasks;
import org.quorate.net.Response;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.masking.Authentic;
import org.quorate.protocol.masking.Authenticator;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.protocol.masking.CastingRequest.Step;
import org.quorate.protocol.masking.CommitReply;
import org.quorate.protocol.masking.Delivery;
import org.quorate.protocol.masking.MaskIssuer;
import org.quorate.protocol.masking.MaskJob;
import org.quorate.protocol.masking.MaskNote;
import org.quorate.protocol.masking.MaskRequest;
import org.quorate.protocol.masking.OpenRequest;
import org.quorate.protocol.masking.SealReply;
import org.quorate.protocol.masking.Sealer;
import org.quorate.protocol.masking.SealerSession;
import org.quorate.protocol.scheme.BallotScheme;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does the arithmetic for one round: one signature check for all its requests, then one call for
 * each step. No state changes for a request until its signature has verified. Each step's replies
 * go out as soon as they are ready, the ones nearest to a ballot first.
 */
final class CastingSteps implements AutoCloseable {
  /** Requests that one credential may make. */
  static final int REQUESTS_PER_SECOND = 10;

  static final int REQUEST_BURST = 40;

  static final Response NO_SESSION =
      Response.text(404, "no such session at this step; open a new one");
  static final Response STALE_OPEN =
      Response.text(409, "this open is a copy, or later ones have overtaken it");
  static final Response TOO_OFTEN = Response.text(429, "this credential asks too often");
  static final Response FULL = Response.busy(Duration.ofSeconds(1));

  private static final Logger LOG = LoggerFactory.getLogger(CastingSteps.class);
  private static final byte[] NONE = {};

  private record Ready(Job.Signed job, Authentic authentic) {}

  private final Authority self;
  private final FrontDoor door;
  private final AuthorityLinks peers;
  private final BallotForwarder posts;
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
      FrontDoor door,
      AuthorityLinks peers,
      BallotForwarder posts,
      SessionStock stock,
      SessionTable sessions,
      RecentSeals seals,
      RateLimit forgeries,
      LongSupplier nanos) {
    this.self = self;

    this.door = door;
    this.peers = peers;
    this.posts = posts;
    this.authenticator = new Authenticator(self.manifest(), self.number(), self.election());
    this.masks = BallotScheme.of(self.manifest()).issuer(self.number(), self.secrets());
    this.sealer = stock.sealer();
    this.stock = stock;
    this.sessions = sessions;
    this.seals = seals;
    this.forgeries = forgeries;
    this.credentials = new RateLimit(REQUESTS_PER_SECOND, REQUEST_BURST, nanos);
  }

  boolean isTooHot(int member) {
    return credentials.isEmpty(member);
  }

  /** Work for anyone who has left is skipped. */
  void run(List<Job> jobs) {
    List<Job.Signed> signed = new ArrayList<>();
    List<Runnable> chores = new ArrayList<>();
    List<Job.Carried> carried = new ArrayList<>();
    for (Job job : jobs) {
      switch (job) {
        case Job.Signed request -> signed.add(request);
        case Job.Carried post -> carried.add(post);
        case Job.Chore(Runnable task) -> chores.add(task);
      }
    }
    signed.removeIf(request -> request.waiting().hold.hasLeft());
    carried.removeIf(post -> post.waiting().hold.hasLeft());
    posts.verify(carried);
    Map<Step, List<Ready>> ready = new EnumMap<>(Step.class);
    try {
      authenticate(signed, ready);
      advance(ready.getOrDefault(Step.RESPOND, List.of()), sealer::respond, this::sealed);
      advance(ready.getOrDefault(Step.TEST, List.of()), sealer::test, reply -> reply);
      advance(ready.getOrDefault(Step.COMMIT, List.of()), sealer::commit, CommitReply::encode);
      door.enter(ready.getOrDefault(Step.OPEN, List.of()).stream().map(this::entrant).toList());
    } catch (RuntimeException e) {
      // As when a damaged roll awaits repair. The frames need no roll.
      signed.forEach(request -> request.waiting().reply.completeExceptionally(e));
      ready.clear();
    }
    Tasks.runEach(chores);
    List<Wish> wishes = admit();
    List<Ready> fetches = ready.getOrDefault(Step.MASK, List.of());
    try {
      fetches.forEach(request -> wishes.add(fetch(request.job)));
    } catch (RuntimeException e) {
      fetches.forEach(request -> request.job.waiting().reply.completeExceptionally(e));
    }
    peers.order(wishes);
  }

  /** One pass of a round. Masks for a sealer that has left are skipped. */
  void issue(List<Part> pass) {
    try {
      pass.stream().filter(Part::isProbe).forEach(probe -> probe.frame().answer());
      issueAll(pass.stream().filter(p -> !p.isProbe() && !p.frame().hold.hasLeft()).toList());
    } catch (RuntimeException e) {
      LOG.error("a round of casting failed", e);
      pass.forEach(part -> part.frame().reply.completeExceptionally(e));
    }
  }

  @Override
  public void close() {
    stock.close();
  }

  private void authenticate(List<Job.Signed> jobs, Map<Step, List<Ready>> byStep) {
    if (jobs.isEmpty()) {
      return;
    }
    List<Result<Authentic>> results =
        authenticator.authenticate(jobs.stream().map(Job.Signed::request).toList());
    for (int i = 0; i < jobs.size(); i++) {
      Job.Signed job = jobs.get(i);
      if (!results.get(i).ok()) {
        forgeries.charge(job.connection());
        job.waiting().answer(refusal(results.get(i)));
      } else if (!credentials.take(job.request().member())) {
        job.waiting().answer(TOO_OFTEN);
      } else {
        byStep
            .computeIfAbsent(job.request().step(), _ -> new ArrayList<>())
            .add(new Ready(job, results.get(i).value()));
      }
    }
  }

  private Entrant entrant(Ready ready) {
    OpenRequest open = OpenRequest.of(self.parameters(), ready.job.request());
    return new Entrant(ready.authentic, open, ready.job.connection(), ready.job.waiting());
  }

  /** Each who is let in holds a seat, until her wish ends or she is turned back. */
  private List<Wish> admit() {
    List<Wish> wishes = new ArrayList<>();
    Deque<Entrant> admitted = new ArrayDeque<>(door.admit());
    try {
      open(admitted, wishes);
    } catch (RuntimeException e) {
      LOG.error("cannot open sessions", e);
      admitted.forEach(entrant -> turnBack(entrant, FULL));
    }
    return wishes;
  }

  private void turnBack(Entrant admitted, Response why) {
    door.masked();
    admitted.waiting().answer(why);
  }

  /** Takes each from the queue once she has a wish, or an answer. */
  private void open(Deque<Entrant> admitted, List<Wish> wishes) {
    if (admitted.isEmpty()) {
      return;
    }
    var results = sealer.open(admitted.stream().map(Entrant::request).toList());
    stock.used();
    for (int i = 0; !admitted.isEmpty(); i++, admitted.removeFirst()) {
      Entrant entrant = admitted.getFirst();
      Sealer.Opened opened = results.get(i).value();
      SealerSession session = opened.session();
      // Installing is atomic: of two copies of an open, one loses here.
      if (!sessions.install(entrant.open().stamp(), session)) {
        turnBack(entrant, STALE_OPEN);
        continue;
      }
      var order = entrant.open().order();
      wishes.add(
          new Wish(
              j -> opened.job(j, order.key()),
              order.wanted(),
              Order.Kind.SESSION,
              entrant.waiting(),
              () -> session.ended() && !session.isForgotten(),
              (notes, _) -> deliver(entrant, opened, notes)));
    }
  }

  /** If the {@link SnapshotGuard} has dropped her session meanwhile, she gets another. */
  private void deliver(Entrant entrant, Sealer.Opened opened, SortedMap<Integer, byte[]> notes) {
    if (opened.session().isForgotten()) {
      sessions.releaseIfEnded(opened.session());
      door.enterAgain(entrant);
    } else {
      entrant.waiting().answer(Response.ok(new Delivery(opened.reply().encode(), notes).encode()));
    }
  }

  /** Masks for a session at any sealer, which she could not get there. */
  private Wish fetch(Job.Signed job) {
    MaskRequest request = MaskRequest.of(self.parameters(), job.request());
    return new Wish(
        _ -> request.job(job.request()),
        request.order().wanted(),
        Order.Kind.FETCH,
        job.waiting(),
        () -> false,
        (notes, _) -> job.waiting().answer(Response.ok(new Delivery(NONE, notes).encode())));
  }

  private void issueAll(List<Part> parts) {
    if (parts.isEmpty()) {
      return;
    }
    IdentityHashMap<MaskJob, OrderedMasks> frames = new IdentityHashMap<>();
    parts.forEach(part -> frames.put(part.job(), part.frame()));
    List<Result<byte[]>> notes =
        masks.issue(
            parts.stream().map(Part::job).toList(),
            (job, mask) ->
                new MaskNote(requireNonNull(frames.get(job)).namedTo(job.sealer()), mask.encode()));
    for (int i = 0; i < parts.size(); i++) {
      Result<byte[]> note = notes.get(i);
      parts.get(i).frame().issued(parts.get(i).index(), note.ok() ? note.value() : NONE);
    }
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
    List<HeldRequest> waiting = new ArrayList<>();
    for (Ready each : ready) {
      CastingRequest request = each.job.request();
      SealerSession session = sessions.find(request.member(), request.session());
      if (session == null) {
        each.job.waiting().answer(NO_SESSION);
      } else {
        calls.add(new Sealer.Call(session, each.authentic));
        waiting.add(each.job.waiting());
      }
    }
    List<Result<T>> results = calls.isEmpty() ? List.of() : step.apply(calls);
    for (int i = 0; i < calls.size(); i++) {
      sessions.releaseIfEnded(calls.get(i).session());
      Result<T> result = results.get(i);
      waiting
          .get(i)
          .answer(result.ok() ? Response.ok(encode.apply(result.value())) : refusal(result));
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
