package org.quorate.protocol.standby;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;
import org.quorate.group.FixedBase;
import org.quorate.group.Point;
import org.quorate.group.Sums;
import org.quorate.group.VerifyingKey;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Generators;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.masking.Mask;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.roll.Roll;

/**
 * An authority's standby table: for each member, a commitment to the {@link Pads} that she can
 * derive herself while that authority is away. Calls take any stretch of the roll; about a thousand
 * members a call fills the vector lanes and stays in cache.
 */
public final class StandbyTable {
  /** The last definition's X_j, since a table is built in thousands of calls. */
  private static final Map<Point, FixedBase> RECENT_KEYS =
      Collections.synchronizedMap(
          new LinkedHashMap<>() {
            @Override
            protected boolean removeEldestEntry(Map.Entry<Point, FixedBase> eldest) {
              return size() > Parameters.MAX_AUTHORITIES;
            }
          });

  private StandbyTable() {}

  /**
   * Returns the 32-byte entries for a stretch of the roll, as the authority makes them.
   *
   * @throws IllegalArgumentException if a roll key is not valid
   */
  public static byte[] entries(
      Definition definition,
      int authority,
      AuthoritySecrets secrets,
      int firstMember,
      byte[] rollKeys) {
    secrets.requireOf(definition, authority);
    Point[] shared = Point.multiplyAll(secrets.standby(), Roll.decode(rollKeys, firstMember));
    return commit(definition, authority, i -> firstMember + i, shared);
  }

  /** Returns the same entries as their members derive them, which needs fixed bases only. */
  public static byte[] entriesFromCredentials(
      Definition definition, int authority, List<MemberKey> keys) {
    Point standby = Point.decode(definition.authority(authority).keys().standby());
    FixedBase base = RECENT_KEYS.computeIfAbsent(standby, FixedBase::of);
    Sums shared = new Sums();
    keys.forEach(key -> shared.next().add(key.signing().scalar(), base));
    return commit(definition, authority, i -> keys.get(i).member(), shared.evaluateAndEncode());
  }

  /** Signs that this table is the authority's, for this definition and roll. */
  public static byte[] sign(
      Definition definition,
      int authority,
      AuthoritySecrets secrets,
      byte[] rollRoot,
      byte[] tableRoot) {
    return secrets
        .requireOf(definition, authority)
        .sign(Label.TABLE, statement(definition, authority, rollRoot, tableRoot));
  }

  /**
   * Checks what {@link #sign} made.
   *
   * @throws IllegalArgumentException if the signature fails
   */
  public static void verify(
      Definition definition, int authority, byte[] rollRoot, byte[] tableRoot, byte[] signature) {
    VerifyingKey key = VerifyingKey.decode(definition.authority(authority).keys().signing());
    byte[] statement = statement(definition, authority, rollRoot, tableRoot);
    if (!key.verifies(Label.TABLE.text(), statement, signature)) {
      throw new Malformed(
          "authority " + authority + " did not sign this table for this definition and roll");
    }
  }

  private static byte[] statement(
      Definition definition, int authority, byte[] rollRoot, byte[] tableRoot) {
    Sizes.require(rollRoot, Sizes.HASH, "the roll's root");
    Sizes.require(tableRoot, Sizes.HASH, "a table's root");
    return new ByteWriter()
        .raw(definition.hash())
        .u8(authority)
        .raw(rollRoot)
        .raw(tableRoot)
        .bytes();
  }

  private static byte[] commit(
      Definition definition, int authority, IntUnaryOperator memberAt, Point[] shared) {
    Parameters parameters = definition.parameters();
    Generators generators = new Generators(parameters);
    byte[] hash = definition.hash();
    Sums pads = new Sums();
    for (int i = 0; i < shared.length; i++) {
      int member = parameters.checkMember(memberAt.applyAsInt(i));
      for (Mask pad : StandbyMasks.pads(hash, parameters, member, authority, shared[i])) {
        generators.com(pads.next(), pad.values(), pad.blinding());
      }
    }
    List<byte[]> commitments = List.of(Point.encodeAll(pads.evaluateAndEncode()));
    ByteWriter out = new ByteWriter(shared.length * Sizes.POINT);
    for (int at = 0; at < commitments.size(); at += parameters.pads()) {
      out.raw(Pads.entry(commitments.subList(at, at + parameters.pads())));
    }
    return out.bytes();
  }
}
