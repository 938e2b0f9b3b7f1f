package org.quorate.boardclient.closing;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.quorate.base.Futures;
import org.quorate.base.Json;
import org.quorate.base.Require;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.CloseSignature;
import org.quorate.protocol.entries.ExtensionSignature;

/** Authorities' signatures on later deadlines or on the close, as nodes serve them. */
public final class SignatureList {
  /** Counters and workers answer a GET with their list, and take a POST of one signature. */
  public static final String PATH = "/extension/signatures";

  /** Counters answer a GET with those on deadlines that their log has reached, too. */
  public static final String EVERY = "/extension/every-signature";

  /** Counters and workers take a POST of a whole extension. */
  public static final String WHOLE = "/extension";

  /** Workers take a POST of one signature on the close, and answer with all that they hold. */
  public static final String CLOSES = "/close/signatures";

  /** Workers take a POST of one stance, and answer with the latest on its deadline. */
  public static final String STANCES = "/close/stances";

  /** Counters answer a GET with the stances that they store, and take a POST of more. */
  public static final String STORED_STANCES = "/extension/stances";

  /** Eight deadlines that 32 authorities have signed. */
  private static final int MAX_SIGNATURES = 256;

  private SignatureList() {}

  /** Serves the end of a list that is too long. */
  public static Response encode(List<ExtensionSignature> all) {
    return Response.json(
        all.stream()
            .skip(Math.max(0, all.size() - MAX_SIGNATURES))
            .map(ExtensionSignature::encode)
            .toList());
  }

  /** Throws IllegalArgumentException unless each is an authority's signature for this election. */
  public static List<ExtensionSignature> decode(Manifest manifest, byte[] body) {
    return read(body, MAX_SIGNATURES).map(one -> ExtensionSignature.decode(manifest, one)).toList();
  }

  /** The signatures in those of the answers that have come, and are valid lists. */
  public static List<ExtensionSignature> allIn(
      Manifest manifest, List<CompletableFuture<Response>> answers) {
    return answers.stream()
        .flatMap(answer -> Futures.answer(answer).stream())
        .flatMap(answer -> orNone(manifest, answer).stream())
        .toList();
  }

  private static List<ExtensionSignature> orNone(Manifest manifest, Response answer) {
    try {
      return decode(manifest, answer.body());
    } catch (IllegalArgumentException refusalOrLie) {
      return List.of();
    }
  }

  public static Response encodeCloses(List<CloseSignature> all) {
    return Response.bytes(
        202, Json.MAPPER.writeValueAsBytes(all.stream().map(CloseSignature::encode).toList()));
  }

  /** As {@link #decode}, for a list that has one for each authority at most. */
  public static List<CloseSignature> decodeCloses(Manifest manifest, byte[] body) {
    return read(body, manifest.parameters().authorities())
        .map(one -> CloseSignature.decode(manifest, one))
        .toList();
  }

  private static Stream<byte[]> read(byte[] body, int most) {
    byte[][] all = Json.read(body, byte[][].class);
    Require.that(all.length <= most, "the list of signatures is too long");
    Require.that(Stream.of(all).allMatch(one -> one != null), "the list of signatures has a gap");
    return Stream.of(all);
  }
}
