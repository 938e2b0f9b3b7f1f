package org.quorate.audit;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * One version's {@code vectors.json}, which testdata/vectors/README.md describes.
 *
 * @param formats one sample of each format and message, in hexadecimal
 */
record Vectors(
    String id,
    String code,
    String answers,
    String keyRandom,
    String commitRandom,
    long ballots,
    List<Long> yes,
    List<List<String>> decisions,
    Map<String, String> formats) {

  byte[] bytes(String format) {
    return HexFormat.of().parseHex(formats.get(format));
  }
}
