package org.quorate.lab.drill.lean;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.escrow.EscrowProver;
import org.quorate.protocol.masking.Blame;
import org.quorate.protocol.masking.MaskOrder;
import org.quorate.protocol.masking.OpenRequest;
import org.quorate.protocol.masking.Step;
import org.quorate.protocol.masking.Voter;
import org.quorate.protocol.masking.VoterSession;

/** Takes each step with an {@link OpenSession}. A step that fails blames nobody. */
final class OpenVoter extends Voter {
  private final Manifest manifest;

  OpenVoter(Manifest manifest) {
    super(manifest, new EscrowProver(manifest));
    this.manifest = manifest;
  }

  @Override
  public List<Step<byte[]>> open(List<In<OpenRequest>> requests) {
    for (In<OpenRequest> in : requests) {
      VoterSession session = in.session();
      session.advance(new OpenSession(manifest, session.key(), session.sealer()));
    }
    return each(requests, OpenSession::open);
  }

  @Override
  public List<Step<byte[]>> takeOpen(List<In<byte[]>> openReplies) {
    return each(openReplies, OpenSession::takeOpen);
  }

  @Override
  public List<Step<Map<Integer, byte[]>>> requestMasks(List<In<Map<Integer, MaskOrder>>> orders) {
    return each(orders, OpenSession::requestMasks);
  }

  @Override
  public List<Step<Map<Integer, byte[]>>> unwrap(List<In<Wrapped>> deliveries) {
    return each(deliveries, (session, wrapped) -> session.unwrap(wrapped.notes()));
  }

  @Override
  public List<Step<List<Blame>>> takeMasks(List<In<Map<Integer, byte[]>>> replies) {
    return each(
        replies,
        (session, masks) -> {
          session.takeMasks(masks);
          return List.of();
        });
  }

  @Override
  public List<Step<byte[]>> commit(List<In<boolean[]>> answers) {
    return each(answers, OpenSession::commit);
  }

  @Override
  public List<Step<byte[]>> respond(List<In<byte[]>> commitReplies) {
    return each(commitReplies, OpenSession::respond);
  }

  @Override
  public List<Step<byte[]>> finish(List<In<byte[]>> sealReplies) {
    List<Step<byte[]>> ballots = each(sealReplies, OpenSession::finish);
    sealReplies.forEach(in -> in.session().end());
    return ballots;
  }

  private static <I, O> List<Step<O>> each(List<In<I>> inputs, BiFunction<OpenSession, I, O> step) {
    List<Step<O>> steps = new ArrayList<>(inputs.size());
    for (In<I> in : inputs) {
      try {
        OpenSession session = in.session().peek(OpenSession.class);
        synchronized (session) {
          steps.add(Step.of(step.apply(session, in.value())));
        }
      } catch (IllegalArgumentException e) {
        steps.add(Step.failed(List.of(), String.valueOf(e.getMessage())));
      }
    }
    return steps;
  }
}
