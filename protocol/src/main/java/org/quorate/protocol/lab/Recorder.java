package org.quorate.protocol.lab;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.quorate.group.Scalar;
import org.quorate.protocol.BoothRequest;
import org.quorate.protocol.MemberKey;
import org.quorate.protocol.Parameters;
import org.quorate.protocol.Step;
import org.quorate.protocol.Voter;
import org.quorate.protocol.VoterSession;
import org.quorate.protocol.lab.Program.Plan;
import org.quorate.protocol.lab.Program.Shown;
import org.quorate.protocol.lab.Transcript.Exchange;
import org.quorate.protocol.lab.Transcript.Setup;

/**
 * Runs a program through one session of the real {@link Voter}, with all its checks, and keeps what
 * an ordinary client forgets. The same replies always give the same requests, but for signatures.
 */
public final class Recorder {
  private final Setup setup;
  private final Booth booth;
  private final Voter voter;
  private final VoterSession session;
  private final HashStream choices = new HashStream();
  private final List<Exchange> exchanges = new ArrayList<>();
  private byte[] standbyProofs = new byte[0];

  Recorder(Setup setup, Booth booth) {
    this.setup = setup;
    this.booth = booth;
    voter = new Voter(setup.manifest());
    session = voter.begin(key(setup), setup.sealer(), choices);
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

  /** Steps 1 and 2. */
  Shown gather() {
    byte[] open = step(voter::open, booth.nonce(setup.sealer())).value();
    byte[] openReply = askSealer(BoothRequest.Step.OPEN, open);
    List<byte[]> requests = step(voter::requestMasks, openReply).value();
    SortedMap<Integer, List<byte[]>> offers = new TreeMap<>();
    for (int j = 1; j <= requests.size(); j++) {
      for (int i = 0; i < setup.program().masksEach(); i++) {
        byte[] reply = ask(BoothRequest.Step.MASK, j, requests.get(j - 1));
        if (reply.length == 0) {
          break;
        }
        offers.computeIfAbsent(j, _ -> new ArrayList<>()).add(reply);
      }
    }
    if (requests.size() - offers.size() > setup.manifest().parameters().maxStandby()) {
      throw new IllegalArgumentException("too few authorities answer to make a ballot");
    }
    return new Shown(openReply, offers);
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
      standbyProofs = booth.standby(session.member(), standby);
      var _ = step(voter::takeStandby, standbyProofs).value();
    }
    choices.absorb(plan.seed());
    return askSealer(BoothRequest.Step.COMMIT, step(voter::commit, answers).value());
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
