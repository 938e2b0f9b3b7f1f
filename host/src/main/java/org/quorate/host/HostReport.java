package org.quorate.host;

import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.quorate.net.Handler;
import org.quorate.net.Health;
import org.quorate.net.Metrics;
import org.quorate.net.NodeFault;
import org.quorate.net.PublicCertificate;
import org.quorate.net.Routes;

/** A host's {@code /health} and metrics. Only the operator's port names a vote. */
final class HostReport {
  private final Premises premises;
  private final Map<String, HostedVote> votes;
  private final Set<String> damaged;

  /** The votes by their ids, and the ids of those whose folders did not open. Both are live. */
  HostReport(Premises premises, Map<String, HostedVote> votes, Set<String> damaged) {
    this.premises = premises;
    this.votes = votes;
    this.damaged = damaged;
  }

  /** One vote's trouble is only a warning, since the host still serves the others. */
  Health health() {
    long troubled = damaged.size() + votes.values().stream().filter(HostedVote::hasTrouble).count();
    PublicCertificate certificate = premises.settings().certificate();
    Health outside =
        certificate == null
            ? Health.READY
            : certificate.health(premises.folder().self().address(), premises.now());
    return troubled == 0
        ? outside
        : outside.and(
            Health.of(
                NodeFault.Kind.VOTE_IN_TROUBLE,
                troubled + " of its votes have trouble. Run `quorate host status`"));
  }

  /** What the operator's port serves. */
  Handler forOperator() {
    Metrics metrics = new Metrics();
    MultiGauge states = gauge(metrics, "quorate.vote.state", "1 for each vote's state");
    MultiGauge awake = gauge(metrics, "quorate.vote.awake", "Whether a vote's nodes are to run");
    MultiGauge trouble = gauge(metrics, "quorate.vote.trouble", "Whether a vote has trouble");
    MultiGauge inLine = gauge(metrics, "quorate.vote.in.line", "Whether a vote waits to wake");
    Routes routes = new Routes().observed(metrics, "", this::health);
    return request -> {
      synchronized (this) {
        states.register(rows(id -> Tags.of("state", stateOf(id)), _ -> true, true), true);
        awake.register(rows(_ -> Tags.empty(), HostedVote::isAwake, false), true);
        inLine.register(rows(_ -> Tags.empty(), HostedVote::isInLine, false), true);
        trouble.register(rows(_ -> Tags.empty(), HostedVote::hasTrouble, true), true);
        return routes.handle(request);
      }
    };
  }

  private static MultiGauge gauge(Metrics metrics, String name, String help) {
    return MultiGauge.builder(name).description(help).register(metrics.registry());
  }

  private String stateOf(String id) {
    HostedVote vote = votes.get(id);
    return vote == null ? "damaged" : vote.state().label();
  }

  private List<MultiGauge.Row<?>> rows(
      Function<String, Tags> tags, Predicate<HostedVote> holds, boolean ifDamaged) {
    List<MultiGauge.Row<?>> rows = new ArrayList<>();
    for (String id : Stream.concat(votes.keySet().stream(), damaged.stream()).distinct().toList()) {
      HostedVote vote = votes.get(id);
      rows.add(
          MultiGauge.Row.of(
              tags.apply(id).and("vote", id.substring(0, VoteFolder.SHOWN_DIGITS)),
              (vote == null ? ifDamaged : holds.test(vote)) ? 1 : 0));
    }
    return rows;
  }
}
