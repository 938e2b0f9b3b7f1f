package org.quorate.election;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.quorate.base.PendingFile;
import org.quorate.protocol.definition.AuthorityKeys;
import org.quorate.protocol.definition.Definition;
import org.quorate.tlog.Sha256;

/** One party's public keys: the file that its operator sends to the organiser. */
public final class Card {
  private static final String AUTHORITY = "authority-card";
  private static final String REPLICA = "replica-card";
  private static final String OFFICER = "officer-card";

  /** 128 bits: nobody can make a second card with a given card's fingerprint. */
  private static final int FINGERPRINT_BYTES = 16;

  private final HexFields fields;

  private Card(HexFields fields) {
    this.fields = fields;
  }

  static Card authority(AuthorityKeys keys, byte[] pin) {
    return new Card(
        new HexFields(AUTHORITY)
            .put("signing", keys.signing())
            .put("standby", keys.standby())
            .put("session", keys.session())
            .put("pin", pin));
  }

  static Card replica(byte[] signing, byte[] log, byte[] cosigner, byte[] pin) {
    return new Card(
        new HexFields(REPLICA)
            .put("signing", signing)
            .put("log", log)
            .put("cosigner", cosigner)
            .put("pin", pin));
  }

  public static Card officer(byte[] signing) {
    return new Card(new HexFields(OFFICER).put("signing", signing));
  }

  public static Card of(Definition.Authority authority) {
    return authority(authority.keys(), authority.pin());
  }

  public static Card of(Definition.Replica replica) {
    return replica(replica.signingKey(), replica.logKey(), replica.cosignerKey(), replica.pin());
  }

  private static Card of(HexFields fields) {
    if (!List.of(AUTHORITY, REPLICA, OFFICER).contains(fields.kind())) {
      throw new IllegalArgumentException(
          "its kind is " + fields.kind() + ", but this needs a public card");
    }
    return new Card(fields);
  }

  public static Card read(Path file) throws IOException {
    return HexFields.read(file, Card::of);
  }

  public static Card decode(byte[] text) {
    return of(HexFields.decode(text));
  }

  public byte[] encode() {
    return fields.encode();
  }

  /** It never replaces a file. */
  public void write(Path file) throws IOException {
    PendingFile.create(file, fields.encode());
  }

  /** "authority", "replica" or "officer". */
  public String role() {
    return fields.kind().substring(0, fields.kind().indexOf('-'));
  }

  /** A hash of the keys in groups of four digits, for two people to compare by telephone. */
  public String fingerprint() {
    byte[] hash = Sha256.of(fields.encode());
    return IntStream.range(0, FINGERPRINT_BYTES / 2)
        .mapToObj(group -> HexFormat.of().formatHex(hash, 2 * group, 2 * group + 2))
        .collect(Collectors.joining("-"));
  }

  public Definition.Authority asAuthority(String name, AuthorityAddresses at) {
    fields.expect(AUTHORITY);
    AuthorityKeys keys =
        new AuthorityKeys(fields.get("signing"), fields.get("standby"), fields.get("session"));
    return new Definition.Authority(name, keys, fields.get("pin"), at.servers(), at.counter());
  }

  public Definition.Replica asReplica(String name, ReplicaAddresses at) {
    fields.expect(REPLICA);
    return new Definition.Replica(
        name,
        fields.get("signing"),
        fields.get("log"),
        fields.get("cosigner"),
        fields.get("pin"),
        at.workers().stream()
            .map(w -> new Definition.Worker(w.address(), w.peerAddress()))
            .toList(),
        at.sequencer());
  }

  public byte[] asOfficerKey() {
    return fields.expect(OFFICER).get("signing");
  }

  int numberAmong(List<Card> listed) {
    int index = listed.indexOf(this);
    if (index < 0) {
      throw new IllegalArgumentException(
          "this election has no %s with these keys (fingerprint %s). Check that the key file and the election folder belong together."
              .formatted(role(), fingerprint()));
    }
    return index + 1;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Card card && Arrays.equals(fields.encode(), card.fields.encode());
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(fields.encode());
  }

  @Override
  public String toString() {
    return role() + " " + fingerprint();
  }
}
