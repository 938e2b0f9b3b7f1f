package org.quorate.protocol.lab;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.security.spec.NamedParameterSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.KEM;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.quorate.group.Entropy;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.protocol.BoothRequest;
import org.quorate.protocol.Delivery;
import org.quorate.protocol.Manifest;
import org.quorate.protocol.OpenReply;
import org.quorate.protocol.lab.Transcript.Exchange;
import org.quorate.protocol.lab.Transcript.Setup;

/**
 * The wrapped notes that a sealer carried in one session, and its attempts to read them. The
 * attempts are written from the specification, and share no code with the voter's unwrapping.
 */
public final class CarriedNotes {
  /** Which of her secret keys the sealer has found. It guesses the others. */
  public enum Found {
    /** f, as it would once discrete logarithms fall. */
    DIFFIE_HELLMAN,
    ML_KEM
  }

  private static final String LABEL = "quorate/1/wrap";
  private static final int SERIAL_END = 16;
  private static final int CIPHERTEXT_END = SERIAL_END + 1088;

  private final Transcript session;
  private final Manifest manifest;
  private final Delivery delivery;

  /** F and the ML-KEM key, which end her order. */
  private final byte[] publicKeys;

  private CarriedNotes(Transcript session) {
    this.session = session;
    manifest = session.setup().manifest();
    Exchange open = session.first(BoothRequest.Step.OPEN);
    delivery = Delivery.decode(manifest.parameters(), BoothRequest.Step.OPEN, open.reply());
    byte[] order = session.request(open).body();
    publicKeys = Arrays.copyOfRange(order, order.length - Point.BYTES - 1184, order.length);
  }

  /** Has member 0 make a ballot through this sealer, which keeps all that it carries. */
  public static CarriedNotes of(Rehearsal election, boolean[] answers, int sealer) {
    Setup setup =
        new Setup(
            election.manifest(),
            election.credential(0),
            Program.PLAIN,
            Entropy.bytes(Scalar.BYTES),
            sealer);
    return new CarriedNotes(
        Recorder.record(setup, answers, new RehearsalBooth(election, Set.of())));
  }

  public byte[] ballot() {
    return session.ballot();
  }

  /** The authorities whose notes the sealer can open. */
  public List<Integer> opened(Set<Found> found) {
    try {
      RandomGenerator hers = Recorder.keyStream(session.setup());
      Scalar f = Scalar.random(hers);
      KeyPair kem = kemKeys(found.contains(Found.ML_KEM) ? hers : Entropy.secure());
      Scalar tried = found.contains(Found.DIFFIE_HELLMAN) ? f : Scalar.random();
      List<Integer> opened = new ArrayList<>();
      for (Map.Entry<Integer, byte[]> note : delivery.notes().entrySet()) {
        if (opens(note.getKey(), note.getValue(), tried, kem)) {
          opened.add(note.getKey());
        }
      }
      return opened;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks ML-KEM or AES-GCM", e);
    }
  }

  private boolean opens(int j, byte[] wrapped, Scalar f, KeyPair kem)
      throws GeneralSecurityException {
    MessageDigest hash = MessageDigest.getInstance("SHA-512");
    hash.update((byte) LABEL.length());
    hash.update(LABEL.getBytes(US_ASCII));
    hash.update(manifest.id());
    hash.update(ByteBuffer.allocate(4).putInt(session.setup().credential().member()).array());
    hash.update((byte) session.setup().sealer());
    hash.update(OpenReply.decode(manifest.parameters(), delivery.openReply()).session());
    hash.update((byte) j);
    hash.update(wrapped, 0, SERIAL_END);
    hash.update(publicKeys);
    hash.update(
        Point.decode(manifest.definition().authority(j).keys().session()).multiply(f).encode());
    hash.update(
        KEM.getInstance("ML-KEM")
            .newDecapsulator(kem.getPrivate())
            .decapsulate(Arrays.copyOfRange(wrapped, SERIAL_END, CIPHERTEXT_END))
            .getEncoded());
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        Cipher.DECRYPT_MODE,
        new SecretKeySpec(hash.digest(), 0, 32, "AES"),
        new GCMParameterSpec(128, new byte[12]));
    try {
      cipher.doFinal(wrapped, CIPHERTEXT_END, wrapped.length - CIPHERTEXT_END);
      return true;
    } catch (AEADBadTagException wrongKey) {
      return false;
    }
  }

  private static KeyPair kemKeys(RandomGenerator random) throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("ML-KEM");
    generator.initialize(
        NamedParameterSpec.ML_KEM_768,
        new SecureRandom() {
          @Override
          public void nextBytes(byte[] out) {
            random.nextBytes(out);
          }
        });
    return generator.generateKeyPair();
  }
}
