package org.quorate.authority.counting;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.authority.AuthorityNode;
import org.quorate.authority.identity.Authority;
import org.quorate.base.DataFolder;
import org.quorate.base.Json;
import org.quorate.base.testing.LeastHeap;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.PortBlock;
import org.quorate.lab.fixture.memory.Federation;
import org.quorate.lab.fixture.memory.LocalCaster;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.scheme.BallotScheme;
import org.quorate.protocol.scheme.TallyScheme;
import org.quorate.tlog.Hash;
import org.quorate.tlog.HeadSigner;
import org.quorate.tlog.Policy;
import org.quorate.tlog.TreeHead;

/** Counts at their largest: every section has a ballot with each authority's slot in escrow. */
@Timeout(600)
class ManySectionsTest {
  private static final int SECTIONS = 1500;
  private static final List<Set<Integer>> AWAY =
      List.of(Set.of(1, 2, 3), Set.of(4, 5, 6), Set.of(7));

  @TempDir Path dir;

  /** The sums of the first section's ballots, which stand for those of every section. */
  private record FirstSection(Authority self, int ballots, byte[] publicSums, byte[] privateSums) {
    static FirstSection of(LocalElection election, List<Set<Integer>> away) {
      Authority self = Authority.of(election.folder(), election.authorityKeys(1));
      Manifest manifest = self.manifest();
      var secrets = IntStream.rangeClosed(1, 7).mapToObj(j -> election.authorityKeys(j).secrets());
      LocalCaster caster = new LocalCaster(manifest, election.folder(), secrets.toList());
      List<byte[]> entries = new ArrayList<>();
      for (Set<Integer> absent : away) {
        entries.addAll(
            caster.cast(
                MemberKey.derive(
                    manifest, List.of(election.credentials().credential(entries.size()))),
                List.of(new boolean[manifest.parameters().answers()]),
                absent));
      }
      var verifier = BallotScheme.of(manifest).verifier(election.folder());
      var ballots = verifier.verify(entries).stream().map(Result::value).toList();
      var open = TallyScheme.of(manifest).publicSums();
      var own = TallyScheme.of(manifest).privateSums(1, self.secrets());
      open.add(ballots);
      own.add(ballots);
      return new FirstSection(self, ballots.size(), open.encode(), own.encode());
    }

    CountedPrefix repeated(int sections) {
      CountedPrefix ledger = CountedPrefix.empty(self);
      for (int band = 0; band < sections; band++) {
        ByteBuffer.wrap(publicSums).putShort(Sizes.HEADER + Short.BYTES, (short) band);
        ByteBuffer.wrap(privateSums)
            .putShort(Sizes.HEADER + Sizes.HASH + 1 + Short.BYTES, (short) band);
        long to = 1 + (band + 1L) * ballots;
        var stored =
            new Count.Stored(
                ledger.size(), to, publicSums, privateSums, null, List.of(), null, null, null);
        int[] members = IntStream.range(AWAY.size() * band, AWAY.size() * band + ballots).toArray();
        ledger.append(new Count.Segment(Count.restore(self, stored), members, new byte[0]));
      }
      return ledger;
    }
  }

  /** Starts an authority. Unless that is refused, it saves the largest count and reads it again. */
  static final class SavingAndLoading {
    private SavingAndLoading() {}

    public static void main(String[] args) throws IOException {
      LocalElection election = LocalElection.open(Path.of(args[0]));
      Path data = Path.of(args[0], "data");
      try (Network network = HttpNetwork.node(election.authorityKeys(1).tls(), 1)) {
        var config = AuthorityNode.Config.of(election.folder(), election.authorityKeys(1), data);
        AuthorityNode.start(config, network).close();
      } catch (IllegalStateException refused) {
        System.out.println(refused.getMessage());
        return;
      }
      FirstSection first = FirstSection.of(election, AWAY);
      try (DataFolder folder = DataFolder.open(data)) {
        CounterFiles files = new CounterFiles(first.self, folder, null, _ -> {});
        files.saveCheckpoint(
            checkpoint(election, first.repeated(first.self.parameters().shapes().size())));
        System.out.println(
            "loaded " + files.loadCheckpoint().orElseThrow().ledger().count().ballots());
      }
    }

    private static CounterFiles.Checkpoint checkpoint(
        LocalElection election, CountedPrefix ledger) {
      Policy policy = election.folder().manifest().policy();
      var keys = election.replicaKeys(1);
      TreeHead head = new TreeHead(ledger.size(), Hash.of(new byte[Hash.SIZE]));
      var signature = new HeadSigner(policy, 1, keys.log(), keys.cosigner()).sign(head, 1);
      return new CounterFiles.Checkpoint(
          ledger, head.root(), policy.assemble(head, List.of(signature)));
    }
  }

  private LocalElection create(PortBlock ports, int sections, int lanes) throws IOException {
    return LocalElection.at(ports, 7, 1)
        .version(3)
        .questions(lanes)
        .answersPerLane(1)
        .sections(Federation.societies(sections, AWAY.size(), lanes))
        .create(dir);
  }

  private ProcessBuilder savingAndLoading() {
    return LeastHeap.java(dir.resolve("output"), SavingAndLoading.class, dir.toString());
  }

  @Test
  void theLeastHeapHoldsSavesAndLoadsThem() throws Exception {
    try (PortBlock ports = PortBlock.reserve()) {
      create(ports, SECTIONS, 32);
      String said = LeastHeap.run(savingAndLoading());
      assertTrue(said.contains("loaded " + SECTIONS * AWAY.size()), said);
    }
  }

  @Test
  void aCounterWithTooSmallAHeapDoesNotStartAndNamesOneThatIsEnough() throws Exception {
    try (PortBlock ports = PortBlock.reserve()) {
      create(ports, SECTIONS, 64);
      String said = LeastHeap.runWithTheHeapItNames(savingAndLoading());
      assertTrue(said.contains("loaded " + SECTIONS * AWAY.size()), said);
    }
  }

  @Test
  void theCountOfARangeWithEachBallotInAnotherSectionFitsInAShardsReply() throws IOException {
    try (PortBlock ports = PortBlock.reserve()) {
      FirstSection first = FirstSection.of(create(ports, SECTIONS, 40), AWAY.subList(0, 1));
      RangeRoom room = RangeRoom.of(first.self.parameters());
      int bytes =
          Json.MAPPER.writeValueAsBytes(first.repeated(room.entries()).count().store()).length;
      assertTrue(bytes < Request.LONGEST_ANSWER && bytes < room.bytes() * 4 / 3, bytes + " bytes");
    }
  }
}
