package org.quorate.host;

import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Require;
import org.quorate.election.DisplayText;
import org.quorate.election.NewThreshold;
import org.quorate.election.standing.Organisation;
import org.quorate.election.standing.Organiser;
import org.quorate.election.standing.VoteRequest;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.definition.Term;
import org.quorate.tlog.Sha256;

/**
 * What an operator lets one organiser ask for. A request past these limits is refused unseen. One
 * within them waits for the operator, unless it fits her standing rule.
 *
 * @param mostMembers in one vote, with its spare codes
 * @param mostVotes that wait, are being set up, or have not been erased
 * @param mostDays from the request to its day of erasing
 * @param mostDiskMb what one vote's folder may take. Past it, that vote's nodes stop
 */
public record Permission(
    Organiser organiser,
    int mostMembers,
    int mostVotes,
    int mostDays,
    int mostDiskMb,
    Optional<Rule> rule) {
  public static final int MOST_MEMBERS = 100_000;
  public static final int MOST_VOTES = 50;
  public static final int MOST_DAYS = 180;
  public static final int MOST_DISK_MB = 10_000;

  private static final int VERSION = 1;
  private static final int MAX_PARTNERS = 1024;

  /**
   * Agrees in advance to votes among these organisations.
   *
   * @param leastThreshold fewer authorities than this must not be able to read ballots
   */
  public record Rule(List<Organisation> partners, int leastThreshold) {
    public Rule {
      partners = partners.stream().distinct().toList();
      Require.that(partners.size() <= MAX_PARTNERS, "a rule has too many partners.");
      Require.that(leastThreshold >= 1, "the least threshold must be 1 or more.");
    }

    /** Its threshold is a majority of all that could be authorities. */
    public static Rule among(Organisation self, List<Organisation> partners) {
      return new Rule(partners, count(self, partners, Organisation::isAuthority) / 2 + 1);
    }

    /**
     * Refuses a rule that would agree to nothing, since its organisations are too few.
     *
     * @param setting how she gives a least threshold, up to its number
     */
    public Rule requireAttainable(Organisation self, String setting) {
      int authorities = count(self, partners, Organisation::isAuthority);
      int replicas = count(self, partners, Organisation::isReplica);
      int highest = authorities;
      while (highest > 0 && NewThreshold.replicasNeeded(highest) > replicas) {
        highest--;
      }
      Require.that(
          leastThreshold <= highest,
          "no vote could meet this rule. A threshold of %d needs as many authorities and %d replicas, and you and your partners offer %d and %d. List more partners%s."
              .formatted(
                  leastThreshold,
                  NewThreshold.replicasNeeded(leastThreshold),
                  authorities,
                  replicas,
                  highest < 2
                      ? ""
                      : ", or give %s %d if you accept that any %d authorities together could read ballots"
                          .formatted(setting, highest, highest)));
      return this;
    }

    private static int count(
        Organisation self, List<Organisation> partners, Predicate<Organisation> hasRole) {
      return (int)
          Stream.concat(Stream.of(self), partners.stream()).distinct().filter(hasRole).count();
    }
  }

  public Permission {
    Require.that(
        mostMembers > 0 && mostVotes > 0 && mostDays > 0 && mostDiskMb > 0,
        "each limit must be 1 or more.");
  }

  public String describe() {
    return "%s may ask for %d votes at once, each of up to %s members, %d days and %s MB. %s"
        .formatted(
            organiser.name(),
            mostVotes,
            DisplayText.count(mostMembers),
            mostDays,
            DisplayText.count(mostDiskMb),
            rule.map(
                    it ->
                        "You agree in advance if the threshold is %d or more, and the others are among %s."
                            .formatted(
                                it.leastThreshold(),
                                DisplayText.quoted(
                                    it.partners().stream().map(Organisation::name).toList())))
                .orElse("Each waits for you."));
  }

  /** {@code others} is how many of this organiser's votes count already. */
  void requireWithin(VoteRequest request, long others, Instant now) {
    Definition sketch = request.sketch();
    Require.that(
        request.organiser().equals(organiser), "this organiser is known here by another name.");
    Require.that(sketch.closes().isAfter(now), "the closing time has passed.");
    Require.that(
        sketch.members() + sketch.spares() <= mostMembers,
        "it hosts votes of up to " + mostMembers + " members and spare codes for this organiser.");
    Require.that(
        !request.erases().isAfter(now.plus(Duration.ofDays(mostDays))),
        "it keeps a vote's secrets for up to " + mostDays + " days from the request.");
    Require.that(
        others < mostVotes, "it hosts up to " + mostVotes + " votes at once for this organiser.");
  }

  /** Erased votes take no place, so their records get as much disk again as all her places. */
  void requireRoomBeside(long erasedBytes) {
    Require.that(
        erasedBytes / 1_000_000 < (long) mostVotes * mostDiskMb,
        "the records of this organiser's erased votes fill her disk here. Its operator can delete some.");
  }

  /** Why the request needs the operator's own word. Empty if her rule agrees to it. */
  Optional<String> objection(VoteRequest request, Organisation self) {
    if (rule.isEmpty()) {
      return Optional.of("it has no standing rule for this organiser");
    }
    for (Organisation one : request.organisations()) {
      if (!one.equals(self) && !rule.get().partners().contains(one)) {
        return Optional.of("its rule does not list this line of " + one.name());
      }
    }
    int threshold = request.sketch().threshold();
    if (threshold < rule.get().leastThreshold()) {
      return Optional.of("its rule needs a threshold of " + rule.get().leastThreshold());
    }
    if (showsSmallGroups(request.sketch())) {
      return Optional.of("a rule needs the usual minimum_turnout and minimum_group, or more");
    }
    int needed = NewThreshold.replicasNeeded(threshold);
    return request.replicas().size() < needed
        ? Optional.of("a rule needs " + needed + " replicas for this threshold")
        : Optional.empty();
  }

  /** The totals of a few ballots show how those members voted. */
  private static boolean showsSmallGroups(Definition sketch) {
    return (sketch.officerKey() != null
            && sketch.minimumTurnout() < Definition.defaultMinimumTurnout(sketch.members()))
        || sketch
            .terms()
            .get(Term.SECTIONS)
            .filter(it -> it.minimum() < Sections.DEFAULT_MINIMUM)
            .isPresent()
        || sketch.paperVoting().filter(it -> it.minimum() < Sections.DEFAULT_MINIMUM).isPresent();
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter().u8(VERSION).text(organiser.line());
    out.u32(mostMembers).u32(mostVotes).u32(mostDays).u32(mostDiskMb).flag(rule.isPresent());
    rule.ifPresent(
        it ->
            out.countedList(it.partners(), (one, to) -> to.text(one.line()))
                .u32(it.leastThreshold()));
    byte[] body = out.bytes();
    return new ByteWriter().raw(Sha256.of(body)).raw(body).bytes();
  }

  static Permission decode(byte[] bytes) {
    Permission read =
        ByteReader.whole(
            "organiser's permission",
            bytes,
            in -> {
              var _ = in.bytes32();
              in.version(VERSION);
              return new Permission(
                  Organiser.parse(in.text()),
                  in.u32(),
                  in.u32(),
                  in.u32(),
                  in.u32(),
                  in.flag() ? Optional.of(readRule(in)) : Optional.empty());
            });
    Require.that(
        Arrays.equals(read.encode(), bytes),
        "an organiser's permission is damaged. Give it again with `quorate host allow`.");
    return read;
  }

  private static Rule readRule(ByteReader in) {
    return new Rule(in.countedList(MAX_PARTNERS, one -> Organisation.parse(one.text())), in.u32());
  }
}
