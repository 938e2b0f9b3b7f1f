package org.quorate.lab.drill.workload;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.quorate.base.Json;
import org.quorate.lab.drill.Words;
import org.quorate.lab.drill.workload.Workload.Phase;
import org.quorate.lab.drill.workload.Workload.Voters;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Reads workloads and fault lists. Every field is checked, and an unknown one is refused. */
public final class WorkloadFile {
  /** Bytes; thousands of faults fit. */
  private static final int MAX_FILE_BYTES = 1 << 20;

  /** A schedule holds a few arrays of this length in memory. */
  private static final int MAX_MEMBERS = 100_000_000;

  /** Each replica of a local drill is a JVM. */
  private static final int MAX_REPLICAS = 31;

  private static final int DEFAULT_REPLICAS = 7;

  /** The longest of a workload's lists. */
  private static final int MAX_ITEMS = 10_000;

  /** One day; histories hold times as 32-bit milliseconds. */
  private static final double MAX_SECONDS = 86_400;

  private static final double MAX_PER_SECOND = 10_000_000;

  /** Extra attempts for each first-time voter; more than 1 makes a flood. */
  private static final double MAX_EXTRA_SHARE = 100;

  /** Past this exponent the first rank takes everything anyway. */
  private static final double MAX_ZIPF = 100;

  /** With the draw's long tail, a reader still finishes within a session's life. */
  private static final double MAX_READING_S = 600;

  private static final int MAX_DELAY_MS = 60_000;

  private static final int MAX_ROUND_TRIP_MS = 10_000;
  private static final int MAX_FREE_MIB = 1 << 20;

  /** All replicas' workers together: a local drill has one block of ports. */
  private static final int MAX_WORKERS = 56;

  private static final int MAX_TIMES = 100;
  private static final int MAX_PROCESSES = 255;

  private static final int MAX_CORES = 4096;

  private WorkloadFile() {}

  public static Workload read(Path file) throws IOException {
    return read(file, WorkloadFile::parse);
  }

  /** Reads {@code {"faults": [...]}}: what was done to a cluster on separate machines. */
  public static List<Fault> readFaults(Path file, int replicas) throws IOException {
    return read(file, bytes -> JsonFields.read(tree(bytes), fields -> faults(fields, replicas)));
  }

  /** Parses a workload, or throws IllegalArgumentException naming the field at fault. */
  public static Workload parse(byte[] json) {
    Workload workload = JsonFields.read(tree(json), WorkloadFile::workload);
    if (workload.raceShare() + workload.abandonShare() + workload.lostReplyShare() > 1 + 1e-9) {
      throw new IllegalArgumentException(
          "race_share, abandon_share and lost_reply_share add up to more than 1");
    }
    if (workload.deadline() != null && workload.closeAtS() != null) {
      throw new IllegalArgumentException("give deadline or close_at_s, not both");
    }
    if (workload.sealerZipf() > 0 && workload.voters() != Voters.HOME) {
      throw new IllegalArgumentException("sealer_zipf needs \"voters\": \"home\"");
    }
    var _ = workload.layout();
    if (workload.definedSections().isPresent() && workload.amendShare() > 0) {
      throw new IllegalArgumentException("give sections or amend_share, not both");
    }
    if (workload.seconds() > MAX_SECONDS) {
      throw new IllegalArgumentException("the phases last more than a day");
    }
    if (Math.round(workload.expectedVoters()) > workload.members()) {
      throw new IllegalArgumentException(
          "the phases bring about %d voters, but members is %d; raise members or lower the rates"
              .formatted(Math.round(workload.expectedVoters()), workload.members()));
    }
    return workload;
  }

  /** The workload that has these fields, such as a map of them, with defaults for the rest. */
  public static Workload of(Object fields) {
    return parse(Json.MAPPER.writeValueAsBytes(fields));
  }

  public static void checkReplicas(int replicas) {
    if (replicas < 4 || replicas > MAX_REPLICAS || replicas % 3 != 1) {
      throw new IllegalArgumentException(
          "replicas must be 3f + 1, such as 4, 7 or 10, and at most " + MAX_REPLICAS);
    }
  }

  private static <T> T read(Path file, Function<byte[], T> parser) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new IOException(file + " is not a file; examples are in workloads/");
    }
    if (Files.size(file) > MAX_FILE_BYTES) {
      throw new IOException(file + " is larger than 1 MiB, too large for a workload");
    }
    try {
      return parser.apply(Files.readAllBytes(file));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  private static JsonNode tree(byte[] json) {
    try {
      return Json.MAPPER.readTree(json);
    } catch (JacksonException e) {
      String line = e.getLocation() == null ? "" : " on line " + e.getLocation().getLineNr();
      throw new IllegalArgumentException("bad JSON" + line + ": " + e.getOriginalMessage(), e);
    }
  }

  private static Workload workload(JsonFields f) {
    int replicas =
        f.has("replicas") ? (int) f.integer("replicas", 4, MAX_REPLICAS) : DEFAULT_REPLICAS;
    checkReplicas(replicas);
    return new Workload(
        f.has("name") ? f.text("name") : "drill",
        f.has("seed") ? f.integer("seed", Long.MIN_VALUE, Long.MAX_VALUE) : 0,
        (int) f.integer("members", 1, MAX_MEMBERS),
        replicas,
        f.has("workers") ? (int) f.integer("workers", 1, MAX_WORKERS / replicas) : 1,
        f.list("yes_share", 1, MAX_ITEMS, node -> JsonFields.number(node, "a share", 0, 1)),
        f.has("question_kinds")
            ? f.list(
                "question_kinds", 1, MAX_ITEMS, node -> JsonFields.read(node, QuestionKind::read))
            : List.of(QuestionKind.PLAIN),
        f.has("sections") ? f.object("sections", Societies::read) : null,
        f.list("phases", 1, MAX_ITEMS, node -> JsonFields.read(node, WorkloadFile::phase)),
        // "home", or --connection-per-voter, gives each voter her own connections, as real members
        // have. That gains an honest load, which has no figure. Off, since it takes many more files
        // and, in an earlier design, 6 to 11 ms more of the servers' CPU a ballot. Turn it on to
        // size a real election. See journal/honest-load.md and journal/one-machine-limit.md.
        f.has("voters") ? Words.parse(Voters.values(), "voters", f.text("voters")) : Voters.BOOTH,
        f.numberOrZero("reading_s", MAX_READING_S),
        // Adds voters whose session is not done by Cast. It gains no speed, and shows their wait:
        // a worst p99 of 1,005 to 1,230 ms beside the others' 780. Off, since nobody has measured
        // how many real members hurry. Turn it on to time a session under faults. See
        // journal/version-3-against-0.5.0.md.
        f.numberOrZero("hasty_share", 1),
        f.has("real_share") ? f.numberOrZero("real_share", 1) : null,
        // Puts the sites far apart, which gives honest waits: 60 ms took the median from 50 to 340.
        // Off, since on separate machines it would add to the real network's delay. Turn it on when
        // the drill's machines are closer than the election's. See journal/distance-in-drills.md.
        f.has("round_trip_ms") ? (int) f.integer("round_trip_ms", 0, MAX_ROUND_TRIP_MS) : 0,
        // Gives each voter a distance of her own, which tries her time-outs over a range. It has no
        // figure. Off, since the targets are for one distance. Turn it on for members who are much
        // nearer or further than the sites. See journal/distance-in-drills.md.
        f.has("member_round_trip_ms")
            ? f.object("member_round_trip_ms", WorkloadFile::spread)
            : null,
        // Crowds the first sealers, which tries how members spread from a busy one. It has no
        // figure. Off, since the page picks evenly. Turn it on to rehearse uneven load. See
        // journal/distance-in-drills.md.
        f.numberOrZero("sealer_zipf", MAX_ZIPF),
        // Tries the voter's fallback, a post straight to a replica, under load. Off, since members
        // post through their sealer. Turn it on to rehearse failing sealers. It gains no speed, and
        // was not measured in this form. journal/home-on-many-machines.md has an older one that
        // also fetched masks directly: 11.7 connections a member against 1.05.
        f.has("direct") && f.flag("direct"),
        f.numberOrZero("booth_zipf", MAX_ZIPF),
        f.numberOrZero("repeat_share", MAX_EXTRA_SHARE),
        f.numberOrZero("repeat_zipf", MAX_ZIPF),
        f.numberOrZero("race_share", 1),
        f.numberOrZero("malformed_share", MAX_EXTRA_SHARE),
        f.numberOrZero("abandon_share", 1),
        f.numberOrZero("lost_reply_share", 1),
        f.numberOrZero("amend_share", 1),
        f.numberOrZero("reload_share", 1),
        f.has("server_cores") ? (int) f.integer("server_cores", 0, MAX_CORES) : 0,
        f.optionalNumber("close_at_s", MAX_SECONDS),
        f.has("deadline") ? f.object("deadline", WorkloadFile::deadline) : null,
        faults(f, replicas),
        f.has("light_faults")
            ? f.list(
                "light_faults",
                0,
                MAX_ITEMS,
                node -> JsonFields.read(node, g -> LightFault.read(g, MAX_SECONDS)))
            : List.of());
  }

  private static PlannedDeadline deadline(JsonFields f) {
    return new PlannedDeadline(
        f.number("at_s", 0, MAX_SECONDS),
        f.optionalNumber("extend_at_s", MAX_SECONDS),
        f.optionalNumber("extend_to_s", MAX_SECONDS),
        f.has("after_voters") && f.flag("after_voters"));
  }

  private static Workload.Spread spread(JsonFields f) {
    int from = (int) f.integer("from", 0, MAX_ROUND_TRIP_MS);
    return new Workload.Spread(from, (int) f.integer("to", from, MAX_ROUND_TRIP_MS));
  }

  private static Phase phase(JsonFields f) {
    return new Phase(
        f.number("seconds", 0, MAX_SECONDS),
        f.number("from_per_s", 0, MAX_PER_SECOND),
        f.number("to_per_s", 0, MAX_PER_SECOND));
  }

  private static List<Fault> faults(JsonFields f, int replicas) {
    List<Fault> faults =
        !f.has("faults")
            ? List.of()
            : f
                .list("faults", 0, MAX_ITEMS, node -> JsonFields.read(node, g -> item(g, replicas)))
                .stream()
                .flatMap(List::stream)
                .toList();
    if (faults.size() > MAX_ITEMS) {
      throw new IllegalArgumentException("the faults come to more than " + MAX_ITEMS);
    }
    return faults;
  }

  /** One item of the list stands for a fault at each of its times, for each of its targets. */
  private static List<Fault> item(JsonFields f, int replicas) {
    double atS = f.number("at_s", 0, MAX_SECONDS);
    Fault.Kind kind = Words.parse(Fault.Kind.values(), "kind", f.text("kind"));
    Lie how = f.has("how") ? Words.parse(Lie.values(), "how", f.text("how")) : null;
    if (f.has("times") != f.has("every_s")) {
      throw new IllegalArgumentException("give both times and every_s, or neither");
    }
    long times = f.has("times") ? f.integer("times", 1, MAX_TIMES) : 1;
    double everyS = f.numberOrZero("every_s", (MAX_SECONDS - atS) / times);
    List<Fault> faults = new ArrayList<>();
    for (int time = 0; time < times; time++) {
      for (Target target : Target.parseAll(f.text("target"), replicas, how)) {
        faults.add(
            new Fault(
                atS + time * everyS,
                kind,
                target,
                f.has("process") ? (int) f.integer("process", 1, MAX_PROCESSES) : null,
                how,
                f.optionalNumber("age_s", MAX_SECONDS),
                f.has("delay_ms") ? (int) f.integer("delay_ms", 1, MAX_DELAY_MS) : null,
                f.has("free_mib") ? (int) f.integer("free_mib", 0, MAX_FREE_MIB) : null,
                f.optionalNumber("for_s", MAX_SECONDS)));
      }
    }
    return faults;
  }
}
