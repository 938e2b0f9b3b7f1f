package org.quorate.voter.casting;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.net.Request;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.masking.Blame;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.protocol.masking.Delivery;
import org.quorate.protocol.masking.MaskNote;
import org.quorate.protocol.masking.MaskOrder;
import org.quorate.protocol.masking.OpenRequest;
import org.quorate.protocol.masking.Step;
import org.quorate.protocol.masking.UnwrapKey;
import org.quorate.protocol.masking.Voter;
import org.quorate.protocol.masking.VoterSession;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.scheme.BallotScheme;
import org.quorate.voter.casting.ClientTotals.Event;
import org.quorate.voter.casting.VoterArithmetic.Operation;
import org.quorate.voter.visit.Answer;
import org.quorate.voter.visit.Ask;

/**
 * The cryptography of one session: for each step, the request and the check of its reply. Its keys
 * and notes serve one commit.
 */
final class SessionSteps {
  /** A request that is ready to send, and how to read a 200 to it. */
  record Exchange(Request request, Function<byte[], CompletableFuture<Answer>> read) {}

  /** Ends a step early, with this answer. */
  static final class Spoiled extends RuntimeException {
    final transient Answer answer;

    Spoiled(Answer answer) {
      super(null, null, false, false);
      this.answer = answer;
    }
  }

  private static final AtomicLong STAMPS = new AtomicLong();

  private final Parameters parameters;
  private final BallotScheme scheme;
  private final VoterArithmetic curve;
  private final ClientTotals totals;
  private volatile @Nullable VoterSession session;
  private volatile boolean ended;
  private volatile boolean ahead;

  private volatile byte[] response = {};

  SessionSteps(ClientParts parts) {
    parameters = parts.manifest().parameters();
    scheme = BallotScheme.of(parts.manifest());
    curve = parts.common().curve();
    totals = parts.totals();
  }

  CompletableFuture<Exchange> open(CompletableFuture<MemberKey> key, int sealer, Ask.Open open) {
    totals.count(Event.OPENS);
    ahead = open.ahead();
    List<Integer> wanted =
        IntStream.rangeClosed(1, parameters.authorities())
            .filter(j -> !open.without().contains(j))
            .boxed()
            .toList();
    long stamp = STAMPS.updateAndGet(last -> Math.max(last + 1, System.currentTimeMillis()));
    return key.thenCombine(
            curve.drawKey.run(true, ahead),
            (hers, unwrap) -> {
              session = curve.begin(hers, sealer);
              return unwrap;
            })
        .thenCompose(
            unwrap ->
                step(
                        curve.open,
                        new OpenRequest(
                            stamp, new MaskOrder(wanted, unwrap.wrapKey()), open.ticket()))
                    .thenApply(
                        bytes ->
                            new Exchange(request("/open", bytes), reply -> opened(unwrap, reply))));
  }

  CompletableFuture<Exchange> fetch(int helper, Ask.Fetch fetch) {
    totals.count(Event.FETCHES);
    List<Integer> wanted = fetch.wanted().stream().sorted().toList();
    return curve
        .drawKey
        .run(true, ahead)
        .thenCompose(
            unwrap ->
                step(curve.requestMasks, Map.of(helper, new MaskOrder(wanted, unwrap.wrapKey())))
                    .thenApply(
                        signed ->
                            new Exchange(
                                Request.post("/mask", Objects.requireNonNull(signed.get(helper))),
                                reply -> fetched(unwrap, wanted, reply))));
  }

  /** A mask that she did not ask for may be a proven liar's, and would spoil her commit. */
  private CompletableFuture<Answer> fetched(UnwrapKey unwrap, List<Integer> wanted, byte[] reply) {
    Delivery delivery = delivery(CastingRequest.Step.MASK, reply);
    delivery.notes().keySet().retainAll(wanted);
    return masks(unwrap, delivery);
  }

  CompletableFuture<Exchange> commit(Ask.Commit commit) {
    ahead = commit.ahead();
    return step(curve.commit, commit.answers())
        .thenApply(
            bytes ->
                new Exchange(
                    request("/commit", bytes),
                    reply ->
                        step(curve.respond, reply)
                            .thenApply(
                                signed -> {
                                  response = signed;
                                  return new Answer.Committed();
                                })));
  }

  CompletableFuture<Exchange> respond(Ask.Respond respond) {
    ahead = respond.ahead();
    return completedFuture(
        new Exchange(
            request("/respond", response),
            reply -> step(curve.finish, reply).thenApply(this::sealed)));
  }

  /** She has pressed Cast, so what is left of this step is urgent. */
  void hurry() {
    ahead = false;
  }

  void end() {
    ended = true;
    VoterSession live = session;
    if (live != null) {
      live.end();
    }
  }

  private Answer sealed(byte[] ballot) {
    totals.count(Event.BALLOTS_MADE);
    for (Slot slot : scheme.decode(ballot).slots()) {
      if (!slot.isFresh()) {
        totals.count(slot.kind() == Slot.Kind.CLEAR ? Event.CLEAR_SLOTS : Event.STANDBY_SLOTS);
      }
    }
    return new Answer.Sealed(ballot);
  }

  private CompletableFuture<Answer> opened(UnwrapKey unwrap, byte[] reply) {
    Delivery delivery = delivery(CastingRequest.Step.OPEN, reply);
    return step(curve.takeOpen, delivery.openReply()).thenCompose(_ -> masks(unwrap, delivery));
  }

  private CompletableFuture<Answer> masks(UnwrapKey unwrap, Delivery delivery) {
    return step(curve.unwrap, new Voter.Wrapped(unwrap, delivery.notes()))
        .thenCompose(
            notes -> {
              Map<Integer, List<Integer>> reports = new HashMap<>();
              Map<Integer, byte[]> masks = new HashMap<>();
              Set<Integer> liars = new HashSet<>();
              Set<Integer> unopened = new HashSet<>(delivery.notes().keySet());
              unopened.removeAll(notes.keySet());
              notes.forEach(
                  (j, bytes) -> {
                    try {
                      MaskNote note = MaskNote.decode(parameters, bytes);
                      reports.put(j, note.silent());
                      masks.put(j, note.mask());
                    } catch (IllegalArgumentException malformed) {
                      liars.add(j);
                    }
                  });
              return step(curve.takeMasks, masks)
                  .thenApply(
                      blame -> {
                        blame.forEach(one -> liars.add(one.authority()));
                        totals.add(Event.LIES_CAUGHT, liars.size());
                        reports.keySet().removeAll(liars);
                        return new Answer.Masks(reports, liars, unopened);
                      });
            });
  }

  private Delivery delivery(CastingRequest.Step step, byte[] reply) {
    try {
      return Delivery.decode(parameters, step, reply);
    } catch (IllegalArgumentException malformed) {
      throw new Spoiled(new Answer.Failed());
    }
  }

  VoterSession session() {
    return Objects.requireNonNull(session);
  }

  private Request request(String path, byte[] body) {
    return Request.post(ahead ? "/ahead" + path : path, body);
  }

  private <I, O> CompletableFuture<O> step(Operation<Voter.In<I>, Step<O>> operation, I input) {
    VoterSession live = session();
    if (ended) {
      live.end();
      return CompletableFuture.failedFuture(new Spoiled(new Answer.Failed()));
    }
    return operation.run(new Voter.In<>(live, input), ahead).thenApply(this::value);
  }

  private <O> O value(Step<O> step) {
    if (step.ok()) {
      return step.value();
    }
    totals.add(Event.LIES_CAUGHT, step.blame().size());
    Set<Integer> wrongMasks =
        step.blame().stream()
            .filter(blame -> blame.role() == Blame.Role.MASK)
            .map(Blame::authority)
            .collect(Collectors.toSet());
    throw new Spoiled(
        step.blame().isEmpty()
            ? new Answer.Failed()
            : wrongMasks.isEmpty() ? new Answer.SealerLied() : new Answer.WrongMasks(wrongMasks));
  }
}
