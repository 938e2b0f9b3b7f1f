package org.quorate.voter;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.quorate.protocol.Authentic;
import org.quorate.protocol.Authenticator;
import org.quorate.protocol.BoothRequest;
import org.quorate.protocol.MaskIssuer;
import org.quorate.protocol.Sealer;
import org.quorate.protocol.SealerSession;
import org.quorate.wire.Request;
import org.quorate.wire.Response;

/** An honest authority's real mathematics, with no limits and no clock. */
final class FakeAuthority {
  private final TestElection election;
  private final Authenticator authenticator;
  private final MaskIssuer issuer;
  private final Sealer sealer;
  private final Map<Integer, SealerSession> sessions = new ConcurrentHashMap<>();

  FakeAuthority(TestElection election, int j) {
    this.election = election;
    authenticator = new Authenticator(election.manifest, j, election);
    issuer = new MaskIssuer(election.manifest, j, election.secrets.get(j - 1));
    sealer = new Sealer(election.manifest, j, election.secrets.get(j - 1));
  }

  Response handle(Request http) {
    if (http.path().equals("/nonce")) {
      return Response.ok(new byte[BoothRequest.NONCE_BYTES]);
    }
    BoothRequest request = BoothRequest.decode(election.manifest.parameters(), http.body());
    Authentic authentic = authenticator.authenticate(List.of(request)).getFirst().value();
    return Response.ok(
        switch (request.step()) {
          case OPEN -> {
            Sealer.Opened opened = sealer.open(List.of(authentic)).getFirst().value();
            sessions.put(request.member(), opened.session());
            yield opened.reply().encode();
          }
          case MASK -> issuer.issue(List.of(authentic)).getFirst().value().encode();
          case COMMIT -> sealer.commit(call(authentic)).getFirst().value().encode();
          case RESPOND -> sealer.respond(call(authentic)).getFirst().value().encode();
        });
  }

  private List<Sealer.Call> call(Authentic request) {
    return List.of(new Sealer.Call(sessions.get(request.request().member()), request));
  }
}
