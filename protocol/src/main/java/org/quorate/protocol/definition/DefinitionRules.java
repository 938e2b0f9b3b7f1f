package org.quorate.protocol.definition;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Malformed;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Sizes;

/** What a definition must satisfy beyond its {@link Parameters}. */
public final class DefinitionRules {
  /** Room for a motion of a few paragraphs. */
  private static final int MAX_TEXT_BYTES = 4096;

  /** Names appear in tables and status lines. */
  private static final int MAX_NAME_BYTES = 200;

  /** Every receipt carries a signature from a quorum of them. */
  private static final int MAX_REPLICAS = 64;

  /** Servers of one authority, or workers of one replica: the count is one byte. */
  public static final int MAX_PROCESSES = 255;

  /** The grace only lets members who have started finish. */
  private static final Duration MAX_GRACE = Duration.ofDays(1);

  /** A node that a standing service hosts has a label after the port, in version 1 of that form. */
  private static final Pattern ADDRESS =
      Pattern.compile(
          "(?:[A-Za-z0-9._-]{1,253}|\\[[0-9A-Fa-f:.]{2,45}\\]):([0-9]{1,5})(?:/v1/[0-9a-f]{32}[apr])?");

  /** Safe in a mail, a link and a page, and with no name before the host to hide behind. */
  private static final Pattern CHECKER =
      Pattern.compile("https?://[A-Za-z0-9.-]{1,253}(?::[0-9]{1,5})?/[A-Za-z0-9._~/-]{0,200}");

  private DefinitionRules() {}

  static void checkTexts(String title, List<String> questions) {
    text(title, MAX_TEXT_BYTES, "the title");
    for (int q = 0; q < questions.size(); q++) {
      text(questions.get(q), MAX_TEXT_BYTES, "question " + (q + 1));
    }
  }

  static void checkName(String name, String what) {
    text(name, MAX_NAME_BYTES, what);
  }

  static void checkOptions(List<String> options) {
    options.forEach(option -> text(option, MAX_TEXT_BYTES, "an option"));
    if (Set.copyOf(options).size() != options.size()) {
      throw new Malformed("two options of one question are the same");
    }
  }

  static void checkTimes(Instant opens, Instant closes, Duration grace) {
    if (opens.isBefore(Instant.EPOCH) || closes.isAfter(FieldCodec.LATEST)) {
      throw new Malformed("the election's times must lie in the years 1970 to 9999");
    }
    if (!opens.isBefore(closes)) {
      throw new Malformed("the election must open before it closes");
    }
    if (grace.isNegative() || grace.compareTo(MAX_GRACE) > 0) {
      throw new Malformed("the grace period must be from zero to one day");
    }
  }

  static void checkTerms(int version, Terms terms, int members) {
    Parameters.within(version, 1, Definition.LATEST_VERSION, "the definition's version");
    if (version == 1) {
      if (!terms.isEmpty()) {
        throw new Malformed("a version 1 definition has no terms");
      }
      return;
    }
    for (Term<?> later :
        List.of(Term.SECTIONS, Term.PAPER_VOTING, Term.DEVICE_CHECK, Term.RANDOM_ORDER)) {
      if (version == 2 && terms.get(later).isPresent()) {
        throw new Malformed("a version 2 definition has no " + later);
      }
    }
    if (version == 2
        && terms.get(Term.QUESTION_RULES).orElse(List.of()).stream()
            .anyMatch(QuestionRule::unopposed)) {
      throw new Malformed("a version 2 definition has no unopposed candidate");
    }
    if (!terms.get(Term.DEVICE_CHECK).stream().allMatch(DefinitionRules::isCheckerAddress)) {
      throw new Malformed("the device checker's address is not a plain web address");
    }
    if (terms.get(Term.LIST_COLUMNS).isPresent() && terms.get(Term.SECTIONS).isEmpty()) {
      throw new Malformed("the member list's columns go only with sections");
    }
    if (terms.get(Term.QUORUM).isPresent()
        && terms.get(Term.SECTIONS).filter(s -> s.quorumByWeight() > 0).isPresent()) {
      throw new Malformed("the quorum is in ballots or in weight, and not in both");
    }
    int turnout =
        terms
            .get(Term.MINIMUM_TURNOUT)
            .orElseThrow(() -> new Malformed("the minimum turnout is missing"));
    Parameters.within(turnout, 0, members, "the minimum turnout");
    terms
        .get(Term.QUORUM)
        .ifPresent(ballots -> Parameters.within(ballots, 1, members, "the quorum"));
    int registrars =
        terms
            .get(Term.REGISTRARS)
            .map(count -> Parameters.within(count, 1, 2, "the number of registrars"))
            .orElse(0);
    int most = registrars == 0 ? 0 : Integer.MAX_VALUE - members - registrars;
    Parameters.within(terms.get(Term.SPARES).orElse(0), 0, most, "the number of spare codes");
  }

  public static boolean isCheckerAddress(String address) {
    return CHECKER.matcher(address).matches();
  }

  static void checkRandomOrder(List<Integer> questions, List<QuestionRule> rules) {
    Parameters.within(questions.size(), 1, rules.size(), "the number of questions in random order");
    int least = 0;
    for (int q : questions) {
      least =
          Parameters.within(q, least, rules.size() - 1, "the next question in random order") + 1;
      if (!rules.get(q).hasOptions()) {
        throw new Malformed("question " + (q + 1) + " has no options to put in order");
      }
    }
  }

  /** Whoever counts the paper must not also choose when voting ends. */
  static void checkPaperKey(PaperVoting paper, byte @Nullable [] officerKey) {
    if (Arrays.equals(paper.key().encode(), officerKey)) {
      throw new Malformed(
          "the paper officer has the key of the officer who can close early: each must make her own");
    }
  }

  /** One replica's lies must not reach two authorities. */
  static void checkOwnReplicas(List<Integer> own, int authorities, int replicas) {
    Parameters.within(own.size(), authorities, authorities, "the number of own replicas");
    Set<Integer> taken = new HashSet<>();
    for (int replica : own) {
      if (Parameters.within(replica, 0, replicas, "an authority's own replica") > 0
          && !taken.add(replica)) {
        throw new Malformed("replica " + replica + " is given to two authorities");
      }
    }
  }

  /** No key may appear twice, or one party would count as two. */
  static void checkParties(
      List<Definition.Authority> authorities,
      List<Definition.Replica> replicas,
      byte @Nullable [] officerKey) {
    Parameters.within(replicas.size(), 1, MAX_REPLICAS, "the number of replicas");
    Set<String> keys = new HashSet<>();
    for (Definition.Authority authority : authorities) {
      text(authority.name(), MAX_NAME_BYTES, "an authority's name");
      String who = "authority " + authority.name();
      AuthorityKeys own = authority.keys();
      distinct(keys, who, own.signing(), own.standby(), own.session());
      Sizes.require(authority.pin(), Sizes.HASH, "the TLS pin of " + who);
      Parameters.within(authority.servers().size(), 1, MAX_PROCESSES, "the servers of " + who);
      authority.servers().forEach(server -> address(server, who));
      address(authority.counter(), who);
    }
    Set<String> pins = new HashSet<>();
    for (Definition.Replica replica : replicas) {
      text(replica.name(), MAX_NAME_BYTES, "a replica's name");
      String who = "replica " + replica.name();
      AuthorityKeys.requireKey(replica.signingKey(), "the signing key of " + who);
      distinct(keys, who, replica.signingKey(), replica.logKey(), replica.cosignerKey());
      distinct(pins, who, replica.pin());
      Parameters.within(replica.workers().size(), 1, MAX_PROCESSES, "the workers of " + who);
      for (Definition.Worker worker : replica.workers()) {
        address(worker.address(), who);
        address(worker.peerAddress(), who);
      }
      address(replica.sequencer(), who);
    }
    if (officerKey != null) {
      AuthorityKeys.requireKey(officerKey, "the officer's key");
    }
  }

  private static void distinct(Set<String> seen, String who, byte[]... keys) {
    for (byte[] key : keys) {
      Sizes.require(key, Sizes.POINT, "a key of " + who);
      if (!seen.add(HexFormat.of().formatHex(key))) {
        throw new Malformed(
            "a key of " + who + " appears twice: each party must make keys of its own");
      }
    }
  }

  public static void address(String address, String who) {
    Matcher parts = ADDRESS.matcher(address);
    if (!parts.matches()) {
      throw new Malformed("an address of " + who + " is not host:port");
    }
    Parameters.within(Integer.parseInt(parts.group(1)), 1, 65_535, "a port of " + who);
  }

  private static void text(String text, int maxBytes, String name) {
    if (text.isEmpty() || text.getBytes(StandardCharsets.UTF_8).length > maxBytes) {
      throw new Malformed(name + " must be 1 to " + maxBytes + " bytes of text");
    }
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
      throw new Malformed(name + " is not valid Unicode");
    }
  }
}
