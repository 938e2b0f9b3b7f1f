package org.quorate.audit;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.quorate.boardclient.reading.NotCast;
import org.quorate.boardclient.reading.Proven;
import org.quorate.tlog.Ed25519SecretKey;
import org.quorate.tlog.HeadSigner;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.Policy;
import org.quorate.tlog.ReplicaKeys;

/** The vectors keep no replica's secret key, so this sample has a board of its own. */
final class NotCastVector {
  static final int MEMBER = 3;

  private static final Ed25519SecretKey LOG = key(1);
  private static final Ed25519SecretKey COSIGNER = key(2);

  static final Policy POLICY =
      Policy.of("vectors", List.of(new ReplicaKeys(LOG.verifyingKey(), COSIGNER.verifyingKey())));

  private NotCastVector() {}

  static byte[] of(byte[] close) {
    String statement = NotCast.statement(Merkle.leaf(close), MEMBER);
    byte[] signature = new HeadSigner(POLICY, 1, LOG, COSIGNER).state(statement);
    return new NotCast(new TreeMap<>(Map.of(1, signature)), new Proven(close, new byte[0]))
        .encode();
  }

  private static Ed25519SecretKey key(int fill) {
    byte[] seed = new byte[32];
    Arrays.fill(seed, (byte) fill);
    return Ed25519SecretKey.fromSeed(seed);
  }
}
