package org.quorate.protocol.lab;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.quorate.group.Scalar;
import org.quorate.protocol.BoothRequest;
import org.quorate.protocol.Delivery;
import org.quorate.protocol.MaskNote;
import org.quorate.protocol.MaskOrder;
import org.quorate.protocol.MemberKey;
import org.quorate.protocol.OpenRequest;
import org.quorate.protocol.Parameters;
import org.quorate.protocol.StandbyProofs;
import org.quorate.protocol.Step;
import org.quorate.protocol.UnwrapKey;
import org.quorate.protocol.Voter;
import org.quorate.protocol.VoterSession;
import org.quorate.protocol.lab.Program.Plan;
import org.quorate.protocol.lab.Program.Shown;
import org.quorate.protocol.lab.Transcript.Exchange;
import org.quorate.protocol.lab.Transcript.Setup;

/**
 * Runs a program through one relayed session of the real {@link Voter}, with all its checks, and
 * keeps what an ordinary client forgets. The same replies always give the same requests, but for
 * signatures.
 */
public final class Recorder {
  private final Setup setup;
  private final Booth booth;
  private final Voter voter;
  private final VoterSession session;
  private final HashStream choices = new HashStream();
  private final List<Exchange> exchanges = new ArrayList<>();
  private final UnwrapKey unwrapKey;
  private byte[] relayedProofs = new byte[0];
  private byte[] standbyProofs = new byte[0];

  Recorder(Setup setup, Booth booth) {
    this.setup = setup;
    this.booth = booth;
    voter = new Voter(setup.manifest());
    session = voter.begin(key(setup), setup.sealer(), choices);
    unwrapKey = unwrapKey(setup);
  }

  /**
   * Makes a ballot with these answers, as the program would have it.
   *
   * @throws IllegalArgumentException if any of the voter's checks fails
   */
  public static Transcript record(Setup setup, boolean[] answers, Booth booth) {
    Recorder recorder = new Recorder(setup, booth);
    Shown shown = recorder.gather();
    return recorder.finish(answers, recorder.commit(shown, plan(setup, shown), answers));
  }

  static Plan plan(Setup setup, Shown shown) {
    return setup.program().plan(setup.manifest().parameters(), setup.seed(), shown);
  }

  static MemberKey key(Setup setup) {
    return MemberKey.derive(setup.manifest(), List.of(setup.credential())).getFirst();
  }

  /** The program's keys for its masks. They come from the seed, so the coercer knows them too. */
  static UnwrapKey unwrapKey(Setup setup) {
    return UnwrapKey.draw(1, keyStream(setup)).getFirst();
  }

  static HashStream keyStream(Setup setup) {
    return HashStream.of(setup.seed()).absorb(new byte[] {'F'});
  }

  /** Steps 1 and 2: through the sealer, and directly where it delivers nothing. */
  Shown gather() {
    Parameters parameters = setup.manifest().parameters();
    SortedMap<Integer, List<byte[]>> offers = new TreeMap<>();
    OpenRequest open =
        new OpenRequest(1, MaskNote.NO_PASS, order(Program.others(parameters, Set.of())));
    byte[] reply = askSealer(BoothRequest.Step.OPEN, step(voter::open, open).value());
    Delivery first = Delivery.decode(parameters, BoothRequest.Step.OPEN, reply);
    var _ = step(voter::takeOpen, first.openReply()).value();
    relayedProofs = first.standby();
    take(first, offers);
    for (int j : Program.others(parameters, offers.keySet())) {
      askForMasks(j, Set.of(j), offers);
    }
    if (parameters.authorities() - offers.size() > parameters.maxStandby()) {
      throw new IllegalArgumentException("too few authorities answer to make a ballot");
    }
    for (int i = 1; i < setup.program().masksEach(); i++) {
      askForMasks(setup.sealer(), offers.keySet(), offers);
    }
    return new Shown(first.openReply(), offers);
  }

  private MaskOrder order(Set<Integer> wanted) {
    return new MaskOrder(List.copyOf(wanted), unwrapKey.wrapKey());
  }

  private void askForMasks(int to, Set<Integer> wanted, Map<Integer, List<byte[]>> offers) {
    byte[] request = step(voter::requestMasks, Map.of(to, order(wanted))).value().get(to);
    byte[] reply = ask(BoothRequest.Step.MASK, to, Objects.requireNonNull(request));
    if (reply.length > 0) {
      take(Delivery.decode(setup.manifest().parameters(), BoothRequest.Step.MASK, reply), offers);
    }
  }

  private void take(Delivery delivery, Map<Integer, List<byte[]>> offers) {
    Map<Integer, byte[]> notes =
        step(voter::unwrap, new Voter.Wrapped(unwrapKey, delivery.notes())).value();
    if (notes.size() < delivery.notes().size()) {
      throw new IllegalArgumentException("a wrapped note does not open");
    }
    notes.forEach(
        (j, note) ->
            offers
                .computeIfAbsent(j, _ -> new ArrayList<>())
                .add(MaskNote.decode(setup.manifest().parameters(), note).mask()));
  }

  /** Step 3. Returns the sealer's reply. */
  byte[] commit(Shown shown, Plan plan, boolean[] answers) {
    Parameters parameters = setup.manifest().parameters();
    Map<Integer, byte[]> masks = new TreeMap<>();
    plan.picks()
        .forEach((j, pick) -> masks.put(j, shown.offers().getOrDefault(j, List.of()).get(pick)));
    var _ = step(voter::takeMasks, masks).value();
    Set<Integer> standby = plan.standby(parameters);
    if (!standby.isEmpty()) {
      session.wantStandby(standby);
      if (!proves(relayedProofs, standby)) {
        standbyProofs = booth.standby(session.member(), standby);
      }
      var _ =
          step(voter::takeStandby, standbyProofs.length > 0 ? standbyProofs : relayedProofs)
              .value();
    }
    choices.absorb(plan.seed());
    return askSealer(BoothRequest.Step.COMMIT, step(voter::commit, answers).value());
  }

  private static boolean proves(byte[] proofs, Set<Integer> authorities) {
    return proofs.length > 0
        && StandbyProofs.decode(proofs).items().stream()
            .map(StandbyProofs.Item::authority)
            .toList()
            .containsAll(authorities);
  }

  /** Step 4, up to the request. */
  Step<byte[]> respond(byte[] commitReply) {
    return step(voter::respond, commitReply);
  }

  /** Steps 4 and 5. */
  Transcript finish(boolean[] answers, byte[] commitReply) {
    byte[] sealReply = askSealer(BoothRequest.Step.RESPOND, respond(commitReply).value());
    byte[] ballot = step(voter::finish, sealReply).value();
    if (setup.program() == Program.HASH_IN_SIGNATURE) {
      HashStream hash = HashStream.of(setup.seed());
      exchanges.forEach(exchange -> hash.absorb(exchange.reply()));
      ballot = ChosenNonce.signAgain(setup.manifest(), key(setup), ballot, Scalar.random(hash));
    }
    return new Transcript(setup, answers, List.copyOf(exchanges), standbyProofs, ballot);
  }

  private byte[] askSealer(BoothRequest.Step step, byte[] request) {
    byte[] reply = ask(step, setup.sealer(), request);
    if (reply.length == 0) {
      throw new IllegalArgumentException(
          "the sealer, authority " + setup.sealer() + ", gave no reply: choose another");
    }
    return reply;
  }

  private byte[] ask(BoothRequest.Step step, int authority, byte[] request) {
    byte[] reply = booth.ask(step, authority, request);
    exchanges.add(new Exchange(request, reply));
    return reply;
  }

  private <I, O> Step<O> step(Function<List<Voter.In<I>>, List<Step<O>>> step, I value) {
    return step.apply(List.of(new Voter.In<>(session, value))).getFirst();
  }
}
