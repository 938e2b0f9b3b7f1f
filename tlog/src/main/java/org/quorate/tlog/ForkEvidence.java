package org.quorate.tlog;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.quorate.base.Malformed;

/**
 * Two signed heads that cannot belong to one history, with the proof of that. Every instance has
 * been checked, and anyone who holds the policy can check its file again offline.
 *
 * <p>An honest replica signs one history only, so it is never among the {@link #doubleSigners},
 * however many others lie.
 */
public final class ForkEvidence {
  /** The longest file that is read: two notes, a proof and a context as long as any entry. */
  public static final int MAX_BYTES = 512 * 1024;

  private static final String HEADER = "quorate/fork-evidence@v1";

  private final byte[] context;
  private final SignedHead smaller;
  private final SignedHead larger;

  /** The larger head's root at the smaller head's size. */
  private final Hash otherRoot;

  private final List<Hash> proof;

  private ForkEvidence(
      byte[] context, SignedHead smaller, SignedHead larger, Hash otherRoot, List<Hash> proof) {
    Merkle.checkConsistency(new TreeHead(smaller.size(), otherRoot), larger.head(), proof);
    if (otherRoot.equals(smaller.root())) {
      throw new Malformed("the two heads belong to one history");
    }
    this.context = context;
    this.smaller = smaller;
    this.larger = larger;
    this.otherRoot = otherRoot;
    this.proof = List.copyOf(proof);
    if (!smaller.certified() && !larger.certified() && doubleSigners().isEmpty()) {
      throw new Malformed("neither head is certified, and nobody signed both");
    }
  }

  /** Evidence from two heads of one size with different roots. */
  public static ForkEvidence atOneSize(SignedHead one, SignedHead other) {
    return new ForkEvidence(new byte[0], one, other, other.root(), List.of());
  }

  /** Evidence from a head that is not a prefix of {@code larger}, whose tree gives the proof. */
  public static ForkEvidence between(SignedHead smaller, SignedHead larger, Tree largerTree) {
    return new ForkEvidence(
        new byte[0],
        smaller,
        larger,
        largerTree.root(smaller.size()),
        largerTree.consistency(smaller.size(), larger.size()));
  }

  /** The same evidence, carrying bytes from which its reader can derive the policy. */
  public ForkEvidence withContext(byte[] bytes) {
    return new ForkEvidence(bytes.clone(), smaller, larger, otherRoot, proof);
  }

  public SignedHead smaller() {
    return smaller;
  }

  public SignedHead larger() {
    return larger;
  }

  /** Whether both heads are certified, which takes more lying replicas than the log tolerates. */
  public boolean isFork() {
    return smaller.certified() && larger.certified();
  }

  /** The replicas that signed both heads. Each is faulty, with no assumption about the others. */
  public SortedSet<Integer> doubleSigners() {
    SortedSet<Integer> both = new TreeSet<>(smaller.signers());
    both.retainAll(larger.signers());
    return both;
  }

  /** A name that differs for each pair of heads. */
  public String fileName() {
    return "fork-%d-%d-%s.evidence"
        .formatted(
            smaller.size(),
            larger.size(),
            Merkle.node(smaller.root(), larger.root()).hex().substring(0, 16));
  }

  public byte[] encode() {
    List<String> lines = new ArrayList<>();
    lines.add(HEADER);
    lines.add("context " + StrictText.base64(context));
    lines.add("smaller " + StrictText.base64(smaller.note()));
    lines.add("larger " + StrictText.base64(larger.note()));
    lines.add("root " + otherRoot.base64());
    proof.forEach(hash -> lines.add("proof " + hash.base64()));
    return (String.join("\n", lines) + "\n").getBytes(US_ASCII);
  }

  /** The file's context. Nothing authenticates it, so the caller must. */
  public static byte[] context(byte[] file) {
    return StrictText.fromBase64(StrictText.field(lines(file), 1, "context"));
  }

  /**
   * Parses a file and checks its signatures and its proof.
   *
   * @throws IllegalArgumentException if the file proves no conflict
   */
  public static ForkEvidence verify(byte[] file, Policy policy) {
    List<String> lines = lines(file);
    byte[] context = StrictText.fromBase64(StrictText.field(lines, 1, "context"));
    SignedHead smaller = policy.open(StrictText.fromBase64(StrictText.field(lines, 2, "smaller")));
    SignedHead larger = policy.open(StrictText.fromBase64(StrictText.field(lines, 3, "larger")));
    Hash otherRoot = StrictText.hash(StrictText.field(lines, 4, "root"));
    List<Hash> proof = new ArrayList<>();
    for (int i = 5; i < lines.size(); i++) {
      proof.add(StrictText.hash(StrictText.field(lines, i, "proof")));
    }
    return new ForkEvidence(context, smaller, larger, otherRoot, proof);
  }

  private static List<String> lines(byte[] file) {
    List<String> lines = StrictText.lines(file, MAX_BYTES, "the evidence");
    if (!lines.getFirst().equals(HEADER)) {
      throw new Malformed("an evidence file starts with " + HEADER);
    }
    return lines;
  }
}
