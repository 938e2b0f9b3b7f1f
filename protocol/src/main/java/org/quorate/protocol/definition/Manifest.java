package org.quorate.protocol.definition;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;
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
 * Log entry 0: the definition, the roll's root and the escrow keys, signed by every authority. Its
 * hash is the election id. An instance exists only if every signature holds.
 *
 * <p>Decode it once per process and share it, since it keeps the tables of the authorities' keys.
 */
public final class Manifest {
  /**
   * A manifest before it is signed. Sign only after recomputing the roots from the whole files.
   *
   * @param parts each authority's {@link EscrowKey}, or up to version 2 the root of its table
   */
  public record Draft(Definition definition, byte[] rollRoot, List<byte[]> parts) {
    public Draft {
      parts = List.copyOf(parts);
      Sizes.require(rollRoot, Sizes.HASH, "the roll's root");
      int bytes = partBytes(definition);
      parts.forEach(part -> Sizes.require(part, bytes, "an authority's part of the manifest"));
      if (parts.size() != definition.authorities().size()) {
        throw new Malformed("a manifest needs one part from each authority");
      }
    }

    /** A draft with zeros for all but the definition, which shows a ballot before the set-up. */
    public static Draft blank(Definition definition) {
      return new Draft(
          definition,
          new byte[Sizes.HASH],
          Collections.nCopies(definition.authorities().size(), new byte[partBytes(definition)]));
    }

    public static Draft decode(byte[] bytes) {
      return Format.DRAFT.read(bytes, Draft::read);
    }

    public byte[] encode() {
      return write(Format.DRAFT.writer()).bytes();
    }

    /**
     * Returns authority j's signature, which is the same every time. The id covers the signatures,
     * so a new one would make a second election with the first one's credentials.
     *
     * @throws IllegalArgumentException unless all escrow keys are proven, and j's is its own
     */
    public byte[] sign(int authority, AuthoritySigner key) {
      AuthoritySigner signer = key.requireOf(definition, authority);
      if (!escrowKeys().isEmpty()
          && !Arrays.equals(
              parts.get(authority - 1), signer.escrowKey(definition.hash(), authority))) {
        throw new Malformed(
            "the manifest gives authority " + authority + " an escrow key that is not its own");
      }
      return signer.signRepeatably(Label.MANIFEST, encode());
    }

    /** Returns the escrow keys, having checked their proofs and that they differ. */
    private List<Point> escrowKeys() {
      List<Point> keys = new ArrayList<>();
      byte[] definitionHash = definition.hash();
      for (byte[] part : parts.subList(definition.tables(), parts.size())) {
        Point key = EscrowKey.verify(part, definitionHash, keys.size() + 1);
        if (keys.contains(key)) {
          throw new Malformed("two authorities have the same escrow key");
        }
        keys.add(key);
      }
      return keys;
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
        throw new Malformed(
            "authority " + authority + " (" + signer.name() + ") did not sign this manifest");
      }
    }

    /** Makes the manifest from every authority's signature, in order. */
    public Manifest seal(List<byte[]> signatures) {
      if (signatures.size() != parts.size()) {
        throw new Malformed("a manifest needs every authority's signature");
      }
      signatures.forEach(signature -> Sizes.require(signature, Sizes.SIGNATURE, "a signature"));
      return Manifest.decode(write(Format.MANIFEST.writer()).raw(signatures).bytes());
    }

    private static Draft read(ByteReader in) {
      Definition definition = Definition.decode(in.raw(in.u32()));
      int bytes = partBytes(definition);
      return new Draft(
          definition, in.bytes32(), in.list(definition.authorities().size(), _ -> in.raw(bytes)));
    }

    private ByteWriter write(ByteWriter out) {
      byte[] encoded = definition.encode();
      return out.u32(encoded.length).raw(encoded).raw(rollRoot).raw(parts);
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
  private final List<FixedBase> escrowKeys;

  private Manifest(Draft draft, byte[] entry) {
    this.draft = draft;
    this.entry = entry;
    Definition definition = draft.definition();
    id = Sha256.of(entry);
    definitionHash = definition.hash();
    parameters = definition.parameters();
    policy = Policy.of(origin(id), definition.replicas().stream().map(Manifest::logKeys).toList());
    generators = parameters.allPapers().generators();
    sharing = parameters.allPapers().sharing();
    List<AuthorityKeys> keys =
        definition.authorities().stream().map(Definition.Authority::keys).toList();
    signingKeys = keys.stream().map(k -> VerifyingKey.decode(k.signing()).precomputed()).toList();
    standbyKeys = keys.stream().map(k -> FixedBase.of(Point.decode(k.standby()))).toList();
    sessionKeys = keys.stream().map(k -> FixedBase.of(Point.decode(k.session()))).toList();
    escrowKeys = draft.escrowKeys().stream().map(FixedBase::of).toList();
  }

  /** Refuses a definition whose manifest would not fit in a log entry, before anyone signs it. */
  public static void requireRoomFor(Definition definition) {
    int perAuthority = partBytes(definition) + Sizes.SIGNATURE;
    int fixed = Sizes.HEADER + Integer.BYTES + Sizes.HASH;
    int bytes = fixed + definition.encode().length + definition.authorities().size() * perAuthority;
    requireFits(bytes, adviceFor(definition.sections(), bytes));
  }

  /** Names the larger cause: the sections or their weights, or all else. */
  private static String adviceFor(Sections all, int manifestBytes) {
    int bytes = Term.SECTIONS.encode(all).length;
    if (2 * bytes <= manifestBytes) {
      return "shorten the questions";
    }
    int sections = all.sections().size();
    int bands = all.bands().size();
    return 2 * (bands - sections) * Sections.BAND_BYTES > bytes
        ? "its %d different pairs of a section and a weight take %d. Use fewer different weights"
            .formatted(bands, bands * Sections.BAND_BYTES)
        : "its %d sections take %d. Use fewer sections, or shorter names for them"
            .formatted(sections, bytes);
  }

  private static int partBytes(Definition definition) {
    return Scheme.of(definition.version()).partBytes();
  }

  private static void requireFits(int bytes, String advice) {
    if (bytes > Entry.MAX_BYTES) {
      throw new Malformed(
          "the manifest takes %d bytes and a log entry holds %d: %s"
              .formatted(bytes, Entry.MAX_BYTES, advice));
    }
  }

  /** Reads a manifest and checks every signature. The caller must still trust its {@link #id}. */
  public static Manifest decode(byte[] entry) {
    requireFits(entry.length, "shorten the questions");
    Draft signed =
        Format.MANIFEST.read(
            entry,
            in -> {
              Draft draft = Draft.read(in);
              for (int j = 1; j <= draft.parts().size(); j++) {
                draft.verify(j, FieldCodec.signature(in));
              }
              return draft;
            });
    return new Manifest(signed, entry.clone());
  }

  /** Reads the manifest of the election with this id, and refuses any other. */
  public static Manifest decode(byte[] entry, byte[] expectedId) {
    if (!Arrays.equals(Sha256.of(entry), expectedId)) {
      throw new Malformed(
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

  /** What the authorities signed. Its arrays must not be changed. */
  public Draft draft() {
    return draft;
  }

  public byte[] tableRoot(int authority) {
    Parameters.within(authority, 1, parameters.tables(), "a table's number");
    return draft.parts().get(authority - 1).clone();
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

  /** EK_j, from version 3. */
  public FixedBase escrowKey(int authority) {
    return escrowKeys.get(authority - 1);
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
