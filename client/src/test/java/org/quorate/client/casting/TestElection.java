package org.quorate.client.casting;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.quorate.group.SigningKey;
import org.quorate.protocol.AuthoritySecrets;
import org.quorate.protocol.Credential;
import org.quorate.protocol.Definition;
import org.quorate.protocol.Manifest;
import org.quorate.protocol.PublicFiles;
import org.quorate.protocol.Roll;
import org.quorate.protocol.StandbyProofs;
import org.quorate.protocol.StandbyTable;
import org.quorate.protocol.Terms;
import org.quorate.tlog.Ed25519SecretKey;
import org.quorate.tlog.HeadSigner;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.MerkleTree;

/**
 * Seven authorities and seven replicas, with all their secrets. Authority j is at {@code aJ:1} and
 * replica r at {@code rR:1}. Authority 7 has a second server. Authority 2's table is wrong for two
 * members.
 */
public final class TestElection implements PublicFiles {
  public static final int MEMBERS = 160;
  public static final int WRONG_ENTRY = MEMBERS - 1;
  public static final int UNDECODABLE_ENTRY = MEMBERS - 2;

  public static final TestElection SHARED = new TestElection();

  public final Manifest manifest;
  public final List<Credential> credentials;
  final List<AuthoritySecrets> secrets = new ArrayList<>();
  final List<HeadSigner> signers = new ArrayList<>();
  private final byte[] roll;
  private final List<byte[]> tables = new ArrayList<>();

  public TestElection() {
    this(Definition.VERSION);
  }

  TestElection(int version) {
    List<Definition.Authority> authorities = new ArrayList<>();
    List<Definition.Replica> replicas = new ArrayList<>();
    List<Ed25519SecretKey> noteKeys = new ArrayList<>();
    for (int n = 1; n <= 7; n++) {
      secrets.add(AuthoritySecrets.generate());
      String address = "a" + n + ":1";
      authorities.add(
          new Definition.Authority(
              "Authority " + n,
              secrets.getLast().publicKeys(),
              filled(n),
              n == 7 ? List.of(address, "a7:2") : List.of(address),
              address));
      Ed25519SecretKey log = Ed25519SecretKey.generate();
      Ed25519SecretKey cosigner = Ed25519SecretKey.generate();
      noteKeys.addAll(List.of(log, cosigner));
      replicas.add(
          new Definition.Replica(
              "Replica " + n,
              SigningKey.generate().verifyingKey().encode(),
              log.verifyingKey().bytes(),
              cosigner.verifyingKey().bytes(),
              filled(10 + n),
              List.of(new Definition.Worker("r" + n + ":1", "r" + n + ":2")),
              "r" + n + ":2"));
    }
    Definition definition =
        new Definition(
            "Test",
            List.of("First?", "Second?", "Third?"),
            4,
            3,
            MEMBERS,
            Instant.parse("2020-01-01T00:00:00Z"),
            Instant.parse("2090-01-01T00:00:00Z"),
            ZoneId.of("UTC"),
            Duration.ZERO,
            filled(0),
            null,
            authorities,
            replicas);
    if (version == 1) {
      definition = definition.with(1, Terms.NONE);
    }
    credentials = Credential.generate(definition, 0, MEMBERS);
    roll = Roll.keys(definition, credentials);
    for (int j = 1; j <= 7; j++) {
      tables.add(StandbyTable.entries(definition, j, secrets.get(j - 1), 0, roll));
    }
    System.arraycopy(standbyEntry(2, 0), 0, tables.get(1), 32 * WRONG_ENTRY, 32);
    System.arraycopy(filled(0xff), 0, tables.get(1), 32 * UNDECODABLE_ENTRY, 32);
    Manifest.Draft draft =
        new Manifest.Draft(
            definition, root(roll), tables.stream().map(TestElection::root).toList());
    manifest =
        draft.seal(
            IntStream.rangeClosed(1, 7).mapToObj(j -> draft.sign(j, secrets.get(j - 1))).toList());
    for (int r = 1; r <= 7; r++) {
      signers.add(
          new HeadSigner(manifest.policy(), r, noteKeys.get(2 * r - 2), noteKeys.get(2 * r - 1)));
    }
  }

  public static boolean[] answers() {
    return new boolean[] {true, false, true};
  }

  @Override
  public byte[] rollKey(int member) {
    return cell(roll, member);
  }

  @Override
  public byte[] standbyEntry(int authority, int member) {
    return cell(tables.get(authority - 1), member);
  }

  /** The entries of member {@code of}, presented as those of {@code member}. */
  byte[] standbyProofs(int member, int of, Collection<Integer> authorities) {
    List<StandbyProofs.Item> items = new ArrayList<>();
    for (int j : authorities) {
      var path = tree(tables.get(j - 1)).inclusion(of, MEMBERS);
      items.add(
          new StandbyProofs.Item(
              j, standbyEntry(j, of), path.stream().map(hash -> hash.bytes()).toList()));
    }
    return new StandbyProofs(member, items).encode();
  }

  private static byte[] root(byte[] column) {
    return tree(column).root(MEMBERS).bytes();
  }

  private static MerkleTree tree(byte[] column) {
    MerkleTree tree = MerkleTree.inMemory();
    IntStream.range(0, MEMBERS).forEach(i -> tree.append(Merkle.leaf(cell(column, i))));
    return tree;
  }

  private static byte[] cell(byte[] column, int member) {
    return Arrays.copyOfRange(column, 32 * member, 32 * member + 32);
  }

  private static byte[] filled(int value) {
    byte[] bytes = new byte[32];
    Arrays.fill(bytes, (byte) value);
    return bytes;
  }
}
