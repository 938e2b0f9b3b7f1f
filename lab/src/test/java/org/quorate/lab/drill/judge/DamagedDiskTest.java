package org.quorate.lab.drill.judge;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.boardclient.health.AuthorityStatus;
import org.quorate.boardclient.health.ReplicaStatus;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.lab.drill.Background;
import org.quorate.lab.drill.check.RecordFacts;
import org.quorate.lab.drill.workload.Target;

/** A replica and an authority return with torn and then with corrupted files, while voters cast. */
@Timeout(600)
class DamagedDiskTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void bothRecoverSoWellThatTheCountCanRestOnThem(@TempDir Path folder) throws Exception {
    try (Steps steps = new Steps(folder)) {
      steps.killAuthorities(6, 7);
      steps.cast(0, 40);
      int cast = 40;
      for (UnaryOperator<byte[]> damage :
          List.<UnaryOperator<byte[]>>of(this::tear, this::corrupt)) {
        awaitCaughtUp(steps, cast);
        var voters = steps.startCasting(cast, cast + 40);
        voters.getFirst().get();
        for (Target target : List.of(Target.replica(2), Target.authority(1))) {
          steps.kill(target);
          rewriteFiles(steps.node(target).data(), damage);
          steps.revive(target);
        }
        Steps.awaitReceipts(voters);
        cast += 40;
      }
      awaitCaughtUp(steps, cast);

      // From here every receipt needs the damaged replica, and the tally the damaged authority.
      steps.kill(Target.replica(3));
      steps.killAuthorities(5);
      steps.cast(cast, 150);
      try (Background<Boolean> _ = steps.orderClose()) {
        Outcome result = steps.awaitResult(1, r -> r.state() == Outcome.State.FINAL);
        assertEquals(150, result.ballots());
        assertEquals(List.of(75L, 50L), result.yes());
        assertEquals(List.of(1, 2, 3, 4), result.used().stream().sorted().toList());
      }
      RecordFacts audited = steps.auditRecordOf(2, Set.of(1, 2, 3, 4), folder.resolve("copy"));
      assertEquals(List.of(75L, 50L), audited.yes());
      assertEquals(Set.of(), audited.excluded());
    }
  }

  private record Both(ReplicaStatus replica, AuthorityStatus authority) {}

  private static void awaitCaughtUp(Steps steps, int ballots) {
    steps.await(
        "replica 2 and authority 1 to catch up",
        () ->
            Optional.ofNullable(steps.rig.probe().replicas().get(2))
                .flatMap(
                    replica ->
                        Optional.ofNullable(steps.rig.probe().authorities().get(1))
                            .map(authority -> new Both(replica, authority))),
        both ->
            both.replica().ready()
                && both.replica().ballots() == ballots
                && both.authority().ballots() == ballots);
  }

  private static void rewriteFiles(Path folder, UnaryOperator<byte[]> damage) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
        if (Files.size(file) > 0) {
          Files.write(file, damage.apply(Files.readAllBytes(file)));
        }
      }
    }
  }

  private byte[] tear(byte[] file) {
    return Arrays.copyOf(file, random.nextInt(Math.max(1, usedLength(file))));
  }

  private byte[] corrupt(byte[] file) {
    int used = Math.max(1, usedLength(file));
    for (int i = 0; i < 3; i++) {
      file[random.nextInt(used)] ^= (byte) random.nextInt(1, 256);
    }
    return file;
  }

  /** A file may end in space that is reserved and not yet written. */
  private static int usedLength(byte[] file) {
    int length = file.length;
    while (length > 0 && file[length - 1] == 0) {
      length--;
    }
    return length;
  }
}
