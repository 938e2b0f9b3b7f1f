package org.quorate.lab.drill.fleet;

import java.io.IOException;
import java.io.PrintStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.base.PendingFile;
import org.quorate.election.Parallel;
import org.quorate.election.Progress;
import org.quorate.election.SetUp;
import org.quorate.group.Group;
import org.quorate.group.Point;
import org.quorate.lab.drill.Background;
import org.quorate.lab.drill.Folders;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.roll.Roll;

/**
 * Makes a plan's election on many hosts at once. The first host with a node makes the keys. Each
 * host computes a slice: the roll's entries for a range of members. The first host joins the
 * slices, and checks and signs as any set-up does.
 *
 * <p>A slice's file holds its part of the roll, and then the definition's hash.
 */
final class SharedSetUp {
  /** The first host pays for each slice that it fetches, and more would save only seconds. */
  private static final int MAX_SLICES = 64;

  private static final int CHUNK_MEMBERS = 512;

  /** How much later than twice the first host's time another's slice may come. */
  private static final Duration SLICE_PATIENCE = Duration.ofSeconds(20);

  private final Plan plan;
  private final Path data;
  private final FileSharing exchange;
  private final List<Host> makers;

  /** The election while it is unfinished, relative to any host's data folder. */
  private final Path draft;

  SharedSetUp(Plan plan, Path data, FileSharing exchange) {
    this.plan = plan;
    this.data = data;
    this.exchange = exchange;
    draft = Path.of(plan.run(), "set-up");
    makers =
        Stream.concat(plan.nodeHosts().stream(), plan.loadHosts().stream())
            .distinct()
            .limit(Math.min(MAX_SLICES, plan.workload().members()))
            .toList();
  }

  /** The files that hosts show each other for this. */
  List<Path> files() {
    return Stream.concat(inputs().stream(), makers.stream().map(this::sliceFile)).toList();
  }

  /** For the first host: makes the election in this folder, which appears whole or not at all. */
  void lead(Path election, PrintStream out) throws IOException, InterruptedException {
    Path unfinished = data.resolve(draft);
    Folders.delete(unfinished);
    Workload workload = plan.workload();
    LocalElection begun =
        plan.layout().beginElection(workload, workload.questionTexts(), unfinished);
    Definition definition = SetUp.readDefinition(begun.electionDir());
    out.println("Making the roll on " + makers.size() + " hosts");
    Instant began = Instant.now();
    makeSlice(makers.getFirst());
    gatherSlices(
        Instant.now().plus(SLICE_PATIENCE).plus(Duration.between(began, Instant.now())), out);
    MemorySegment[] slices = new MemorySegment[makers.size()];
    try (Arena arena = Arena.ofShared()) {
      for (int i = 0; i < slices.length; i++) {
        slices[i] = mapSlice(makers.get(i), definition, arena);
      }
      begun.finish((_, from, to) -> join(slices, definition, from, to), Progress.to(out));
    }
    Folders.delete(unfinished.resolve("slices"));
    Files.move(unfinished, election);
  }

  /**
   * For any other host: computes its slice once the first host shows its keys. Close it when the
   * manifest has come, since the first host shows none if it has the election from an earlier run.
   */
  Background<Boolean> help(Host host, PrintStream out) {
    return new Background<>(
        "slice",
        () -> {
          if (!makers.contains(host)) {
            return false;
          }
          try {
            for (Path file : inputs()) {
              exchange.fetchFromSetUp(data, file);
            }
            makeSlice(host);
            return true;
          } catch (IOException | RuntimeException e) {
            out.println("Could not compute this host's part of the roll: " + e);
            throw e;
          }
        });
  }

  /** In the order of fetching. The seed is written last, so the rest are whole once it is there. */
  private List<Path> inputs() {
    LocalElection names = LocalElection.open(draft);
    return List.of(names.credentialSeedFile(), names.electionDir().resolve("definition"));
  }

  private Path sliceFile(Host host) {
    return draft.resolve("slices/" + makers.indexOf(host));
  }

  private int firstMember(int slice, Definition definition) {
    return (int) ((long) definition.rollSize() * slice / makers.size());
  }

  private static long offset(int index) {
    return (long) index * Point.BYTES;
  }

  private void makeSlice(Host host) throws IOException {
    LocalElection begun = LocalElection.open(data.resolve(draft));
    Definition definition = SetUp.readDefinition(begun.electionDir());

    int first = firstMember(makers.indexOf(host), definition);
    int members = firstMember(makers.indexOf(host) + 1, definition) - first;
    Group.warmUp();
    try (PendingFile file = PendingFile.open(data.resolve(sliceFile(host)))) {
      Parallel.forEachChunk(
          members,
          CHUNK_MEMBERS,
          (from, to) -> {
            int[] range = IntStream.range(first + from, first + to).toArray();
            file.write(offset(from), Roll.keys(definition, begun.credentials().credentials(range)));
          });
      file.write(offset(members), definition.hash());
      file.commit();
    }
  }

  /** A host that is lost or late holds nobody up: its slice is computed here. */
  private void gatherSlices(Instant limit, PrintStream out)
      throws IOException, InterruptedException {
    List<Background<Path>> fetches = new ArrayList<>();
    try {
      for (Host host : makers) {
        List<String> from =
            List.of(host.nodes().isEmpty() ? host.loadAddress() : host.nodesAddress());
        fetches.add(
            new Background<>("slice", () -> exchange.fetch(from, data, sliceFile(host), limit)));
      }
      for (int i = 0; i < makers.size(); i++) {
        try {
          var _ = fetches.get(i).join();
        } catch (IOException late) {
          out.println("Computing the part of " + makers.get(i).name() + ", which has not come");
          makeSlice(makers.get(i));
        }
      }
    } finally {
      fetches.forEach(Background::close);
    }
  }

  private MemorySegment mapSlice(Host host, Definition definition, Arena arena) throws IOException {
    try (FileChannel file = FileChannel.open(data.resolve(sliceFile(host)))) {
      MemorySegment slice = file.map(MapMode.READ_ONLY, 0, file.size(), arena);
      byte[] hash = definition.hash();
      if (slice.asSlice(file.size() - hash.length).mismatch(MemorySegment.ofArray(hash)) >= 0) {
        throw new IOException(
            host.name() + " computed its slice for keys from before a restart; make a new plan");
      }
      return slice;
    }
  }

  private byte[] join(MemorySegment[] slices, Definition definition, int from, int to) {
    byte[] entries = new byte[(to - from) * Point.BYTES];
    for (int i = 0; i < slices.length; i++) {
      int first = firstMember(i, definition);
      int next = firstMember(i + 1, definition);
      int start = Math.max(from, first);
      int end = Math.min(to, next);
      if (start < end) {
        MemorySegment.copy(
            slices[i],
            ValueLayout.JAVA_BYTE,
            offset(start - first),
            entries,
            (start - from) * Point.BYTES,
            (end - start) * Point.BYTES);
      }
    }
    return entries;
  }
}
