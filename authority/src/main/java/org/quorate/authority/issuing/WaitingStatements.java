package org.quorate.authority.issuing;

import java.util.Base64;
import java.util.List;
import java.util.function.LongSupplier;
import org.quorate.authority.identity.Authority;
import org.quorate.authority.line.LineProof;
import org.quorate.group.Schnorr;
import org.quorate.net.Response;
import org.quorate.protocol.line.Waiting;

/**
 * Signs, sends and checks the statements of a server's {@link LineProof}. They travel in a header
 * of the replies to frames. Thread-safe.
 */
final class WaitingStatements {
  static final String HEADER = "waiting";

  final LineProof<Waiting> proof;

  private final Authority self;
  private final VotingHours hours;
  private final LongSupplier uptime;

  WaitingStatements(Authority self, VotingHours hours, LongSupplier uptime) {
    this.self = self;
    this.hours = hours;
    this.uptime = uptime;
    proof =
        new LineProof<>(
            self.parameters().threshold(),
            kind ->
                Waiting.issue(
                    self.manifest(),
                    self.number(),
                    self.secrets(),
                    kind,
                    hours.now().toEpochMilli()));
  }

  Response addTo(Response reply) {
    List<Waiting> own = List.copyOf(proof.own().values());
    return own.isEmpty()
        ? reply
        : reply.withHeader(
            HEADER, Base64.getEncoder().encodeToString(Waiting.beats(own).getFirst()));
  }

  /**
   * Keeps that authority's own statements from its reply, if they are fresh and signed.
   *
   * @throws IllegalArgumentException if the header is garbled
   */
  void readFrom(int authority, Response reply) {
    String header = reply.headers().get(HEADER);
    if (header == null) {
      return;
    }
    long now = uptime.getAsLong();
    for (Waiting statement :
        Waiting.inBeat(self.parameters(), Base64.getDecoder().decode(header))) {
      long age = hours.now().toEpochMilli() - statement.time();
      if (statement.authority() == authority
          && -LineProof.SHOWN_FOR < age
          && age < LineProof.SHOWN_FOR
          && proof.takesTurn(authority, statement.kind(), now)
          && Schnorr.verifyAll(List.of(statement.claim(self.manifest())))[0]) {
        proof.hear(authority, statement.kind(), statement, now - Math.max(0, age));
      }
    }
  }
}
