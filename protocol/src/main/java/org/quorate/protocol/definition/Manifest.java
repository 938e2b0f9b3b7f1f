package org.quorate.protocol.definition;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.group.FixedBase;
import org.quorate.group.Point;
import org.quorate.group.VerifyingKey;
import org.quorate.protocol.encoding.Entry;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.tlog.Ed25519PublicKey;
import org.quorate.tlog.Policy;
import org.quorate.tlog.ReplicaKeys;
import org.quorate.tlog.Sha256;

/**
 * Log entry 0: the definition and the roots of the roll and tables, signed by every authority. Its
 * hash is the election id. An instance exists only if every signature holds.
 *
 * <p>Decode it once per process and share it, since it keeps the tables of the authorities' keys.
 */
public final class Manifest {
  /** A manifest before it is signed. Sign only after recomputing the roots from the whole files. */
  public record Draft(Definition definition, byte[] rollRoot, List<byte[]> tableRoots) {
    public Draft {
      tableRoots = List.copyOf(tableRoots);
      Sizes.require(rollRoot, Sizes.HASH, "the roll's root");
      tableRoots.forEach(root -> Sizes.require(root, Sizes.HASH, "a table's root"));
      if (tableRoots.size() != definition.authorities().size()) {
        throw new IllegalArgumentException("a manifest needs one table for each authority");
      }
    }

    public static Draft decode(byte[] bytes) {
      return Format.DRAFT.read(bytes, Draft::read);
    }

    public byte[] encode() {
      return write(Format.DRAFT.writer()).bytes();
    }

    /**
     * Returns authority j's signature, which is the same every time. The id covers the signatures,
     * so a new one would make a second election with the first one's standby masks.
     */
    public byte[] sign(int authority, AuthoritySigner key) {
      return key.requireOf(definition, authority).signRepeatably(Label.MANIFEST, encode());
    }

    /**
     * Checks authority j's signature.
     *
     * @throws IllegalArgumentException if it fails
     */
    public void verify(int authority, byte[] signature) {
      Definition.Authority signer = definition.authority(authority);
      if (!VerifyingKey.decode(signer.keys().signing())
          .verifies(Label.MANIFEST.text(), encode(), signature)) {
        throw new IllegalArgumentException(
            "authority " + authority + " (" + signer.name() + ") did not sign this manifest");
      }
    }

    /** Makes the manifest from every authority's signature, in order. */
    public Manifest seal(List<byte[]> signatures) {
      if (signatures.size() != tableRoots.size()) {
        throw new IllegalArgumentException("a manifest needs every authority's signature");
      }
      signatures.forEach(signature -> Sizes.require(signature, Sizes.SIGNATURE, "a signature"));
      return Manifest.decode(write(Format.MANIFEST.writer()).raw(signatures).bytes());
    }

    private static Draft read(ByteReader in) {
      Definition definition = Definition.decode(in.raw(in.u32()));
      return new Draft(
          definition, in.bytes32(), in.list(definition.authorities().size(), ByteReader::bytes32));
    }

    private ByteWriter write(ByteWriter out) {
      byte[] encoded = definition.encode();
      return out.u32(encoded.length).raw(encoded).raw(rollRoot).raw(tableRoots);
    }
  }

  private final Draft draft;
  private final byte[] entry;
  private final byte[] id;
  private final byte[] definitionHash;
  private final Parameters parameters;
  private final Policy policy;
  private final Generators generators;
  private final Sharing sharing;
  private final List<VerifyingKey> signingKeys;
  private final List<FixedBase> standbyKeys;
  private final List<FixedBase> sessionKeys;

  private Manifest(Draft draft, byte[] entry) {
    this.draft = draft;
    this.entry = entry;
    Definition definition = draft.definition();
    id = Sha256.of(entry);
    definitionHash = definition.hash();
    parameters = definition.parameters();
    policy = Policy.of(origin(id), definition.replicas().stream().map(Manifest::logKeys).toList());
    generators = new Generators(parameters);
    sharing = new Sharing(parameters);
    List<AuthorityKeys> keys =
        definition.authorities().stream().map(Definition.Authority::keys).toList();
    signingKeys = keys.stream().map(k -> VerifyingKey.decode(k.signing()).precomputed()).toList();
    standbyKeys = keys.stream().map(k -> FixedBase.of(Point.decode(k.standby()))).toList();
    sessionKeys = keys.stream().map(k -> FixedBase.of(Point.decode(k.session()))).toList();
  }

  /** Refuses a definition whose manifest would not fit in a log entry, before anyone signs it. */
  public static void requireRoomFor(Definition definition) {
    int perAuthority = Sizes.HASH + Sizes.SIGNATURE;
    int fixed = Sizes.HEADER + Integer.BYTES + Sizes.HASH;
    requireFits(
        fixed + definition.encode().length + definition.authorities().size() * perAuthority);
  }

  private static void requireFits(int bytes) {
    if (bytes > Entry.MAX_BYTES) {
      throw new IllegalArgumentException(
          "the manifest takes %d bytes and a log entry holds %d: shorten the questions"
              .formatted(bytes, Entry.MAX_BYTES));
    }
  }

  /** Reads a manifest and checks every signature. The caller must still trust its {@link #id}. */
  public static Manifest decode(byte[] entry) {
    requireFits(entry.length);
    Draft signed =
        Format.MANIFEST.read(
            entry,
            in -> {
              Draft draft = Draft.read(in);
              for (int j = 1; j <= draft.tableRoots().size(); j++) {
                draft.verify(j, FieldCodec.signature(in));
              }
              return draft;
            });
    return new Manifest(signed, entry.clone());
  }

  /** Reads the manifest of the election with this id, and refuses any other. */
  public static Manifest decode(byte[] entry, byte[] expectedId) {
    if (!Arrays.equals(Sha256.of(entry), expectedId)) {
      throw new IllegalArgumentException(
          "this manifest is not that of election "
              + HexFormat.of().formatHex(expectedId)
              + ": check the election id, and where the manifest came from");
    }
    return decode(entry);
  }

  /** Returns log entry 0. */
  public byte[] encode() {
    return entry.clone();
  }

  /** The election id: the SHA-256 of log entry 0. */
  public byte[] id() {
    return id.clone();
  }

  public String idHex() {
    return HexFormat.of().formatHex(id);
  }

  public Definition definition() {
    return draft.definition();
  }

  public Parameters parameters() {
    return parameters;
  }

  public byte[] rollRoot() {
    return draft.rollRoot().clone();
  }

  public byte[] tableRoot(int authority) {
    return draft.tableRoots().get(parameters.checkAuthority(authority) - 1).clone();
  }

  /** The log's name, so that no signed head is valid for another election. */
  public String origin() {
    return origin(id);
  }

  /** The keys and quorum that certify a tree head. */
  public Policy policy() {
    return policy;
  }

  /** This election's packing and sharing. */
  public Sharing sharing() {
    return sharing;
  }

  /** What is signed for some bytes: the election id, then the bytes. */
  public byte[] statement(byte[] bytes) {
    return statement(bytes, bytes.length);
  }

  /** What is signed for the first {@code length} of some bytes. */
  public byte[] statement(byte[] bytes, int length) {
    byte[] statement = Arrays.copyOf(id, id.length + length);
    System.arraycopy(bytes, 0, statement, id.length, length);
    return statement;
  }

  public byte[] definitionHash() {
    return definitionHash.clone();
  }

  public Generators generators() {
    return generators;
  }

  public VerifyingKey signingKey(int authority) {
    return signingKeys.get(authority - 1);
  }

  /** X_j. */
  public FixedBase standbyKey(int authority) {
    return standbyKeys.get(authority - 1);
  }

  /** D_j. */
  public FixedBase sessionKey(int authority) {
    return sessionKeys.get(authority - 1);
  }

  private static String origin(byte[] id) {
    return "quorate/" + HexFormat.of().formatHex(id);
  }

  private static ReplicaKeys logKeys(Definition.Replica replica) {
    return new ReplicaKeys(
        Ed25519PublicKey.of(replica.logKey()), Ed25519PublicKey.of(replica.cosignerKey()));
  }
}
