package org.quorate.lab.independent;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/** What the check needs of a manifest, read from its bytes. The keys are in the replicas' order. */
record ManifestFacts(
    String origin,
    int threshold,
    int members,
    int minimumTurnout,
    int spares,
    long closes,
    List<byte[]> logKeys,
    List<byte[]> cosignerKeys) {
  private static final int MINIMUM_TURNOUT = 1;
  private static final int SPARES = 3;

  static ManifestFacts read(byte[] manifest) {
    ByteBuffer in = ByteBuffer.wrap(manifest).position(8); // two headers and a length
    skipTexts(in, 1);
    skipTexts(in, in.getShort());
    int threshold = in.get();
    take(in, 1);
    int members = in.getInt();
    take(in, 8);
    long closes = in.getLong();
    skipTexts(in, 1);
    take(in, 8 + 32);
    take(in, 32 * in.get());
    for (int authorities = in.get(); authorities > 0; authorities--) {
      skipTexts(in, 1);
      take(in, 4 * 32);
      skipTexts(in, in.get() + 1);
    }
    List<byte[]> logKeys = new ArrayList<>();
    List<byte[]> cosignerKeys = new ArrayList<>();
    for (int replicas = in.get(); replicas > 0; replicas--) {
      skipTexts(in, 1);
      take(in, 32);
      logKeys.add(take(in, 32));
      cosignerKeys.add(take(in, 32));
      take(in, 32);
      skipTexts(in, 2 * in.get() + 1);
    }
    Map<Integer, Integer> numbers = new HashMap<>();
    for (int terms = in.get(); terms > 0; terms--) {
      int tag = in.get();
      byte[] term = take(in, in.getInt());
      if (term.length == 4) {
        numbers.put(tag, ByteBuffer.wrap(term).getInt());
      }
    }
    return new ManifestFacts(
        "quorate/" + HexFormat.of().formatHex(HashTree.sha256(manifest)),
        threshold,
        members,
        numbers.getOrDefault(MINIMUM_TURNOUT, 0),
        numbers.getOrDefault(SPARES, 0),
        closes,
        logKeys,
        cosignerKeys);
  }

  int quorum() {
    return (logKeys.size() + (logKeys.size() - 1) / 3) / 2 + 1;
  }

  static byte[] take(ByteBuffer in, int count) {
    byte[] bytes = new byte[count];
    in.get(bytes);
    return bytes;
  }

  /** Bytes that follow their length in 16 bits. */
  static byte[] takeSized(ByteBuffer in) {
    return take(in, Short.toUnsignedInt(in.getShort()));
  }

  private static void skipTexts(ByteBuffer in, int count) {
    for (int i = 0; i < count; i++) {
      takeSized(in);
    }
  }
}
