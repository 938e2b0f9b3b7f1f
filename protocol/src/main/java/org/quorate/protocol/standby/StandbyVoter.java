package org.quorate.protocol.standby;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.quorate.group.Point;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.batch.Refusal;
import org.quorate.protocol.batch.StagedBatch;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.masking.Blame;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.protocol.masking.Mask;
import org.quorate.protocol.masking.MaskOrder;
import org.quorate.protocol.masking.Step;
import org.quorate.protocol.masking.Voter;
import org.quorate.protocol.masking.VoterSession;
import org.quorate.protocol.masking.VoterSession.Gathering;
import org.quorate.protocol.roll.MemberMessage;
import org.quorate.protocol.roll.StandbyProofs;

/** The voter of versions 1 and 2, who also asks helpers for masks and fills slots from tables. */
public final class StandbyVoter extends Voter {
  private record Listed(VoterSession session, int authority, byte[] entry) {}

  private record Derived(Listed listed, List<Mask> pads) {}

  private final Manifest manifest;

  public StandbyVoter(Manifest manifest) {
    super(manifest, new StandbyProver(manifest));
    this.manifest = manifest;
  }

  /** Step 2: a signed mask request for each order, by recipient. It may be called again. */
  public List<Step<Map<Integer, byte[]>>> requestMasks(List<In<Map<Integer, MaskOrder>>> orders) {
    return steps(
        orders,
        StagedBatch.of(orders)
            .each(StandbyVoter::maskRequests)
            .pooled(
                drafts -> List.copyOf(drafts.values()),
                drafts -> MemberMessage.all(manifest, Label.REQUEST, drafts),
                (drafts, signed) -> byAuthority(drafts.keySet(), signed)),
        StandbyVoter::nobody);
  }

  /**
   * Fills the slots named in {@link VoterSession#wantStandby} from a replica's {@link
   * StandbyProofs}. The value lists the authorities whose tables are provably wrong, and whose
   * slots are therefore clear. Bad proofs blame the replica, and the session goes on.
   */
  public List<Step<List<Integer>>> takeStandby(List<In<byte[]>> proofs) {
    return steps(
        proofs,
        StagedBatch.of(proofs)
            .each(this::proven)
            .pooled(listed -> listed, this::derive, StandbyVoter::clear),
        (_, cause) -> List.of(new Blame(0, Blame.Role.REPLICA, cause)));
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
                    StandbyMasks.pads(
                        manifest.definitionHash(),
                        manifest.parameters(),
                        l.session.member(),
                        l.authority,
                        shared.getFirst())))
        .combine(
            (d, sums) ->
                d.pads.forEach(
                    pad -> manifest.generators().com(sums.get(), pad.values(), pad.blinding())),
            this::fill)
        .values();
  }

  private Slot fill(Derived derived, List<Point> commitments) {
    Listed listed = derived.listed;
    StandbySlot standby = new StandbySlot(commitments.stream().map(Point::encode).toList());
    Padded filled =
        Arrays.equals(standby.tableEntry(), listed.entry)
            ? new Padded(standby, derived.pads, commitments)
            : new Padded(
                StandbySlot.CLEAR, List.of(Mask.zero(manifest.parameters().lanes())), List.of());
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
