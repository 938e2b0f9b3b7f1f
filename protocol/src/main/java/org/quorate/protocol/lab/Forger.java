package org.quorate.protocol.lab;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.quorate.group.Entropy;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.Sums;
import org.quorate.protocol.Ballot;
import org.quorate.protocol.BoothRequest;
import org.quorate.protocol.Challenge;
import org.quorate.protocol.Choices;
import org.quorate.protocol.CommitReply;
import org.quorate.protocol.Delivery;
import org.quorate.protocol.Manifest;
import org.quorate.protocol.MaskJob;
import org.quorate.protocol.MaskNote;
import org.quorate.protocol.MaskReply;
import org.quorate.protocol.Parameters;
import org.quorate.protocol.SealReply;
import org.quorate.protocol.Sharing;
import org.quorate.protocol.UnwrapKey;
import org.quorate.protocol.Wrapping;
import org.quorate.protocol.lab.Program.Plan;
import org.quorate.protocol.lab.Program.Shown;
import org.quorate.protocol.lab.Transcript.Exchange;
import org.quorate.protocol.lab.Transcript.Setup;

/**
 * How a voter lies. She adds to her fresh masks a sharing of (real - claimed) answers that is zero
 * on t - 1 slots, the standby ones among them, and works the sealer's replies out backwards from
 * the ballot. She uses nothing that her own side did not hold.
 */
public final class Forger {
  /**
   * With 7 authorities a draw matches a program's standby slots once in 35, so this many never all
   * miss. They take a few seconds at most.
   */
  private static final int MAX_DRAWS = 5_000;

  /** Forged masks, the coefficients of the sharing added to them, and what the program decides. */
  private record Draw(Shown shown, List<Scalar> shift, Plan plan) {}

  private final Setup setup;
  private final Manifest manifest;
  private final Parameters parameters;
  private final boolean[] claimed;
  private final List<Scalar> difference;
  private final UnwrapKey unwrapKey;

  private Forger(Setup setup, boolean[] real, boolean[] claimed) {
    this.setup = setup;
    this.claimed = claimed;
    manifest = setup.manifest();
    unwrapKey = Recorder.unwrapKey(setup);
    parameters = manifest.parameters();
    difference = manifest.sharing().pack(Sharing.minus(Sharing.bits(real), Sharing.bits(claimed)));
  }

  /**
   * Forges once the ballot is posted: the same bytes, with a transcript in which they hold other
   * answers. It gives nothing if the program hid too many bits in its slots or its signature.
   * Against those she needs {@link #deceive}.
   */
  public static Optional<Transcript> forge(Transcript real, boolean[] claimed) {
    Forger forger = new Forger(real.setup(), real.answers(), claimed);
    Shown shown = new Recorder(real.setup(), Playback.of(real)).gather();
    Plan used = Recorder.plan(real.setup(), shown);
    return forger
        .draw(shown, used.standby(forger.parameters), plan -> plan.picks().equals(used.picks()))
        .map(draw -> forger.replay(real, used, draw))
        .map(
            lie ->
                new Transcript(lie.setup(), claimed, lie.exchanges(), lie.standby(), real.ballot()))
        .filter(lie -> Coercer.objection(lie, null).isEmpty());
  }

  /**
   * Forges as she goes, which works against every program. She shows it forged masks first, makes
   * her own ballot on whichever slots it picks, and lets it sign. Returns the program's transcript,
   * which says {@code claimed} and whose ballot holds {@code real}.
   */
  public static Transcript deceive(Setup setup, boolean[] real, boolean[] claimed, Booth booth) {
    Forger forger = new Forger(setup, real, claimed);
    Recorder own = new Recorder(setup, booth);
    Shown shown = own.gather();
    Draw draw =
        forger
            .draw(shown, Program.others(forger.parameters, shown.offers().keySet()), _ -> true)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "the program has too many ways to choose its standby slots"));
    Plan used = new Plan(draw.plan.picks(), Entropy.bytes(Scalar.BYTES));
    return forger.replay(own.finish(real, own.commit(shown, used, real)), used, draw);
  }

  /** Draws forged masks until the program's plan suits, and leaves no standby slot shifted. */
  private Optional<Draw> draw(Shown real, Set<Integer> standby, Predicate<Plan> suits) {
    for (int i = 0; i < MAX_DRAWS; i++) {
      Set<Integer> unshifted =
          Program.topUp(parameters, standby, parameters.threshold() - 1, Entropy.secure());
      List<Scalar> coefficients = vanishingOn(unshifted);
      List<Scalar> shift = manifest.sharing().share(difference, coefficients);
      SortedMap<Integer, List<byte[]>> offers = new TreeMap<>();
      real.offers()
          .forEach((j, all) -> offers.put(j, all.stream().map(o -> shifted(j, o, shift)).toList()));
      Shown shown = new Shown(real.openReply(), offers);
      Plan plan = Recorder.plan(setup, shown);
      if (unshifted.containsAll(plan.standby(parameters)) && suits.test(plan)) {
        return Optional.of(new Draw(shown, coefficients, plan));
      }
    }
    return Optional.empty();
  }

  /** Coefficients 1 to t - 1 of difference * product of (1 - x / j) over t - 1 authorities. */
  private List<Scalar> vanishingOn(Set<Integer> authorities) {
    List<Scalar> product =
        new ArrayList<>(Collections.nCopies(authorities.size() + 1, Scalar.ZERO));
    product.set(0, Scalar.ONE);
    for (int j : authorities) {
      Scalar slope = Scalar.of(-j).invert();
      for (int degree = authorities.size(); degree >= 1; degree--) {
        product.set(degree, product.get(degree - 1).multiplyAdd(slope, product.get(degree)));
      }
    }
    return product.stream().skip(1).flatMap(c -> difference.stream().map(c::multiply)).toList();
  }

  /** Nothing signed changes. A shifted mask gets a new rho, which makes each draw differ. */
  private byte[] shifted(int authority, byte[] offer, List<Scalar> shift) {
    MaskReply real = MaskReply.decode(parameters, offer);
    List<Scalar> mask = Sharing.plus(real.mask(), manifest.sharing().of(authority, shift));
    Scalar rho = mask.equals(real.mask()) ? real.rho() : Scalar.random();
    return new MaskReply(real.serial(), mask, rho, real.commitment(), real.signature()).encode();
  }

  /** Runs the program on forged replies that lead it to the real ballot. */
  private Transcript replay(Transcript real, Plan used, Draw draw) {
    Ballot ballot = Ballot.decode(parameters, real.ballot());
    SealReply seal = SealReply.decode(parameters, real.first(BoothRequest.Step.RESPOND).reply());
    // She runs the program herself, so she knows its choices, its challenge c among them.
    Choices hers = Choices.draw(parameters, HashStream.of(used.seed()));
    Choices its = Choices.draw(parameters, HashStream.of(draw.plan.seed()));
    List<Scalar> delta =
        Sharing.minus(
            Sharing.plus(hers.coefficients(), seal.delta()),
            Sharing.plus(its.coefficients(), draw.shift));
    Scalar u = Scalar.random();
    byte[] commitReply =
        new CommitReply.Accepted(ballot.first(), maskProof(ballot, draw, its.c(), u)).encode();
    byte[] sealReply =
        new SealReply(ballot.responses(), u, ballot.tau().subtract(its.tau()), delta, ballot.seal())
            .encode();

    Map<Integer, Iterator<byte[]>> masks = new HashMap<>();
    draw.shown.offers().forEach((j, offers) -> masks.put(j, offers.iterator()));
    List<byte[]> replies = new ArrayList<>();
    for (Exchange exchange : real.exchanges()) {
      BoothRequest request = real.request(exchange);
      replies.add(
          switch (request.step()) {
            case OPEN, MASK -> rewrapped(ballot, request.step(), exchange.reply(), masks);
            case COMMIT -> commitReply;
            case RESPOND -> sealReply;
          });
    }
    return Recorder.record(setup, claimed, new Playback(real, replies));
  }

  /** A delivery with the next forged masks in it. She has the keys, so she wraps them herself. */
  private byte[] rewrapped(
      Ballot ballot, BoothRequest.Step step, byte[] reply, Map<Integer, Iterator<byte[]>> masks) {
    if (reply.length == 0) {
      return reply;
    }
    Delivery real = Delivery.decode(parameters, step, reply);
    MaskJob session = new MaskJob(ballot.member(), ballot.sealer(), ballot.session(), null);
    SortedMap<Integer, byte[]> notes = new TreeMap<>();
    real.notes()
        .forEach(
            (j, wrapped) -> {
              Wrapping wrapping = unwrapKey.wrapping(manifest, session, j, wrapped);
              MaskNote note = MaskNote.decode(parameters, wrapping.unwrap(wrapped));
              byte[] mask = Objects.requireNonNull(masks.get(j)).next();
              notes.put(
                  j, wrapping.wrapInstead(new MaskNote(note.pass(), note.silent(), mask).encode()));
            });
    return real.withNotes(notes).encode();
  }

  /** N = u H - c sum w_j R_j, for the residues of the forged masks. */
  private byte[] maskProof(Ballot ballot, Draw draw, Scalar c, Scalar u) {
    List<Scalar> weights = Challenge.of(manifest, ballot).weights();
    Sums sums = new Sums();
    Sums.Sum n = manifest.generators().blind(sums.next(), u);
    draw.plan
        .picks()
        .forEach(
            (j, pick) -> {
              byte[] offer = Objects.requireNonNull(draw.shown.offers().get(j)).get(pick);
              MaskReply reply = MaskReply.decode(parameters, offer);
              Scalar cw = c.multiply(weights.get(j - 1));
              n.add(cw.negate(), Point.decode(reply.commitment()));
              List<Scalar> mask = reply.mask().stream().map(cw::multiply).toList();
              manifest.generators().com(n, mask, cw.multiply(reply.rho()));
            });
    return sums.evaluate()[0].encode();
  }
}
