package org.quorate.lab.drill.workload;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Json;
import org.quorate.lab.drill.Words;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.Sections;
import tools.jackson.databind.node.ObjectNode;

/** A drill's plan, with the fields of docs/drills.md. {@link WorkloadFile} reads and checks it. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Workload(
    String name,
    long seed,
    int members,
    int replicas,
    int workers,
    List<Double> yesShare,
    List<QuestionKind> questionKinds,
    @Nullable Societies sections,
    List<Phase> phases,
    Voters voters,
    double readingS,
    double hastyShare,
    @Nullable Double realShare,
    int roundTripMs,
    @Nullable Spread memberRoundTripMs,
    double sealerZipf,
    boolean direct,
    double boothZipf,
    double repeatShare,
    double repeatZipf,
    double raceShare,
    double malformedShare,
    double abandonShare,
    double lostReplyShare,
    double amendShare,
    double reloadShare,
    int serverCores,
    @Nullable Double closeAtS,
    @Nullable PlannedDeadline deadline,
    List<Fault> faults,
    List<LightFault> lightFaults) {

  /** Every drill has this many authorities. */
  public static final int AUTHORITIES = 7;

  /** Any this many authorities finish the count. */
  public static final int THRESHOLD = 4;

  /** Below this many voters a second, real ones cost a generator little. */
  private static final double LEAN_FROM_PER_S = 200;

  private static final double USUAL_REAL_SHARE = 1.0 / 32;

  /** Where members vote: in booths that share open connections, or each on her own device. */
  public enum Voters {
    BOOTH,
    HOME;

    @JsonValue
    @Override
    public String toString() {
      return Words.of(this);
    }
  }

  /** A stretch of Poisson arrivals whose rate changes linearly. */
  public record Phase(double seconds, double fromPerS, double toPerS) {
    double expectedVoters() {
      return seconds * (fromPerS + toPerS) / 2;
    }
  }

  /** A range of milliseconds, from which each member draws evenly. */
  public record Spread(int from, int to) {}

  public int questions() {
    return yesShare.size();
  }

  /** The kinds repeat, if there are more questions. */
  QuestionKind kind(int question) {
    return questionKinds.get(question % questionKinds.size());
  }

  public BallotLayout layout() {
    return new BallotLayout(IntStream.range(0, questions()).mapToObj(q -> kind(q).rule()).toList());
  }

  /** The definition's sections, if the workload has any. */
  public Optional<Sections> definedSections() {
    return Optional.ofNullable(sections).map(all -> all.of(members, questions()));
  }

  public List<String> questionTexts() {
    return IntStream.rangeClosed(1, questions()).mapToObj(q -> "Question " + q).toList();
  }

  /** How many replicas may fail or lie. */
  public int tolerated() {
    return (replicas - 1) / 3;
  }

  /** The length of all phases together. */
  public double seconds() {
    return phases.stream().mapToDouble(Phase::seconds).sum();
  }

  /** When the last thing that is planned happens: an arrival, the close, or a fault's turn. */
  public double lastEventS() {
    double last = Math.max(seconds(), closesS());
    for (Fault fault : faults) {
      last = Math.max(last, fault.forS() == null ? fault.atS() : fault.endS());
    }
    return last;
  }

  /** When the close is planned, by order or by the clock; 0 if it follows the last voter. */
  public double closesS() {
    return deadline != null ? deadline.lastS() : closeAtS == null ? 0 : closeAtS;
  }

  /** Where the warmed part of a run begins: halfway through the arrivals that precede the close. */
  public double warmedS() {
    return (closesS() > 0 ? Math.min(closesS(), seconds()) : seconds()) / 2;
  }

  /** The most voters a second that any phase brings. */
  public double peakPerS() {
    return phases.stream().mapToDouble(p -> Math.max(p.fromPerS(), p.toPerS())).max().orElse(0);
  }

  /** Whether some fault needs the nodes' disks to be played. */
  public boolean playsDisks() {
    return faults.stream().anyMatch(fault -> fault.kind().isOfDisk());
  }

  boolean hasLies() {
    return faults.stream().anyMatch(fault -> fault.kind() == Fault.Kind.LIE);
  }

  public double expectedVoters() {
    return phases.stream().mapToDouble(Phase::expectedVoters).sum();
  }

  /** The part of the voters who run the real client, with every check. All do if a node lies. */
  public double realPart() {
    if (hasLies()) {
      return 1;
    }
    return realShare != null ? realShare : peakPerS() < LEAN_FROM_PER_S ? 1 : USUAL_REAL_SHARE;
  }

  public Workload withFaults(List<Fault> newFaults, @Nullable Double newCloseAtS) {
    return with("faults", newFaults).with("close_at_s", newCloseAtS);
  }

  /** This workload with another value in one field, which is named as in the file. */
  public Workload with(String field, @Nullable Object value) {
    ObjectNode fields = Json.MAPPER.valueToTree(this);
    return WorkloadFile.of(fields.putPOJO(field, value));
  }
}
