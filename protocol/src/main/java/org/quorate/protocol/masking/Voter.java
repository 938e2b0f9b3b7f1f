package org.quorate.protocol.masking;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.quorate.group.Entropy;
import org.quorate.group.Point;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.batch.Refusal;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.batch.StagedBatch;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.masking.VoterSession.AskedToOpen;
import org.quorate.protocol.masking.VoterSession.Begun;
import org.quorate.protocol.masking.VoterSession.Gathering;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.roll.MemberMessage;

/**
 * The voter's side of casting, with every check and blame rule. Each step takes the last reply and
 * gives the next request, for any number of sessions at once.
 *
 * <p>A step that blames an authority ends its session, and she begins another. A step taken out of
 * turn fails, blames nobody and changes nothing.
 */
public class Voter {
  /** One session's input to a step. */
  public record In<T>(VoterSession session, T value) {}

  /** Wrapped notes, by the authority that each claims to be from. */
  public record Wrapped(UnwrapKey key, Map<Integer, byte[]> notes) {}

  private record Opened(VoterSession session, OpenReply reply) {}

  private final Manifest manifest;
  private final SlotFiller filler;
  private final Prover prover;

  public Voter(Manifest manifest, Prover prover) {
    this.manifest = manifest;
    filler = new SlotFiller(manifest);
    this.prover = prover;
  }

  /** Starts an attempt. The sealer should be drawn at random from those that have not failed. */
  public VoterSession begin(MemberKey key, int sealer) {
    return begin(key, sealer, Entropy.secure());
  }

  /** Draws her random choices from the given generator, which must be secure for a real vote. */
  public VoterSession begin(MemberKey key, int sealer, RandomGenerator random) {
    if (!manifest.definition().makesBallots()) {
      throw new IllegalStateException(manifest.definition().whyNoBallots());
    }
    return new VoterSession(manifest.parameters(), key, sealer, random);
  }

  /** Step 1: the signed open request. */
  public List<Step<byte[]>> open(List<In<OpenRequest>> requests) {
    StagedBatch<MemberMessage.Draft> drafts =
        StagedBatch.of(requests)
            .each(
                in -> {
                  var _ = in.session.take(Begun.class);
                  in.session.advance(new AskedToOpen());
                  return in.value.draft(in.session.key(), in.session.sealer());
                });
    return steps(requests, sign(drafts, Label.REQUEST), Voter::nobody);
  }

  /** Step 1: takes the open reply, and gives the session id E. */
  public List<Step<byte[]>> takeOpen(List<In<byte[]>> openReplies) {
    return blamingSealer(
        openReplies,
        StagedBatch.of(openReplies)
            .each(
                in -> {
                  var _ = in.session.take(AskedToOpen.class);
                  return new Opened(
                      in.session,
                      OpenReply.decode(manifest.parameters().shape(in.session.member()), in.value));
                })
            .decode(Voter::points, Voter::gather));
  }

  /** Step 2: a signed mask request for each order, by recipient. It may be called again. */
  public List<Step<Map<Integer, byte[]>>> requestMasks(List<In<Map<Integer, MaskOrder>>> orders) {
    return steps(
        orders,
        StagedBatch.of(orders)
            .each(Voter::maskRequests)
            .pooled(
                drafts -> List.copyOf(drafts.values()),
                drafts -> MemberMessage.all(manifest, Label.REQUEST, drafts),
                (drafts, signed) -> byAuthority(drafts.keySet(), signed)),
        Voter::nobody);
  }

  /**
   * Step 2: opens wrapped notes, by authority. One that does not open is left out and blames
   * nobody, since either its author or its carrier may have spoiled it.
   */
  public List<Step<Map<Integer, byte[]>>> unwrap(List<In<Wrapped>> deliveries) {
    return steps(
        deliveries,
        StagedBatch.of(deliveries)
            .each(Voter::wrappedNotes)
            .pooled(notes -> notes, notes -> UnwrapKey.unwrap(manifest, notes), Voter::thatOpened),
        Voter::nobody);
  }

  /**
   * Step 2: fills fresh slots from mask replies, by authority. It may be called again as more
   * arrive. The value blames each authority whose reply was refused; the session goes on.
   */
  public List<Step<List<Blame>>> takeMasks(List<In<Map<Integer, byte[]>>> replies) {
    return steps(replies, filler.fresh(replies), Voter::nobody);
  }

  /**
   * Step 3: from her answers to the commit request. Each slot that is not filled goes into escrow.
   */
  public List<Step<byte[]>> commit(List<In<boolean[]>> answers) {
    return steps(answers, sign(prover.commit(answers), Label.REQUEST), Voter::nobody);
  }

  /** Step 4: from the commit reply to the respond request, or to blame if k was revealed. */
  public List<Step<byte[]>> respond(List<In<byte[]>> commitReplies) {
    Map<VoterSession, List<Blame>> liars = new HashMap<>();
    return steps(
        commitReplies,
        sign(prover.respond(commitReplies, liars::put), Label.REQUEST),
        (session, cause) -> liars.getOrDefault(session, sealerAlone(session, cause)));
  }

  /** Step 5: from the seal reply to the signed ballot entry, which she has verified. */
  public List<Step<byte[]>> finish(List<In<byte[]>> sealReplies) {
    List<Step<byte[]>> ballots =
        blamingSealer(sealReplies, sign(prover.finish(sealReplies), Label.BALLOT));
    for (int i = 0; i < ballots.size(); i++) {
      if (ballots.get(i).ok()) {
        sealReplies.get(i).session.end();
      }
    }
    return ballots;
  }

  private static List<byte[]> points(Opened opened) {
    List<byte[]> points = new ArrayList<>(opened.reply.blinders());
    points.add(opened.reply.session());
    return points;
  }

  private static byte[] gather(Opened opened, List<Point> points) {
    if (points.getLast().isIdentity()) {
      throw Refusal.INVALID.because("the session id is the identity");
    }
    VoterSession session = opened.session;
    SessionName name = new SessionName(session.member(), session.sealer(), opened.reply.session());
    session.advance(
        new Gathering(name, points.subList(0, points.size() - 1), opened.reply.seedHashes()));
    return name.id().clone();
  }

  private static Map<Integer, MemberMessage.Draft> maskRequests(In<Map<Integer, MaskOrder>> in) {
    SessionName name = in.session().peek(Gathering.class).name();
    Map<Integer, MemberMessage.Draft> drafts = new TreeMap<>();
    in.value()
        .forEach(
            (j, order) -> {
              byte[] body = new MaskRequest(name.sealer(), order).encode();
              drafts.put(
                  j,
                  CastingRequest.draft(
                      in.session().key(), CastingRequest.Step.MASK, j, name.id(), body));
            });
    return drafts;
  }

  private static Map<Integer, byte[]> byAuthority(Set<Integer> authorities, List<byte[]> values) {
    Map<Integer, byte[]> joined = new TreeMap<>();
    authorities.forEach(j -> joined.put(j, values.get(joined.size())));
    return joined;
  }

  private static List<UnwrapKey.Wrapped> wrappedNotes(In<Wrapped> in) {
    Gathering state = in.session.peek(Gathering.class);
    List<UnwrapKey.Wrapped> notes = new ArrayList<>();
    in.value.notes.forEach(
        (j, note) ->
            notes.add(
                new UnwrapKey.Wrapped(
                    in.value.key, state.name(), j, state.seedHashes().get(j - 1), note)));
    return notes;
  }

  private static Map<Integer, byte[]> thatOpened(
      List<UnwrapKey.Wrapped> notes, List<Result<byte[]>> results) {
    Map<Integer, byte[]> opened = new TreeMap<>();
    for (int i = 0; i < notes.size(); i++) {
      if (results.get(i).ok()) {
        opened.put(notes.get(i).authority(), results.get(i).value());
      }
    }
    return opened;
  }

  private static List<Blame> nobody(VoterSession session, String cause) {
    return List.of();
  }

  private StagedBatch<byte[]> sign(StagedBatch<MemberMessage.Draft> drafts, Label label) {
    return drafts.together(all -> MemberMessage.all(manifest, label, all), (_, signed) -> signed);
  }

  /** Who caused a refusal. */
  private interface Culprit {
    List<Blame> of(VoterSession session, String cause);
  }

  private static List<Blame> sealerAlone(VoterSession session, String cause) {
    return List.of(new Blame(session.sealer(), Blame.Role.SEALER, cause));
  }

  private static <I, T> List<Step<T>> blamingSealer(List<In<I>> inputs, StagedBatch<T> batch) {
    return steps(inputs, batch, Voter::sealerAlone);
  }

  /** Makes steps of a batch's results, and ends each session in which an authority lied. */
  private static <I, T> List<Step<T>> steps(
      List<In<I>> inputs, StagedBatch<T> batch, Culprit culprit) {
    List<Step<T>> steps = new ArrayList<>(inputs.size());
    for (int i = 0; i < inputs.size(); i++) {
      Result<T> result = batch.results().get(i);
      VoterSession session = inputs.get(i).session;
      if (result.ok()) {
        steps.add(Step.of(result.value()));
        continue;
      }
      List<Blame> blame =
          result.refusal() == Refusal.WRONG_STEP ? List.of() : culprit.of(session, result.cause());
      if (!blame.isEmpty()) {
        session.end();
      }
      steps.add(Step.failed(blame, result.cause()));
    }
    return steps;
  }
}
