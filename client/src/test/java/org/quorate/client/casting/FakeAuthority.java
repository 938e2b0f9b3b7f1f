package org.quorate.client.casting;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.quorate.client.reading.Endpoints;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.Authentic;
import org.quorate.protocol.Authenticator;
import org.quorate.protocol.CastingRequest;
import org.quorate.protocol.Delivery;
import org.quorate.protocol.MaskIssuer;
import org.quorate.protocol.MaskJob;
import org.quorate.protocol.MaskNote;
import org.quorate.protocol.MaskOrder;
import org.quorate.protocol.MaskRequest;
import org.quorate.protocol.OpenRequest;
import org.quorate.protocol.Parameters;
import org.quorate.protocol.RelayFrame;
import org.quorate.protocol.Sealer;
import org.quorate.protocol.SealerSession;

/**
 * An honest authority's real mathematics, with no limits and no clock. It relays by the cluster.
 */
final class FakeAuthority {
  private static final Duration RELAY_WAIT = Duration.ofSeconds(20);

  private final TestElection election;
  private final Parameters parameters;
  private final FakeCluster cluster;
  private final int number;
  private final Authenticator authenticator;
  private final MaskIssuer issuer;
  private final Sealer sealer;
  private final Map<String, SealerSession> sessions = new ConcurrentHashMap<>();

  FakeAuthority(TestElection election, FakeCluster cluster, int j) {
    this.election = election;
    this.parameters = election.manifest.parameters();
    this.cluster = cluster;
    this.number = j;
    authenticator = new Authenticator(election.manifest, j, election);
    issuer = new MaskIssuer(election.manifest, j, election.secrets.get(j - 1));
    sealer = new Sealer(election.manifest, j, election.secrets.get(j - 1));
  }

  Response handle(Request http) {
    if (http.path().equals("/ready")) {
      LockSupport.parkNanos(cluster.helloTakes.toNanos());
      return Response.ok(new byte[Long.BYTES]);
    }
    if (http.path().equals("/ballots") || http.path().startsWith("/members/")) {
      return cluster.board.handle(http);
    }
    if (http.path().equals("/relay")) {
      MaskJob job = RelayFrame.decode(parameters, http.body()).jobs().getFirst();
      return Response.ok(note(job));
    }
    CastingRequest request = CastingRequest.decode(parameters, http.body());
    Authentic authentic = authenticator.authenticate(List.of(request)).getFirst().value();
    return Response.ok(
        switch (request.step()) {
          case OPEN -> {
            Sealer.Opened opened = sealer.open(List.of(authentic)).getFirst().value();
            byte[] id = opened.session().id();
            sessions.put(HexFormat.of().formatHex(id), opened.session());
            MaskOrder order = OpenRequest.of(parameters, request).order();
            MaskJob job = new MaskJob(request.member(), number, id, order.key());
            yield deliver(opened.reply().encode(), job, order);
          }
          case MASK -> {
            MaskRequest mask = MaskRequest.of(parameters, request);
            yield deliver(new byte[0], mask.job(request), mask.order());
          }
          case COMMIT -> sealer.commit(call(authentic)).getFirst().value().encode();
          case RESPOND -> sealer.respond(call(authentic)).getFirst().value().encode();
        });
  }

  byte[] pass(int member) {
    return issuer.pass(member);
  }

  private byte[] deliver(byte[] openReply, MaskJob job, MaskOrder order) {
    List<Integer> silent = cluster.reports.apply(number);
    Map<Integer, CompletableFuture<Response>> relayed = new TreeMap<>();
    for (int j : order.wanted()) {
      if (j != number && !silent.contains(j)) {
        Request frame = Request.post("/relay", new RelayFrame(number, List.of(job)).encode());
        var peer = Endpoints.server(election.manifest.definition(), j, job.member());
        relayed.put(j, cluster.send(peer, frame, RELAY_WAIT).handle((reply, _) -> reply));
      }
    }
    SortedMap<Integer, byte[]> notes = new TreeMap<>();
    if (order.wanted().contains(number)) {
      notes.put(number, note(job));
    }
    relayed.forEach(
        (j, reply) -> {
          if (reply.join() != null && reply.join().status() == 200) {
            notes.put(j, reply.join().body());
          }
        });
    byte[] proofs =
        silent.isEmpty() ? new byte[0] : election.standbyProofs(job.member(), job.member(), silent);
    return new Delivery(openReply, notes, proofs).encode();
  }

  private byte[] note(MaskJob job) {
    return issuer
        .issue(
            List.of(job),
            (_, mask) ->
                new MaskNote(
                    issuer.pass(job.member()),
                    cluster.reports.apply(number),
                    cluster.masks.apply(number, mask).encode()))
        .getFirst()
        .value();
  }

  private List<Sealer.Call> call(Authentic request) {
    String id = HexFormat.of().formatHex(request.request().session());
    return List.of(new Sealer.Call(sessions.get(id), request));
  }
}
