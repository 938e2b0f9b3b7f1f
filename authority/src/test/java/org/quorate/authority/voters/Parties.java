package org.quorate.authority.voters;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.quorate.authority.identity.Authority;
import org.quorate.election.AuthorityAddresses;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Progress;
import org.quorate.election.ReplicaAddresses;
import org.quorate.election.SetUp;
import org.quorate.group.Group;
import org.quorate.group.Scalar;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.memory.OldBallots;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.masking.MaskJob;
import org.quorate.protocol.masking.MaskNote;
import org.quorate.protocol.masking.MaskReply;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.roll.Roll;
import org.quorate.protocol.scheme.BallotScheme;
import org.quorate.protocol.standby.StandbyTable;
import org.quorate.tlog.HeadSigner;

/**
 * An election of seven authorities and seven replicas, with all their secrets. Authority j is at
 * {@code aJ:1} and replica r at {@code rR:1}. Authority 7 has a second server.
 */
final class Parties {
  static final int MEMBERS = 200;

  static final List<Integer> ALL = List.of(1, 2, 3, 4, 5, 6, 7);
  static final Instant OPENS = Instant.parse("2090-01-01T00:00:00Z");
  static final Instant CLOSES = OPENS.plus(Duration.ofDays(1));
  static final Duration GRACE = Duration.ofMinutes(5);

  final LocalElection election;
  final ElectionFolder folder;
  final Manifest manifest;
  final Parameters parameters;
  final List<Authority> authorities;
  final List<HeadSigner> signers = new ArrayList<>();

  Parties(Path dir, int version) throws IOException {
    this(dir, version, OPENS);
  }

  Parties(Path dir, int version, Instant opens) throws IOException {
    this(dir, opens, election -> election.version(version));
  }

  Parties(Path dir, Instant opens, UnaryOperator<LocalElection.Builder> change) throws IOException {
    Group.warmUp();
    List<AuthorityAddresses> servers = new ArrayList<>();
    ALL.subList(0, 6).forEach(j -> servers.add(AuthorityAddresses.single("a" + j + ":1")));
    servers.add(new AuthorityAddresses(List.of("a7:1", "a7:2"), "a7:1"));
    var replicas = ALL.stream().map(r -> ReplicaAddresses.single("r" + r + ":1", "r" + r + ":2"));
    LocalElection.Builder usual =
        LocalElection.builder(servers, replicas.toList())
            .members(MEMBERS)
            .questions(List.of("First?", "Second?", "Third?"))
            .opens(opens)
            .closes(opens.plus(Duration.between(OPENS, CLOSES)))
            .grace(GRACE);
    election = change.apply(usual).begin(dir);
    Definition definition = SetUp.readDefinition(election.electionDir());
    election.finish((column, _, _) -> column(definition, column), Progress.NONE);
    folder = election.folder();
    manifest = folder.manifest();
    parameters = manifest.parameters();
    authorities = ALL.stream().map(j -> Authority.of(folder, election.authorityKeys(j))).toList();
    for (int r : ALL) {
      var keys = election.replicaKeys(r);
      signers.add(new HeadSigner(manifest.policy(), r, keys.log(), keys.cosigner()));
    }
  }

  static boolean[] answers() {
    return new boolean[] {true, false, true};
  }

  Credential credential(int member) {
    return election.credentials().credential(member);
  }

  MemberKey key(int member) {
    return MemberKey.derive(manifest, List.of(credential(member))).getFirst();
  }

  /** What an older release saved for member 0, while three authorities were down. */
  byte[] savedBallot(boolean[] answers) {
    return new OldBallots(manifest, folder, ALL.stream().map(this::secrets).toList())
        .honest(key(0), answers, Set.of(1, 2, 3));
  }

  AuthoritySecrets secrets(int authority) {
    return authorities.get(authority - 1).secrets();
  }

  /** A note that this authority could wrap, with anything in it. */
  byte[] note(int authority, MaskJob job, List<Integer> silent, UnaryOperator<MaskReply> change) {
    return BallotScheme.of(manifest)
        .issuer(authority, secrets(authority))
        .issue(List.of(job), (_, mask) -> new MaskNote(silent, change.apply(mask).encode()))
        .getFirst()
        .value();
  }

  /** A mask that only the session's key shows to be wrong. */
  static MaskReply spoiled(MaskReply m) {
    Scalar rho = m.rho().add(Scalar.ONE);
    return new MaskReply(m.serial(), m.mask(), rho, m.commitment(), m.signature());
  }

  private byte[] column(Definition definition, int column) {
    byte[] roll =
        Roll.keys(definition, IntStream.range(0, MEMBERS).mapToObj(this::credential).toList());
    if (column == 0) {
      return roll;
    }
    AuthoritySecrets secrets = election.authorityKeys(column).secrets();
    return StandbyTable.entries(definition, column, secrets, 0, roll);
  }
}
