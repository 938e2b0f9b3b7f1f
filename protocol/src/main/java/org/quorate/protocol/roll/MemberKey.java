package org.quorate.protocol.roll;

import java.util.ArrayList;
import java.util.List;
import org.quorate.base.ByteWriter;
import org.quorate.group.Scalar;
import org.quorate.group.SigningKey;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Hashes;
import org.quorate.protocol.encoding.Label;

/** The key pair that a credential stands for. It signs her requests and her ballot. */
public final class MemberKey {
  private final int member;
  private final SigningKey key;

  private MemberKey(int member, SigningKey key) {
    this.member = member;
    this.key = key;
  }

  /** Derives each credential's key, at one fixed-base multiplication each. */
  public static List<MemberKey> derive(Definition definition, List<Credential> credentials) {
    return derive(definition.hash(), credentials);
  }

  /** The same, without hashing the definition again. */
  public static List<MemberKey> derive(Manifest manifest, List<Credential> credentials) {
    return derive(manifest.definitionHash(), credentials);
  }

  private static List<MemberKey> derive(byte[] definitionHash, List<Credential> credentials) {
    Scalar[] scalars = new Scalar[credentials.size()];
    for (int i = 0; i < scalars.length; i++) {
      Credential credential = credentials.get(i);
      scalars[i] = Scalar.ZERO;
      for (byte[] secret : credential.secrets()) {
        ByteWriter input = Label.CREDENTIAL_KEY.begin().raw(definitionHash);
        scalars[i] = scalars[i].add(Hashes.scalar(input.u32(credential.member()).raw(secret)));
      }
    }
    SigningKey[] pairs = SigningKey.ofAll(scalars);
    List<MemberKey> keys = new ArrayList<>(pairs.length);
    for (int i = 0; i < pairs.length; i++) {
      keys.add(new MemberKey(credentials.get(i).member(), pairs[i]));
    }
    return keys;
  }

  public int member() {
    return member;
  }

  /** P_i, her entry in the roll. */
  public byte[] publicKey() {
    return key.verifyingKey().encode();
  }

  @Override
  public String toString() {
    return "MemberKey[hidden]";
  }

  /** p_i, which is as secret as the credential. */
  public SigningKey signing() {
    return key;
  }
}
