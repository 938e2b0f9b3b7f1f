package org.quorate.protocol.masking;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.quorate.group.Point;
import org.quorate.group.Schnorr;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.batch.Refusal;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.batch.StagedBatch;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.masking.Voter.In;
import org.quorate.protocol.masking.VoterSession.Filled;
import org.quorate.protocol.masking.VoterSession.Gathering;

/** How a voter fills her fresh slots from mask replies. */
final class SlotFiller {
  private record Offer(VoterSession session, SessionName name, int authority, byte[] bytes) {}

  private record Parsed(Offer offer, MaskReply reply) {}

  private record Decoded(Offer offer, MaskReply reply, Point commitment) {}

  private final Manifest manifest;

  SlotFiller(Manifest manifest) {
    this.manifest = manifest;
  }

  /** Gives, for each session, blame for each reply that was refused. */
  StagedBatch<List<Blame>> fresh(List<In<Map<Integer, byte[]>>> replies) {
    return StagedBatch.of(replies)
        .each(this::offers)
        .pooled(offers -> offers, this::accept, SlotFiller::blame);
  }

  private List<Offer> offers(In<Map<Integer, byte[]>> in) {
    SessionName name = in.session().peek(Gathering.class).name();
    List<Offer> offers = new ArrayList<>();
    for (Map.Entry<Integer, byte[]> reply : in.value().entrySet()) {
      int authority = manifest.parameters().checkAuthority(reply.getKey());
      offers.add(new Offer(in.session(), name, authority, reply.getValue()));
    }
    return offers;
  }

  private List<Result<Filled>> accept(List<Offer> offers) {
    return StagedBatch.of(offers)
        .each(
            offer ->
                new Parsed(
                    offer,
                    MaskReply.decode(
                        manifest.parameters().shape(offer.name.member()), offer.bytes)))
        .decode(
            parsed -> List.of(parsed.reply.commitment()),
            (parsed, points) -> new Decoded(parsed.offer, parsed.reply, points.getFirst()))
        .verify(this::claim, () -> Refusal.INVALID.because("its signature on the slot is wrong"))
        .<Filled>each(
            d -> {
              Filled filled =
                  new VoterSession.Fresh(
                      d.reply.slot(), new Mask(d.reply.mask(), d.reply.rho()), d.commitment);
              d.offer.session.fill(d.offer.authority, filled);
              return filled;
            })
        .results();
  }

  private Schnorr.Claim claim(Decoded decoded) {
    return decoded.reply.slot().claim(manifest, decoded.offer.name, decoded.offer.authority);
  }

  private static List<Blame> blame(List<Offer> offers, List<Result<Filled>> results) {
    List<Blame> blame = new ArrayList<>();
    for (int i = 0; i < offers.size(); i++) {
      if (!results.get(i).ok()) {
        blame.add(new Blame(offers.get(i).authority, Blame.Role.MASK, results.get(i).cause()));
      }
    }
    return blame;
  }
}
