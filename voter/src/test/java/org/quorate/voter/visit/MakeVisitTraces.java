package org.quorate.voter.visit;

import static org.quorate.voter.visit.NodeConduct.BUSY;
import static org.quorate.voter.visit.NodeConduct.FALSE_WORDS;
import static org.quorate.voter.visit.NodeConduct.REFUSES;
import static org.quorate.voter.visit.NodeConduct.SILENT;
import static org.quorate.voter.visit.NodeConduct.SLOW;
import static org.quorate.voter.visit.NodeConduct.WELL;
import static org.quorate.voter.visit.PlayedVisit.NO;
import static org.quorate.voter.visit.PlayedVisit.YES;

import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.voter.visit.PlayedSite.Claim;
import org.quorate.voter.visit.PlayedSite.Serves;

/** Writes the files of testdata/visits into the folder that its argument names. */
final class MakeVisitTraces {
  static final int FAULTS_END = 40_000;
  private static final int DRAWN = 96;
  private static final int TRACES = DRAWN + 8;
  private static final List<NodeConduct> FAULTS = List.of(SILENT, REFUSES, BUSY, SLOW);

  private MakeVisitTraces() {}

  public static void main(String[] args) throws IOException, IllegalAccessException {
    for (var file : files().entrySet()) {
      Files.writeString(Path.of(args[0], file.getKey()), file.getValue());
    }
  }

  /** Each file's text, by its name. */
  static Map<String, String> files() throws IllegalAccessException {
    StringBuilder times = new StringBuilder();
    for (Field time : MemberTimes.class.getFields()) {
      times.append(time.getName()).append(' ').append(time.getInt(null)).append('\n');
    }
    Map<String, String> files = new TreeMap<>(Map.of("times.txt", times.toString()));
    for (int seed = 0; seed < TRACES; seed++) {
      files.put(seed + ".trace", trace(seed));
    }
    return files;
  }

  private static String trace(int seed) {
    PlayedVisit her = seed >= DRAWN ? rare(seed) : seed % 4 == 3 ? refused(seed) : drawn(seed);
    her.pass(seed >= DRAWN ? 200_000 : FAULTS_END + 20_000);
    PlayedNodes nodes = her.nodes;
    return "world %d %d %d %d %d\n%s\n"
        .formatted(
            nodes.opens,
            VisitTrace.time(her.deadline()),
            nodes.serversEach,
            nodes.workersEach,
            her.ballotBytes,
            String.join("\n", her.trace.lines));
  }

  /** A visit that is about to begin, among faults and lies. It must end with a receipt. */
  static PlayedVisit drawn(int seed) {
    SplittableRandom dice = new SplittableRandom(~seed);
    PlayedVisit her = withFaults(seed, dice);
    if (dice.nextInt(4) == 0) {
      her.nodes.deadline = dice.nextInt(FAULTS_END);
      her.nodes.admitAll = true;
    }
    int review = dice.nextInt(6_000);
    int cast = review + dice.nextInt(6_000);
    boolean checks = dice.nextInt(6) == 0;
    her.after(0, her::arrive);
    her.after(dice.nextInt(review + 1), dice.nextInt(4) == 0 ? her::pressLookUp : her::nearEnd);
    her.after(review, () -> her.review(NO));
    if (checks) {
      her.after(cast, () -> her.check(YES));
      her.after(cast, () -> castEachMark(her, 0));
    } else {
      her.after(cast, () -> her.cast(seed % 2 == 0 ? YES : NO));
    }
    if (!checks && seed % 2 == 0 && dice.nextBoolean()) {
      her.after(cast + dice.nextInt(20_000), her::reload);
    }
    if (dice.nextInt(5) == 0) {
      int from = dice.nextInt(12_000);
      her.after(from, () -> her.isOffline = true);
      her.after(
          from + dice.nextInt(15_000),
          dice.nextBoolean() ? her::comeOnline : () -> her.isOffline = false);
    }
    return her;
  }

  /** What the draws seldom bring: a search of siblings, and a cast session's lost responds. */
  private static PlayedVisit rare(int seed) {
    PlayedVisit her = new PlayedVisit(seed);
    her.after(0, her::arrive);
    if (seed % 2 == 0) {
      her.site.serves = Serves.NONE;
      her.nodes.serversEach = seed % 4 == 0 ? 3 : 20;
      her.nodes.conduct = (node, time) -> time > 60_000 && node.index() == 2 ? WELL : SILENT;
      her.after(seed % 3 == 0 ? 150_000 : 0, () -> her.cast(YES));
    } else {
      her.receiver =
          request -> {
            if (request.ask instanceof Ask.Respond
                && her.count(Ask.Respond.class) <= 3L * (seed - DRAWN)) {
              her.lose(request);
            } else {
              her.nodes.receive(request);
            }
          };
      her.after(0, () -> her.check(YES));
      her.after(0, () -> castEachMark(her, 0));
    }
    return her;
  }

  private static void castEachMark(PlayedVisit her, int seen) {
    int marks = her.marks.size();
    if (marks > seen) {
      her.cast(YES);
    }
    her.after(500, () -> castEachMark(her, marks));
  }

  /** A visit, a direct post or a look-up that may be early, late, a repeat or after the close. */
  private static PlayedVisit refused(int seed) {
    SplittableRandom dice = new SplittableRandom(~seed);
    PlayedVisit her = withFaults(seed, dice);
    switch (seed / 4 % 6) {
      case 0 -> her.nodes.opens = 20_000;
      case 1 -> her.nodes.deadline = -1;
      case 2 -> her.nodes.closedAt = dice.nextInt(3_000);
      case 3 -> her.nodes.hasVoted = true;
      case 4 -> her.firstDeadline = -1;
      default -> her.nodes.conduct = (_, _) -> FALSE_WORDS;
    }
    switch (seed / 24) {
      case 0 -> her.lookUp(1 + dice.nextInt(10));
      case 1 -> her.postTo(1 + dice.nextInt(10));
      case 2 -> her.castAtOnce();
      default -> her.readAndCast(8_000, 2_000);
    }
    return her;
  }

  /** Up to three of each kind lie throughout, and any other node may fail for a while. */
  private static PlayedVisit withFaults(int seed, SplittableRandom dice) {
    PlayedVisit her = new PlayedVisit(seed);
    PlayedNodes nodes = her.nodes;
    nodes.serversEach = 1 + dice.nextInt(4) / 3;
    nodes.workersEach = 1 + dice.nextInt(3);
    List<NodeConduct> lies = new ArrayList<>(List.of(NodeConduct.values()));
    // Its servers would be one more thing for a trace to say.
    lies.remove(NodeConduct.MANY_SERVERS);
    List<NodeConduct> liars =
        dice.ints(dice.nextInt(4), 0, lies.size()).mapToObj(lies::get).toList();
    double share = dice.nextDouble();
    Map<Peer, PlayedNodes.Conducts> faults = new HashMap<>();
    for (int number = 1; number <= 10; number++) {
      for (Peer node : List.of(Peer.server(number, 0), Peer.worker(number, 0))) {
        int from = dice.nextInt(-4_000, 10_000);
        int to = from + dice.nextInt(FAULTS_END - 10_000);
        NodeConduct fault = dice.nextDouble() < share ? oneOf(FAULTS, dice) : WELL;
        faults.put(node, (_, time) -> time >= from && time < to ? fault : WELL);
      }
    }
    nodes.conduct =
        (node, time) ->
            node.number() <= liars.size()
                ? liars.get(node.number() - 1)
                : faults.getOrDefault(node, (_, _) -> WELL).of(node, time);
    if (dice.nextInt(3) == 0) {
      int line = dice.nextInt(4_000);
      int behind = dice.nextInt(2) * dice.nextInt(10_000);
      nodes.line = time -> time < FAULTS_END ? line : 0;
      nodes.behind = time -> time < FAULTS_END ? behind : 0;
    }
    if (dice.nextInt(4) == 0) {
      nodes.boardStallsAt = dice.nextInt(10_000);
      nodes.boardReturnsAt = nodes.boardStallsAt + dice.nextInt(20_000);
    }
    her.site.serves = dice.nextBoolean() ? Serves.LIGHTS : oneOf(List.of(Serves.values()), dice);
    her.site.liarsClaim = oneOf(List.of(Claim.values()), dice);
    her.site.isQuiet = dice.nextBoolean();
    return her;
  }

  private static <T> T oneOf(List<T> all, SplittableRandom dice) {
    return all.get(dice.nextInt(all.size()));
  }
}
