package org.quorate.lab.drill.node;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.quorate.lab.fixture.memory.Altered;
import org.quorate.net.Handler;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.protocol.masking.Delivery;
import org.quorate.protocol.masking.MaskIssuer;
import org.quorate.protocol.masking.MaskJob;
import org.quorate.protocol.masking.MaskNote;
import org.quorate.protocol.masking.MaskReply;
import org.quorate.protocol.masking.MaskRequest;
import org.quorate.protocol.masking.OpenReply;
import org.quorate.protocol.masking.OpenRequest;
import org.quorate.protocol.masking.RelayFrame;
import org.quorate.protocol.scheme.BallotScheme;

/** Puts notes of a liar's making in place of an authority's own, wherever they travel. */
final class ForgedNotes implements Meddler {
  private final Parameters parameters;
  private final int authority;
  private final MaskIssuer issuer;
  private final Function<MaskReply, MaskNote> forge;

  ForgedNotes(
      Manifest manifest,
      int authority,
      AuthoritySecrets secrets,
      Function<MaskReply, MaskNote> forge) {
    this.parameters = manifest.parameters();
    this.authority = authority;
    this.issuer = BallotScheme.of(manifest).issuer(authority, secrets);
    this.forge = forge;
  }

  /** The last part of a path, which names the step. */
  static String step(Request request) {
    return request.path().substring(request.path().lastIndexOf('/') + 1);
  }

  @Override
  public CompletableFuture<Response> incoming(Request request, Handler honest) {
    CompletableFuture<Response> reply = honest.handle(request);
    return switch (step(request)) {
      case "relay" -> reply.thenApply(real -> real.status() == 200 ? frame(request, real) : real);
      case "open", "mask" ->
          reply.thenApply(real -> real.status() == 200 ? delivery(request, real) : real);
      default -> reply;
    };
  }

  private Response frame(Request request, Response real) {
    RelayFrame frame = RelayFrame.decode(parameters, request.body());
    List<Integer> silent = frame.decodeReply(parameters, real.body()).silent();
    return Response.ok(new RelayFrame.Reply(silent, notes(frame.jobs())).encode());
  }

  private Response delivery(Request http, Response real) {
    CastingRequest request = CastingRequest.decode(parameters, http.body());
    Delivery delivery = Delivery.decode(parameters, request.step(), real.body());
    MaskJob job =
        request.step() == CastingRequest.Step.MASK
            ? MaskRequest.of(parameters, request).job(request)
            : new MaskJob(
                request.member(),
                authority,
                OpenReply.decode(parameters.shape(request.member()), delivery.openReply())
                    .session(),
                OpenRequest.of(parameters, request).order().key());
    SortedMap<Integer, byte[]> notes = new TreeMap<>(delivery.notes());
    notes.computeIfPresent(authority, (_, _) -> notes(List.of(job)).getFirst());
    return Response.ok(Altered.notes(delivery, notes).encode());
  }

  private List<byte[]> notes(List<MaskJob> jobs) {
    return issuer.issue(jobs, (_, mask) -> forge.apply(mask)).stream()
        .map(note -> note.ok() ? note.value() : new byte[0])
        .toList();
  }
}
