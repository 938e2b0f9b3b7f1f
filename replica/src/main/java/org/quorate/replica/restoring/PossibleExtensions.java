package org.quorate.replica.restoring;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.quorate.base.Futures;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.boardclient.closing.SignatureList;
import org.quorate.boardclient.reading.Proven;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Extension;
import org.quorate.protocol.entries.ExtensionSignature;

/**
 * Every extension entry that a lost log may have held. A worker makes one from whichever t
 * signatures it has, and each signer's counter keeps its own.
 */
final class PossibleExtensions {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Of one deadline. Four of seven signers can be chosen in 35 ways. */
  private static final int MOST = 4096;

  private PossibleExtensions() {}

  /** Those past this deadline. */
  static List<byte[]> ask(Manifest manifest, Network network, Instant after) throws IOException {
    Definition definition = manifest.definition();
    List<CompletableFuture<Response>> lists = new ArrayList<>();
    List<CompletableFuture<Response>> proofs = new ArrayList<>();
    for (int j = 1; j <= definition.authorities().size(); j++) {
      Endpoint counter = Endpoints.counter(definition, j);
      lists.add(network.send(counter, Request.get(SignatureList.EVERY), TIMEOUT));
      for (Endpoint server : Directory.books(network, definition).get().servers(j)) {
        proofs.add(network.send(server, Request.get("/extension"), TIMEOUT));
      }
    }
    List<CompletableFuture<Response>> all = new ArrayList<>(lists);
    all.addAll(proofs);
    Futures.awaitAll(all, TIMEOUT);

    Map<Instant, Map<Integer, ExtensionSignature>> signers = new TreeMap<>();
    for (ExtensionSignature one : SignatureList.allIn(manifest, lists)) {
      if (one.deadline().isAfter(after)) {
        signers.computeIfAbsent(one.deadline(), _ -> new TreeMap<>()).put(one.authority(), one);
      }
    }
    List<Extension> found = new ArrayList<>();
    for (Map<Integer, ExtensionSignature> onOneTime : signers.values()) {
      choices(List.copyOf(onOneTime.values()), definition.threshold())
          .forEach(choice -> found.add(Extension.of(manifest, choice)));
    }
    for (Response proof : proofs.stream().flatMap(one -> Futures.answer(one).stream()).toList()) {
      try {
        found.add(Extension.decode(manifest, Proven.decode(proof.body()).entry()));
      } catch (IllegalArgumentException hasNone) {
        // Most have none.
      }
    }
    return found.stream()
        .filter(one -> one.deadline().isAfter(after))
        .map(one -> ByteBuffer.wrap(one.encode()))
        .distinct()
        .map(ByteBuffer::array)
        .toList();
  }

  private static <T> List<List<T>> choices(List<T> from, int count) {
    if (count == 0) {
      return List.of(List.of());
    }
    List<List<T>> all = new ArrayList<>();
    for (int last = count - 1; last < from.size() && all.size() < MOST; last++) {
      for (List<T> others : choices(from.subList(0, last), count - 1)) {
        List<T> choice = new ArrayList<>(others);
        choice.add(from.get(last));
        all.add(choice);
      }
    }
    return all;
  }
}
