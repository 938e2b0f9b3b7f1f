package org.quorate.protocol.standby;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.quorate.group.Point;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.batch.Refusal;
import org.quorate.protocol.batch.StagedBatch;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.masking.Blame;
import org.quorate.protocol.masking.Mask;
import org.quorate.protocol.masking.Step;
import org.quorate.protocol.masking.Voter;
import org.quorate.protocol.masking.VoterSession;
import org.quorate.protocol.masking.VoterSession.Gathering;
import org.quorate.protocol.roll.StandbyProofs;

/** The voter of versions 1 and 2, who also fills slots from tables. */
public final class StandbyVoter extends Voter {
  private record Listed(VoterSession session, int authority, byte[] entry) {}

  private record Derived(Listed listed, List<Mask> pads) {}

  private final Manifest manifest;

  public StandbyVoter(Manifest manifest) {
    super(manifest, new StandbyProver(manifest));
    this.manifest = manifest;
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
