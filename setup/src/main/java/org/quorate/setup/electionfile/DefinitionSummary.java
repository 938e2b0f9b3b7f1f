package org.quorate.setup.electionfile;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.quorate.election.Card;
import org.quorate.election.DisplayText;
import org.quorate.election.NewThreshold;
import org.quorate.election.SafeText;
import org.quorate.election.Zones;
import org.quorate.election.standing.VoteRequest;
import org.quorate.memberlist.SectionNames;
import org.quorate.protocol.definition.AnswerText;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.ListColumns;
import org.quorate.protocol.definition.Majority;
import org.quorate.protocol.definition.QuestionRule;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.definition.Term;
import org.quorate.protocol.definition.Wording;

/** A definition in words, for everyone to read before anyone signs. */
public final class DefinitionSummary {
  private final List<String> lines = new ArrayList<>();
  private final StandIns standIns;

  private DefinitionSummary(StandIns standIns) {
    this.standIns = standIns;
  }

  public static String of(Definition definition, Instant now) {
    return of(definition, definition.closes(), now);
  }

  /** {@code deadline} is the one in force, which the authorities may have moved. */
  public static String of(Definition definition, Instant deadline, Instant now) {
    return of(definition, deadline, now, new StandIns());
  }

  /** A vote that hosts are asked for, whose nodes have no keys yet. */
  public static String of(VoteRequest request, Instant now) {
    Definition preview = request.preview();
    StandIns standIns = new StandIns();
    preview.authorities().forEach(authority -> standIns.add(Card.of(authority)));
    preview.replicas().forEach(replica -> standIns.add(Card.of(replica)));
    return of(preview, preview.closes(), now, standIns);
  }

  /** Where sections and weights come from. That there are no weights is said too. */
  public static List<String> of(ListColumns columns) {
    String weights =
        columns.weight().isEmpty()
            ? "Every ballot counts once: votes are not weighted."
            : "The member list gives weights under " + DisplayText.quoted(columns.weight()) + ".";
    return columns.section().isEmpty()
        ? List.of(weights)
        : List.of(
            "The member list names sections under " + DisplayText.quoted(columns.section()) + ".",
            weights);
  }

  /** An election file, which need not name the parties' cards yet. */
  public static String of(Path file, Instant now) throws IOException {
    StandIns standIns = new StandIns();
    Definition definition =
        ElectionFile.read(file, ElectionFile.text(file), standIns, new byte[32]);
    return of(definition, definition.closes(), now, standIns);
  }

  private static String of(
      Definition definition, Instant deadline, Instant now, StandIns standIns) {
    DefinitionSummary summary = new DefinitionSummary(standIns);
    summary.terms(definition, deadline);
    summary.questions(definition);
    definition.terms().get(Term.SECTIONS).ifPresent(summary::sections);
    summary.lines.addAll(of(definition.terms().get(Term.LIST_COLUMNS).orElse(ListColumns.NONE)));
    summary.parties(definition);
    summary.warnings(definition, deadline, now);
    return summary.lines.stream().map(SafeText::spelled).collect(joining("\n"));
  }

  /** For an authority whose keys have signed these other definitions. */
  public static Optional<String> reuseWarning(Map<String, String> others) {
    if (others.isEmpty()) {
      return Optional.empty();
    }
    StringBuilder text = new StringBuilder("WARNING: these keys have also signed:\n");
    others.forEach((name, what) -> text.append("  %.16s  %s\n".formatted(name, what)));
    return Optional.of(
        text
            + "They cannot be erased until all these elections are over, and until then they read"
            + " this authority's share of every ballot in each. New keys for each election are"
            + " safer: `quorate keys new authority`.");
  }

  /** What the parties compare, to know that they all hold one definition. */
  public static String fingerprint(Definition definition) {
    return HexFormat.of().formatHex(definition.hash());
  }

  private void terms(Definition d, Instant deadline) {
    byte[] officer = d.officerKey();
    lines.add("Title     " + d.title());
    lines.add("Opens     " + Zones.startText(d.opens(), d.zone()));
    lines.add("Closes    " + DisplayText.time(deadline, d.zone()));
    if (!deadline.equals(d.closes())) {
      lines.add(
          "          The authorities have moved it from " + DisplayText.time(d.closes(), d.zone()));
    }
    lines.add("Grace     " + d.grace().toSeconds() + " s more for members who have started");
    lines.add("Members   " + DisplayText.count(d.members()));
    lines.add(
        officer == null
            ? "Officer   none: only the clock closes this election"
            : "Officer   may close it early, once %s have voted; keys %s"
                .formatted(DisplayText.count(d.minimumTurnout()), keys(Card.officer(officer))));
    if (officer != null && d.minimumTurnout() < Definition.defaultMinimumTurnout(d.members())) {
      lines.add(
          "          That is fewer than usual. A result of very few ballots shows their answers.");
    }
    if (d.registrars() > 0) {
      lines.add(
          d.registrars() == 1
              ? "Registrar one, who makes every code and so could vote for an absent member"
              : "Registrar two, who each make half of every code");
      lines.add(
          "Spares    "
              + DisplayText.count(d.spares())
              + " codes, to replace lost ones or add members");
    }
    d.paperVoting()
        .ifPresent(
            paper -> {
              lines.add(
                  "Paper     members may vote by post. Nobody can verify those counts; the paper officer signs them, with keys "
                      + keys(Card.officer(paper.key().encode())));
              lines.add(
                  "          Fewer than %s paper ballots of a weight count, and their figures are not published."
                      .formatted(DisplayText.count(paper.minimum())));
              if (paper.version() > 1) {
                lines.add(
                    "          Any %d authorities can appoint a deputy for her."
                        .formatted(d.threshold()));
              }
            });
    d.deviceChecker()
        .ifPresent(
            address -> {
              lines.add("Devices   members may check theirs with a second one, at " + address);
              lines.add(
                  "          So can a coercer who is in touch with a member while she votes.");
            });
    if (d.ballotsForQuorum() > 0) {
      lines.add(
          "Quorum    "
              + DisplayText.count(d.ballotsForQuorum())
              + " ballots, abstentions included");
    }
  }

  /** Every translation is shown, since a signer answers for each. */
  private void questions(Definition d) {
    List<QuestionRule> rules = d.rules();
    for (Wording wording : d.wordings()) {
      lines.add("");
      String language = wording.language();
      lines.add(
          language.isEmpty() ? "Questions" : "Questions in " + language + ": " + wording.title());
      for (int q = 0; q < rules.size(); q++) {
        QuestionRule rule = rules.get(q);
        lines.add("%4d. %s".formatted(q + 1, wording.questions().get(q)));
        if (!rule.equals(QuestionRule.PLAIN)) {
          String answers = rule.hasOptions() ? "" : AnswerText.allowed(rule) + "; ";
          lines.add(
              "      "
                  + answers
                  + rule.summary()
                  + (d.isInRandomOrder(q) ? "; shown in random order" : ""));
        }
        List<String> options = wording.options().get(q);
        for (int o = 0; o < options.size(); o++) {
          lines.add("%8d) %s".formatted(o + 1, options.get(o)));
        }
      }
    }
    if (rules.contains(QuestionRule.PLAIN)) {
      lines.add("Where nothing else is said, the answer is yes or no, and more than half carries.");
    }
    if (rules.stream()
        .anyMatch(r -> r.hasOptions() && r.majority().equals(Majority.MORE_THAN_HALF))) {
      lines.add(
          "A place stays empty if too few options get more than half. To fill it, write majority = \"plurality\".");
    }
  }

  /** Nobody may sign for a weight or a section without seeing it. */
  private void sections(Sections all) {
    List<String> papers = new ArrayList<>();
    int first = 1;
    for (int size : all.papers()) {
      papers.add(size == 1 ? "" + first : first + "-" + (first + size - 1));
      first += size;
    }
    lines.add("");
    lines.add(
        "Sections: one with fewer than %s ballots of a weight is counted together with another"
            .formatted(DisplayText.count(all.minimum())));
    int shown = -1;
    for (Sections.Band band : all.bands()) {
      if (band.section() != shown) {
        shown = band.section();
        Sections.Section section = all.sections().get(shown);
        String questions = section.papers().stream().map(papers::get).collect(joining(", "));
        lines.add("%4d. %s, on questions %s".formatted(shown + 1, section.name(), questions));
      }
      lines.add(
          "      weight %s: %s members, %s spare codes%s"
              .formatted(
                  DisplayText.count(band.weight()),
                  DisplayText.count(band.members()),
                  DisplayText.count(band.spares()),
                  band.isPublic() ? "; the result may show how they voted" : ""));
    }
    if (all.quorumByWeight() > 0) {
      lines.add("The quorum is a weight of " + DisplayText.count(all.quorumByWeight()) + ".");
    }
  }

  private void parties(Definition d) {
    int n = d.authorities().size();
    lines.add("");
    lines.add(
        "Authorities: casting needs %d of %d, and any %d can count or, in collusion, read ballots"
            .formatted(n - d.parameters().maxAbsent(), n, d.threshold()));
    for (int j = 1; j <= n; j++) {
      Definition.Authority a = d.authority(j);
      party(j, a.name(), Card.of(a), Stream.concat(a.servers().stream(), Stream.of(a.counter())));
      int own = d.ownReplica(j);
      if (own > 0) {
        lines.add(
            "      one organisation with replica %d (%s), whose word it takes that a ballot is valid"
                .formatted(own, SafeText.spelled(d.replica(own).name())));
      }
    }
    lines.add("");
    lines.add(
        "Replicas: a receipt needs %d of %d, and %d may fail or lie"
            .formatted(d.quorum(), d.replicas().size(), d.faults()));
    for (int r = 1; r <= d.replicas().size(); r++) {
      Definition.Replica replica = d.replica(r);
      Stream<String> workers =
          replica.workers().stream().flatMap(w -> Stream.of(w.address(), w.peerAddress()));
      party(
          r,
          replica.name(),
          Card.of(replica),
          Stream.concat(workers, Stream.of(replica.sequencer())));
    }
  }

  private void party(int number, String name, Card card, Stream<String> addresses) {
    lines.add("%4d. %s, at %s".formatted(number, name, addresses.distinct().collect(joining(" "))));
    lines.add("      keys " + keys(card));
  }

  private String keys(Card card) {
    return standIns.made(card) ? "to come" : card.fingerprint();
  }

  /** Names each question that would have too few ballots at a turnout of a fifth. */
  private void warnOfFewMembers(Definition d) {
    Sections all = d.sections();
    Map<Integer, Long> members = new HashMap<>();
    all.bands().forEach(band -> members.put(members.size(), (long) band.members()));
    long enough = 5L * d.fewestHidden();
    for (int q = 0; q < d.questions().size(); q++) {
      String few =
          all.byWeight(q, members).entrySet().stream()
              .filter(alike -> alike.getValue() < enough)
              .map(
                  alike ->
                      DisplayText.count(alike.getValue())
                          + (alike.getValue() == 1 ? " member" : " members")
                          + (all.isWeighted() ? " of weight " + alike.getKey() : ""))
              .collect(joining(", "));
      if (!few.isEmpty()) {
        lines.add(
            "Warning: question %d is put to only %s. If few of them vote, the result can show how they voted."
                .formatted(q + 1, few));
      }
    }
  }

  private void warnings(Definition d, Instant deadline, Instant now) {
    SectionNames.twins(d.sections()).ifPresent(twins -> lines.add("Warning: " + twins));
    lines.add("");
    warnOfFewMembers(d);
    int needed = NewThreshold.replicasNeeded(d.threshold());
    if (d.replicas().size() < needed) {
      lines.add(
          "Warning: with fewer than %d replicas, ballot secrecy also rests on the board not forking."
              .formatted(needed));
    }
    LocalDateTime closes = Zones.at(deadline, d.zone()).toLocalDateTime();
    if (closes.toLocalTime().equals(LocalTime.MIDNIGHT)) {
      lines.add(
          "Warning: voting ends at midnight, so the last day to vote is %s."
              .formatted(
                  DateTimeFormatter.ofPattern("EEEE d MMMM", Locale.ENGLISH)
                      .format(closes.minusDays(1))));
    }
    if (deadline.isBefore(now)) {
      lines.add("Warning: the closing time has passed.");
    } else if (d.opens().isBefore(now)) {
      lines.add("Warning: the opening time has passed.");
    }
  }
}
