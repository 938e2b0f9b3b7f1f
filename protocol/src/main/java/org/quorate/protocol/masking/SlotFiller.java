package org.quorate.protocol.masking;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.Schnorr;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.batch.Refusal;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.batch.StagedBatch;
import org.quorate.protocol.definition.Generators;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.masking.Voter.In;
import org.quorate.protocol.masking.VoterSession.Filled;
import org.quorate.protocol.masking.VoterSession.Gathering;
import org.quorate.protocol.roll.StandbyProofs;

/** How a voter fills her slots: fresh from a mask reply, and otherwise from the standby table. */
final class SlotFiller {
  private record Offer(VoterSession session, SessionName name, int authority, byte[] bytes) {}

  private record Parsed(Offer offer, MaskReply reply) {}

  private record Decoded(Offer offer, MaskReply reply, Point commitment) {}

  private record Listed(VoterSession session, int authority, byte[] entry) {}

  private record Derived(Listed listed, List<Mask> pads) {}

  private final Manifest manifest;
  private final Generators bases;

  SlotFiller(Manifest manifest) {
    this.manifest = manifest;
    bases = manifest.generators();
  }

  /** Gives, for each session, blame for each reply that was refused. */
  StagedBatch<List<Blame>> fresh(List<In<Map<Integer, byte[]>>> replies) {
    return StagedBatch.of(replies)
        .each(this::offers)
        .pooled(offers -> offers, this::accept, SlotFiller::blame);
  }

  /** Gives, for each session, the authorities whose slots came out clear. */
  StagedBatch<List<Integer>> standby(List<In<byte[]>> proofs) {
    return StagedBatch.of(proofs)
        .each(this::proven)
        .pooled(listed -> listed, this::derive, SlotFiller::clear);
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
        .each(offer -> new Parsed(offer, MaskReply.decode(manifest.parameters(), offer.bytes)))
        .decode(
            parsed -> List.of(parsed.reply.commitment()),
            (parsed, points) -> new Decoded(parsed.offer, parsed.reply, points.getFirst()))
        .verify(this::claim, () -> Refusal.INVALID.because("its signature on the slot is wrong"))
        .combine(
            (d, sums) ->
                bases.com(
                    sums.get().add(d.commitment),
                    d.reply.mask().stream().map(Scalar::negate).toList(),
                    d.reply.rho().negate()),
            (d, residue) -> {
              Mask mask = new Mask(d.reply.mask(), d.reply.rho());
              Filled filled =
                  new Filled(
                      d.reply.slot(), List.of(mask), List.of(d.commitment), residue.getFirst());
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

  /** The entries that she asked for, each proven to be at exactly (j, i). */
  private List<Listed> proven(In<byte[]> in) {
    VoterSession session = in.session();
    var _ = session.peek(Gathering.class);
    StandbyProofs proofs = StandbyProofs.decode(in.value());
    proofs.verify(manifest, session.member());
    List<Listed> listed = new ArrayList<>();
    for (int authority : session.wanted()) {
      StandbyProofs.Item item =
          proofs.items().stream()
              .filter(candidate -> candidate.authority() == authority)
              .findFirst()
              .orElseThrow(() -> Refusal.INVALID.because("no entry for authority " + authority));
      listed.add(new Listed(session, authority, item.entry()));
    }
    return listed;
  }

  private List<Slot> derive(List<Listed> all) {
    return StagedBatch.of(all)
        .combine(
            (l, sums) ->
                sums.get()
                    .add(l.session.key().signing().scalar(), manifest.standbyKey(l.authority)),
            (l, shared) ->
                new Derived(
                    l,
                    Mask.standby(
                        manifest.definitionHash(),
                        manifest.parameters(),
                        l.session.member(),
                        l.authority,
                        shared.getFirst())))
        .combine(
            (d, sums) -> d.pads.forEach(pad -> bases.com(sums.get(), pad.values(), pad.blinding())),
            this::fill)
        .values();
  }

  private Slot fill(Derived derived, List<Point> commitments) {
    Listed listed = derived.listed;
    Slot standby = Slot.standby(commitments.stream().map(Point::encode).toList());
    Filled filled =
        Arrays.equals(standby.tableEntry(), listed.entry)
            ? new Filled(standby, derived.pads, commitments, Point.IDENTITY)
            : new Filled(
                Slot.clear(), List.of(Mask.zero(manifest.parameters())), List.of(), Point.IDENTITY);
    listed.session.fill(listed.authority, filled);
    return filled.slot();
  }

  private static List<Integer> clear(List<Listed> listed, List<Slot> slots) {
    List<Integer> clear = new ArrayList<>();
    for (int i = 0; i < listed.size(); i++) {
      if (slots.get(i).kind() == Slot.Kind.CLEAR) {
        clear.add(listed.get(i).authority);
      }
    }
    return clear;
  }
}
