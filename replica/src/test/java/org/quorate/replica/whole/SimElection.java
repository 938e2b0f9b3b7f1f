package org.quorate.replica.whole;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.quorate.election.AuthorityAddresses;
import org.quorate.election.ReplicaAddresses;
import org.quorate.election.ReplicaKeyring;
import org.quorate.election.WorkerAddresses;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.memory.Altered;
import org.quorate.lab.fixture.memory.LocalCaster;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Notice;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.scheme.BallotScheme;

/**
 * An election that many runs share, and three ballots of each member. They fill more than a bundle.
 *
 * @param rivals as valid as {@code ballots}
 * @param spoiled well signed, with false proofs
 */
public record SimElection(
    LocalElection local,
    List<ReplicaKeyring> keys,
    List<byte[]> ballots,
    List<byte[]> rivals,
    List<byte[]> spoiled) {
  public static final int MEMBERS = 320;
  public static final int REPLICAS = 4;
  public static final int WORKERS = 2;
  private static final Instant OPENS = Instant.parse("2100-01-01T00:00:00Z");

  static SimElection create(Path folder) throws IOException {
    return create(folder, Duration.ofDays(1));
  }

  static SimElection create(Path folder, Duration open) throws IOException {
    return create(folder, open, REPLICAS, WORKERS, 1);
  }

  static SimElection create(Path folder, Duration open, int replicas, int workers, int questions)
      throws IOException {
    LocalElection election =
        LocalElection.builder(
                IntStream.range(0, 3)
                    .mapToObj(j -> AuthorityAddresses.single(address(0, j)))
                    .toList(),
                IntStream.rangeClosed(1, replicas).mapToObj(r -> addresses(r, workers)).toList())
            .members(MEMBERS)
            .questions(questions)
            .opens(OPENS)
            .closes(OPENS.plus(open))
            .create(folder);
    Manifest manifest = election.folder().manifest();
    List<MemberKey> members =
        MemberKey.derive(
            manifest.definition(),
            IntStream.range(0, MEMBERS).mapToObj(election.credentials()::credential).toList());
    LocalCaster caster =
        new LocalCaster(
            manifest,
            election.folder(),
            IntStream.rangeClosed(1, 3)
                .mapToObj(j -> election.authorityKeys(j).secrets())
                .toList());
    boolean[] yes = new boolean[questions];
    Arrays.fill(yes, true);
    List<boolean[]> answers = Collections.nCopies(MEMBERS, yes);
    List<byte[]> ballots = caster.cast(members, answers);
    return new SimElection(
        election,
        IntStream.rangeClosed(1, replicas).mapToObj(election::replicaKeys).toList(),
        ballots,
        caster.cast(members, answers),
        IntStream.range(0, MEMBERS)
            .mapToObj(
                m ->
                    Altered.spoiled(BallotScheme.of(manifest).decode(ballots.get(m)))
                        .sign(manifest, members.get(m)))
            .toList());
  }

  private static ReplicaAddresses addresses(int replica, int workers) {
    return new ReplicaAddresses(
        IntStream.rangeClosed(1, workers)
            .mapToObj(w -> new WorkerAddresses(address(replica, w), address(replica, 10 + w)))
            .toList(),
        address(replica, 0));
  }

  /** The replica's word that it has one more worker than the definition gives it. */
  public Notice addingWorker(int replica) {
    int added = WORKERS + 1;
    return Notice.sign(
        manifest(),
        new Notice.Party(false, replica),
        List.of(new Notice.AddWorker(address(replica, added), address(replica, 10 + added))),
        keys.get(replica - 1).signing());
  }

  /** No socket is opened. */
  public static String address(int replica, int port) {
    return "127.0.0.1:" + (1100 + 100 * replica + port);
  }

  /** An election folder for an operator's commands, which write to it. */
  public Path copyManifest(Path to) throws IOException {
    Files.write(Files.createDirectories(to).resolve("manifest"), manifest().encode());
    return to;
  }

  public Manifest manifest() {
    return local.folder().manifest();
  }
}
