package org.quorate.lab.drill.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.quorate.group.Scalar;
import org.quorate.lab.drill.workload.Lie;
import org.quorate.lab.fixture.memory.Altered;
import org.quorate.lab.fixture.memory.Unwrapped;
import org.quorate.lab.fixture.memory.WrongOpenings;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.protocol.masking.CommitReply;
import org.quorate.protocol.masking.Delivery;
import org.quorate.protocol.masking.MaskNote;
import org.quorate.protocol.masking.MaskReply;
import org.quorate.protocol.scheme.TallyScheme;
import org.quorate.protocol.tally.Opening;

/** The lies of an authority. */
final class AuthorityLies {
  private AuthorityLies() {}

  static Map<Lie, Meddler> of(Manifest manifest, AuthoritySecrets secrets) {
    int number = numberOf(manifest, secrets);
    List<Integer> others =
        IntStream.rangeClosed(1, manifest.parameters().authorities())
            .filter(j -> j != number)
            .boxed()
            .toList();
    return Map.of(
        Lie.BAD_MASK,
        new BadMask(new ForgedNotes(manifest, number, secrets, AuthorityLies::spoiled)),
        Lie.WRONG_SUM,
        new WrongSum(manifest, secrets),
        Lie.STALL,
        new Stall(),
        Lie.BAD_RELAY,
        new BadRelay(manifest.parameters(), number),
        Lie.FALSE_SILENCE,
        new FalseSilence(
            new ForgedNotes(
                manifest, number, secrets, mask -> new MaskNote(others, mask.encode()))));
  }

  private static int numberOf(Manifest manifest, AuthoritySecrets secrets) {
    byte[] key = secrets.publicKeys().signing();
    return IntStream.rangeClosed(1, manifest.parameters().authorities())
        .filter(j -> Arrays.equals(manifest.definition().authority(j).keys().signing(), key))
        .findFirst()
        .orElseThrow();
  }

  private static MaskNote spoiled(MaskReply m) {
    return Unwrapped.note(
        new MaskReply(m.serial(), plusOne(m.mask()), m.rho(), m.commitment(), m.signature()));
  }

  private static List<Scalar> plusOne(List<Scalar> values) {
    List<Scalar> changed = new ArrayList<>(values);
    changed.set(0, changed.getFirst().add(Scalar.ONE));
    return changed;
  }

  /**
   * Hands out masks that do not match their signed commitments. As a sealer it spoils every
   * session: half with a false claim that the masks are wrong, and half at the very last step.
   */
  private record BadMask(ForgedNotes notes) implements Meddler {
    @Override
    public CompletableFuture<Response> incoming(Request request, Handler honest) {
      return notes
          .incoming(request, honest)
          .thenApply(
              reply -> reply.status() == 200 ? spoil(ForgedNotes.step(request), reply) : reply);
    }

    private Response spoil(String step, Response reply) {
      return switch (step) {
        case "commit" ->
            ThreadLocalRandom.current().nextBoolean()
                ? Response.ok(new CommitReply.Mismatch(Scalar.random()).encode())
                : reply;
        case "respond" -> {
          // In every version the scalar before the seal is one that only her own check reads.
          byte[] spoiled = reply.body().clone();
          spoiled[spoiled.length - Sizes.SIGNATURE - Sizes.SCALAR] ^= 1;
          yield Response.ok(spoiled);
        }
        default -> reply;
      };
    }
  }

  /** Signs an opening whose first sum is off by one, which would change the first answer. */
  private record WrongSum(Manifest manifest, AuthoritySecrets secrets) implements Meddler {
    @Override
    public CompletableFuture<Response> outgoing(
        Endpoint to, Request request, Duration timeout, Network wire) {
      if (!request.path().equals("/openings")) {
        return wire.send(to, request, timeout);
      }
      Opening wrong = WrongOpenings.withWrongSum(TallyScheme.of(manifest).opening(request.body()));
      return wire.send(to, request.withBody(wrong.sign(manifest, secrets)), timeout);
    }
  }

  /** Drops, swaps and spoils other authorities' notes, and makes up the board's refusals. */
  private record BadRelay(Parameters parameters, int number) implements Meddler {
    private static final List<Integer> REFUSALS = List.of(409, 410, 422);

    @Override
    public CompletableFuture<Response> incoming(Request request, Handler honest) {
      String step = ForgedNotes.step(request);
      if (step.equals("ballots")) {
        int status = REFUSALS.get(ThreadLocalRandom.current().nextInt(REFUSALS.size()));
        return Response.text(status, "the board refuses this ballot").now();
      }
      return honest
          .handle(request)
          .thenApply(
              reply ->
                  reply.status() == 200 && (step.equals("open") || step.equals("mask"))
                      ? meddled(CastingRequest.decode(parameters, request.body()).step(), reply)
                      : reply);
    }

    private Response meddled(CastingRequest.Step step, Response reply) {
      Delivery real = Delivery.decode(parameters, step, reply.body());
      List<byte[]> all = List.copyOf(real.notes().values());
      SortedMap<Integer, byte[]> notes = new TreeMap<>();
      ThreadLocalRandom random = ThreadLocalRandom.current();
      real.notes()
          .forEach(
              (j, note) -> {
                switch (j == number ? 0 : random.nextInt(4)) {
                  case 0 -> notes.put(j, note);
                  case 1 -> notes.put(j, all.get(random.nextInt(all.size())));
                  case 2 -> {
                    note[random.nextInt(note.length)] ^= 1;
                    notes.put(j, note);
                  }
                  default -> {}
                }
              });
      return Response.ok(Altered.notes(real, notes).encode());
    }
  }

  /** Answers other authorities, with notes that call all of them silent, and never a voter. */
  private record FalseSilence(ForgedNotes notes) implements Meddler {
    private static final Set<String> VOTERS =
        Set.of("open", "mask", "commit", "respond", "ballots");

    @Override
    public CompletableFuture<Response> incoming(Request request, Handler honest) {
      return VOTERS.contains(ForgedNotes.step(request)) || request.path().startsWith("/hello/")
          ? Meddler.silence()
          : notes.incoming(request, honest);
    }
  }

  /** Accepts requests and never answers. */
  private record Stall() implements Meddler {
    @Override
    public CompletableFuture<Response> incoming(Request request, Handler honest) {
      return Meddler.silence();
    }
  }
}
