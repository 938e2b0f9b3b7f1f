package org.quorate.tlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Malformed;
import org.quorate.tlog.SignatureCache.Offered;

/**
 * Says which heads count: those of one origin with a log signature from any replica and
 * cosignatures from a quorum. Any two quorums share more replicas than may be faulty.
 *
 * <p>Thread-safe. It caches verified signatures, so keep one for each log. Every check fails with
 * an IllegalArgumentException.
 */
public final class Policy {
  /** Keeps a note within the hundred signatures that other signed-note readers accept. */
  public static final int MAX_REPLICAS = 64;

  /** The longest policy file that is read. */
  public static final int MAX_BYTES = 64 * 1024;

  private record KeyName(String name, int id) {}

  private final String origin;
  private final List<NoteKey> logs;
  private final List<NoteKey> cosigners;
  private final Map<KeyName, NoteKey> byName;
  private final SignatureCache cache;

  /** Receipts come in runs under one note, which is then read once. */
  private volatile @Nullable SignedHead lastVerified;

  private Policy(String origin, List<ReplicaKeys> replicas) {
    if (replicas.isEmpty() || replicas.size() > MAX_REPLICAS) {
      throw new Malformed("a log needs 1 to " + MAX_REPLICAS + " replicas");
    }
    this.origin = origin;
    this.logs = new ArrayList<>();
    this.cosigners = new ArrayList<>();
    this.byName = new HashMap<>();
    this.cache = new SignatureCache(origin, SignatureCache.SLOTS);
    Set<Ed25519PublicKey> seen = new HashSet<>();
    for (int replica = 1; replica <= replicas.size(); replica++) {
      ReplicaKeys keys = replicas.get(replica - 1);
      logs.add(NoteKey.of(origin, NoteKey.Type.LOG, keys.log(), replica));
      cosigners.add(
          NoteKey.of("replica-" + replica, NoteKey.Type.COSIGNER, keys.cosigner(), replica));
      for (NoteKey key : List.of(logs.getLast(), cosigners.getLast())) {
        if (!seen.add(key.key()) || byName.put(new KeyName(key.name(), key.id()), key) != null) {
          throw new Malformed(
              "replica " + replica + " repeats a log key or key id; it must make new keys");
        }
      }
    }
  }

  private Policy(Policy same) {
    origin = same.origin;
    logs = same.logs;
    cosigners = same.cosigners;
    byName = same.byName;
    cache = new SignatureCache(origin, logs.size());
  }

  /** The same policy for a reader of a few heads, who takes nobody else's checks for granted. */
  public Policy apart() {
    return new Policy(this);
  }

  /** The policy for replicas numbered from 1 in the order given. */
  public static Policy of(String origin, List<ReplicaKeys> replicas) {
    return new Policy(origin, replicas);
  }

  public String origin() {
    return origin;
  }

  public int replicas() {
    return logs.size();
  }

  /** How many replicas may crash or lie. */
  public int faults() {
    return (replicas() - 1) / 3;
  }

  /** The least number such that any two sets of it share an honest replica: 2f + 1 of 3f + 1. */
  public int quorum() {
    return (replicas() + faults()) / 2 + 1;
  }

  public ReplicaKeys keys(int replica) {
    return new ReplicaKeys(key(logs, replica).key(), key(cosigners, replica).key());
  }

  /** Parses a note and checks that it is certified. */
  public SignedHead verify(byte[] note) {
    SignedHead known = lastVerified;
    if (known != null && Arrays.equals(known.note(), note)) {
      return known;
    }
    SignedHead head = open(note);
    if (!head.certified()) {
      throw new Malformed(
          "the head is not certified: it needs a log signature and %d cosignatures, and is signed by replicas %s"
              .formatted(quorum(), head.signers()));
    }
    lastVerified = head;
    return head;
  }

  /**
   * Parses a note that at least one replica signed. Signatures by unknown keys are ignored. A wrong
   * or repeated signature by a known key refuses the note.
   */
  public SignedHead open(byte[] note) {
    byte[] bytes = note.clone();
    Note parsed = Note.parse(bytes);
    if (!parsed.origin().equals(origin)) {
      throw new Malformed("the head belongs to another log than " + origin);
    }
    List<Offered> signed = new ArrayList<>();
    for (Note.Signature signature : parsed.signatures()) {
      NoteKey key = byName.get(new KeyName(signature.name(), signature.keyId()));
      if (key != null) {
        signed.add(new Offered(key, signature.bytes()));
      }
    }
    if (signed.isEmpty()) {
      throw new Malformed("no replica has signed the head");
    }
    // Repeats are refused first, which bounds the work on a bad note.
    SignedHead head = signedHead(parsed.head(), bytes, signed.stream().map(Offered::key).toList());
    require(parsed.head(), signed);
    return head;
  }

  /** Whether this is that replica's signature from {@link HeadSigner#state}. */
  public boolean isStated(int replica, String statement, byte[] signature) {
    return key(cosigners, replica).key().accepts(NoteKey.stated(origin, statement), signature);
  }

  /** Checks both of a replica's signatures on a head. */
  public void check(TreeHead head, HeadSignature signature) {
    checkCosignature(head, signature);
    require(key(logs, signature.replica()), head, signature.logSignature());
  }

  /**
   * Checks all that {@link #assemble} uses of any signature but the first. It allows fewer times
   * than readers do, so that one replica cannot make a head that some reader stumbles on.
   */
  public void checkCosignature(TreeHead head, HeadSignature signature) {
    checkCosignatures(head, List.of(signature));
  }

  /** The same for several at once, which costs little more than one. */
  public void checkCosignatures(TreeHead head, List<HeadSignature> signatures) {
    if (signatures.stream()
        .anyMatch(one -> one.time() < 1 || one.time() > HeadSignature.LATEST_TIME)) {
      throw new Malformed("the cosignature's time is not between 1970 and 9999");
    }
    require(
        head,
        signatures.stream()
            .map(one -> new Offered(key(cosigners, one.replica()), one.cosignature()))
            .toList());
  }

  /**
   * Writes the note with the first replica's log signature and every cosignature. The caller must
   * have checked them: they are not verified again.
   */
  public SignedHead assemble(TreeHead head, List<HeadSignature> signatures) {
    if (signatures.isEmpty()) {
      throw new Malformed("a head needs a signature");
    }
    List<NoteKey> signed = new ArrayList<>();
    signed.add(key(logs, signatures.getFirst().replica()));
    StringBuilder note = new StringBuilder(Note.text(origin, head)).append('\n');
    note.append(signed.getLast().line(signatures.getFirst().logSignature()));
    for (HeadSignature signature :
        signatures.stream().sorted(Comparator.comparingInt(HeadSignature::replica)).toList()) {
      signed.add(key(cosigners, signature.replica()));
      note.append(signed.getLast().line(signature.cosignature()));
    }
    return signedHead(head, note.toString().getBytes(UTF_8), signed);
  }

  private SignedHead signedHead(TreeHead head, byte[] note, List<NoteKey> signed) {
    SortedSet<Integer> cosigned = new TreeSet<>();
    SortedSet<Integer> logged = new TreeSet<>();
    for (NoteKey key : signed) {
      if (!(key.type() == NoteKey.Type.LOG ? logged : cosigned).add(key.replica())) {
        throw new Malformed("the head repeats a signature of replica " + key.replica());
      }
    }
    boolean certified = !logged.isEmpty() && cosigned.size() >= quorum();
    cosigned.addAll(logged);
    return new SignedHead(head, note, cosigned, certified);
  }

  private void require(NoteKey key, TreeHead head, byte[] signature) {
    require(head, List.of(new Offered(key, signature)));
  }

  private void require(TreeHead head, List<Offered> signatures) {
    Optional<NoteKey> wrong = cache.findWrong(head, signatures);
    if (wrong.isPresent()) {
      throw new Malformed(
          "the signature of replica " + wrong.get().replica() + " on the head is wrong");
    }
  }

  private static NoteKey key(List<NoteKey> keys, int replica) {
    if (replica < 1 || replica > keys.size()) {
      throw new Malformed("there is no replica " + replica);
    }
    return keys.get(replica - 1);
  }

  /** The policy as a c2sp.org/tlog-policy file. */
  public byte[] encode() {
    StringBuilder text = new StringBuilder();
    logs.forEach(key -> text.append("log ").append(key.vkey()).append('\n'));
    cosigners.forEach(
        key ->
            text.append("witness ").append(key.name()).append(' ').append(key.vkey()).append('\n'));
    text.append("group replicas ").append(quorum());
    cosigners.forEach(key -> text.append(' ').append(key.name()));
    return text.append("\nquorum replicas\n").toString().getBytes(UTF_8);
  }

  /** Reads exactly the files that {@link #encode} writes, not the whole tlog-policy language. */
  public static Policy parse(byte[] file) {
    List<String> lines = StrictText.lines(file, MAX_BYTES, "the policy");
    int count = (lines.size() - 2) / 2;
    if (count < 1 || count > MAX_REPLICAS) {
      throw new Malformed("the policy must list 1 to " + MAX_REPLICAS + " replicas");
    }
    List<ReplicaKeys> replicas = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      replicas.add(
          new ReplicaKeys(
              keyOf(StrictText.field(lines, i, "log")),
              keyOf(StrictText.field(lines, count + i, "witness"))));
    }
    Policy policy = of(StrictText.field(lines, 0, "log").split("\\+", 2)[0], replicas);
    if (!Arrays.equals(policy.encode(), file)) {
      throw new Malformed("the policy is not in the form that Quorate writes");
    }
    return policy;
  }

  private static Ed25519PublicKey keyOf(String vkey) {
    String[] parts = vkey.split("\\+", 3);
    byte[] typed = parts.length == 3 ? StrictText.fromBase64(parts[2]) : new byte[0];
    if (typed.length == 0) {
      throw new Malformed("the policy holds a malformed key");
    }
    return Ed25519PublicKey.of(Arrays.copyOfRange(typed, 1, typed.length));
  }
}
