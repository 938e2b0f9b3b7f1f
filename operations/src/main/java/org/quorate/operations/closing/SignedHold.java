package org.quorate.operations.closing;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.quorate.base.Futures;
import org.quorate.boardclient.closing.SignatureList;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.OperatorHold;
import org.quorate.election.StanceFile;
import org.quorate.net.Request;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Stances;

/**
 * Signs an operator's hold as stances, and gives them to every counter and to her election folder.
 * Her own counter gets them back if its hold is lost or old.
 */
record SignedHold(Manifest manifest, Path dir, AuthorityKeyring keys, ExtensionPost nodes) {
  /** Stands by this time, or by none, and waives every other that she is seen to have signed. */
  void spread(Instant until, Instant now) throws IOException {
    int self = keys.numberIn(manifest.definition());
    StanceFile file = new StanceFile(manifest, dir, self);
    var stored =
        nodes.toCounters(Request.get(SignatureList.STORED_STANCES)).values().stream()
            .map(reply -> reply.thenApplyAsync(list -> Stances.decode(manifest, list.body())))
            .toList();
    var signatures = List.copyOf(nodes.toCounters(Request.get(SignatureList.PATH)).values());
    Futures.awaitAll(
        Stream.concat(stored.stream(), signatures.stream()).toList(), nodes.patience());

    Stances own = new Stances();
    own.addAll(file.read());
    stored.forEach(list -> Futures.answer(list).ifPresent(own::addAll));
    own.removeIf(one -> one.authority() != self);
    Set<Instant> times = new TreeSet<>(List.of(until));
    times.remove(OperatorHold.NONE);
    own.all().forEach(one -> times.add(one.deadline()));
    SignatureList.allIn(manifest, signatures).stream()
        .filter(one -> one.authority() == self)
        .forEach(one -> times.add(one.deadline()));
    for (Instant time : times) {
      var _ = own.follow(manifest, self, keys.secrets(), time, !time.equals(until), now);
    }

    var posts =
        nodes.toCounters(Request.post(SignatureList.STORED_STANCES, Stances.encode(own.all())));
    try {
      file.write(own.all());
    } catch (IOException readOnly) {
      // The hold itself is stored, and her counter passes it on.
    }
    Futures.awaitAll(List.copyOf(posts.values()), nodes.patience());
  }
}
