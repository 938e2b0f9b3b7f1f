package org.quorate.election;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.quorate.base.PendingFile;
import org.quorate.base.SecretDraft;
import org.quorate.group.Entropy;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.roll.Credential;
import org.quorate.tlog.Sha256;

/**
 * The registrar's one secret. Every credential and the roll's order follow from it, so no code
 * exists anywhere until the manifest is signed, and erasing it erases them all.
 */
public final class CredentialSeed {
  static final String KIND = "credential-seed";
  private static final int SEED_BYTES = 32;
  private static final int CREDENTIAL_BYTES = 16;
  private static final byte[] CREDENTIAL = "quorate/1/registrar/credential".getBytes(US_ASCII);
  private static final byte[] ORDER = "quorate/1/registrar/order".getBytes(US_ASCII);

  private final Definition definition;
  private final byte[] seed;
  private final byte[] listDigest;

  private CredentialSeed(Definition definition, byte[] seed, byte[] listDigest) {
    this.definition = definition;
    this.seed = seed.clone();
    this.listDigest = listDigest.clone();
  }

  /** A new seed for this election, and for the member list that has this digest. */
  public static CredentialSeed generate(Definition definition, byte[] listDigest) {
    return new CredentialSeed(definition, Entropy.bytes(SEED_BYTES), listDigest);
  }

  public static CredentialSeed read(Path file, Definition definition) throws IOException {
    CredentialSeed seed =
        HexFields.read(
            file,
            stored -> {
              HexFields fields = KeyFile.unlocked(file, stored);
              if (!Arrays.equals(fields.expect(KIND).get("definition"), definition.hash())) {
                throw new IllegalArgumentException("it was made for another election's definition");
              }
              return new CredentialSeed(definition, fields.get("seed"), fields.get("list"));
            });
    KeyFile.requirePrivate(file, "the registrar's secret");
    return seed;
  }

  /** Writes a file that only its owner can read. It never replaces one. */
  public void write(Path file) throws IOException {
    new HexFields(KIND)
        .put("definition", definition.hash())
        .put("list", listDigest)
        .put("seed", seed)
        .writeSecret(file);
  }

  /** Deletes a seed's file and overwrites its blocks. */
  public static void erase(Path file) throws IOException {
    Path real = file.toRealPath();
    HexFields.scrub(real, () -> PendingFile.delete(real));
  }

  /** Commits another file in place of a seed's, and overwrites the seed's blocks. */
  public static void replace(Path file, SecretDraft successor) throws IOException {
    HexFields.scrub(file, successor::commit);
  }

  public boolean isForList(byte[] digest) {
    return Arrays.equals(listDigest, digest);
  }

  public Credential credential(int member) {
    return credentials(new int[] {member}).getFirst();
  }

  public List<Credential> credentials(int[] members) {
    List<byte[]> secrets =
        Arrays.stream(members)
            .mapToObj(member -> Arrays.copyOf(prf(CREDENTIAL, seed, member), CREDENTIAL_BYTES))
            .toList();
    return Credential.ofAll(definition, members, secrets);
  }

  List<Credential> credentials(int from, int to) {
    return credentials(IntStream.range(from, to).toArray());
  }

  /** The roll index of each row of the member list: a secret, uniform permutation. */
  public int[] rollOrder() {
    return rollOrder(_ -> 0);
  }

  /**
   * The same where the members are in several bands. Each row gets an index of its own band.
   *
   * @throws IllegalArgumentException if a band has more rows than the definition says
   */
  public int[] rollOrder(IntUnaryOperator bandOfRow) {
    return rollOrder(seed, definition.sections(), bandOfRow);
  }

  static int[] rollOrder(byte[] seed, Sections sections, IntUnaryOperator bandOfRow) {
    List<Sections.Band> bands = sections.bands();
    int[] starts = new int[bands.size() + 1];
    for (int band = 0; band < bands.size(); band++) {
      starts[band + 1] = starts[band] + bands.get(band).members();
    }
    int[] next = starts.clone();
    int[] unshuffled = new int[starts[bands.size()]];
    int[] shuffled = new int[unshuffled.length];
    for (int row = 0; row < unshuffled.length; row++) {
      int band = bandOfRow.applyAsInt(row);
      int own = next[band]++;
      if (own == starts[band + 1]) {
        throw new IllegalArgumentException("the list has too many members in band " + band);
      }
      // Fisher-Yates, inside out. Reducing 64 bits to at most 31 leaves a bias under 2^-33.
      long random = ByteBuffer.wrap(prf(ORDER, seed, row)).getLong();
      int other = starts[band] + Math.floorMod(random, own - starts[band] + 1);
      shuffled[own] = shuffled[other];
      shuffled[other] = own;
      unshuffled[row] = own;
    }
    return Arrays.stream(unshuffled).map(own -> shuffled[own]).toArray();
  }

  /** Inputs under one label have one length, so SHA-256's length extension gains nothing. */
  private static byte[] prf(byte[] label, byte[] seed, int index) {
    return Sha256.of(label, seed, ByteBuffer.allocate(Integer.BYTES).putInt(index).array());
  }

  @Override
  public String toString() {
    return "CredentialSeed[secret]";
  }
}
