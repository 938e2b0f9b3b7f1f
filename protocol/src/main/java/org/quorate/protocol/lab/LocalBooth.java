package org.quorate.protocol.lab;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.quorate.group.Entropy;
import org.quorate.protocol.AuthoritySecrets;
import org.quorate.protocol.Manifest;
import org.quorate.protocol.MaskOrder;
import org.quorate.protocol.MemberKey;
import org.quorate.protocol.OpenRequest;
import org.quorate.protocol.PublicFiles;
import org.quorate.protocol.Sealer;
import org.quorate.protocol.SealerSession;
import org.quorate.protocol.StandbyProofs;
import org.quorate.protocol.Step;
import org.quorate.protocol.Voter;
import org.quorate.protocol.VoterSession;

/** Runs the whole casting protocol in memory, with every check, to make valid ballots. */
public final class LocalBooth {
  /** Whose work a part of casting is. */
  enum Party {
    VOTER,
    MASK,
    SEALER
  }

  /** Runs each party's work, and may time it. */
  interface Meter {
    <T> T run(Party party, Supplier<T> work);
  }

  /** The authorities that are away, and where a member gets her entries in their tables. */
  public record Outage(Set<Integer> absent, IntFunction<StandbyProofs> proofs) {
    static final Outage NONE = new Outage(Set.of(), member -> new StandbyProofs(member, List.of()));
  }

  /** Sessions in flight at once: enough to fill the lanes, and few enough to stay in cache. */
  private static final int SESSIONS_AT_ONCE = 64;

  private static final Meter UNTIMED =
      new Meter() {
        @Override
        public <T> T run(Party party, Supplier<T> work) {
          return work.get();
        }
      };

  private final Voter voter;
  private final List<LocalAuthority> authorities;

  public LocalBooth(Manifest manifest, PublicFiles files, List<AuthoritySecrets> secrets) {
    voter = new Voter(manifest);
    authorities =
        IntStream.rangeClosed(1, secrets.size())
            .mapToObj(
                j -> new LocalAuthority(manifest, j, files, secrets.get(j - 1), Entropy.secure()))
            .toList();
  }

  /** Returns each member's ballot entry, with every slot fresh. */
  public List<byte[]> cast(List<MemberKey> keys, List<boolean[]> answers) {
    return cast(keys, answers, Outage.NONE);
  }

  /** Returns each member's ballot entry, made without the absent authorities. */
  public List<byte[]> cast(List<MemberKey> keys, List<boolean[]> answers, Outage outage) {
    List<byte[]> ballots = new ArrayList<>(keys.size());
    for (int from = 0; from < keys.size(); from += SESSIONS_AT_ONCE) {
      int to = Math.min(keys.size(), from + SESSIONS_AT_ONCE);
      ballots.addAll(cast(keys.subList(from, to), answers.subList(from, to), outage, UNTIMED));
    }
    return ballots;
  }

  /** Casts as one batch, through one sealer. */
  List<byte[]> cast(List<MemberKey> keys, List<boolean[]> answers, Outage outage, Meter meter) {
    List<Integer> present =
        IntStream.rangeClosed(1, authorities.size())
            .filter(j -> !outage.absent.contains(j))
            .boxed()
            .toList();
    int chosen = present.get(Entropy.secure().nextInt(present.size()));
    LocalAuthority sealer = authorities.get(chosen - 1);
    Voters voters = new Voters(keys.stream().map(key -> voter.begin(key, chosen)).toList(), meter);

    List<byte[]> opens =
        voters.step(voter::open, Collections.nCopies(keys.size(), OpenRequest.plain(1, chosen)));
    List<Sealer.Opened> opened = meter.run(Party.SEALER, () -> sealer.open(opens));
    List<SealerSession> sessions = opened.stream().map(Sealer.Opened::session).toList();
    var _ = voters.step(voter::takeOpen, opened.stream().map(o -> o.reply().encode()).toList());
    List<Map<Integer, byte[]>> maskRequests =
        voters.step(
            voter::requestMasks, Collections.nCopies(keys.size(), MaskOrder.plain(present)));
    var _ = voters.step(voter::takeMasks, masks(present, maskRequests, meter));
    if (!outage.absent.isEmpty()) {
      voters.sessions.forEach(session -> session.wantStandby(outage.absent));
      List<byte[]> proofs =
          keys.stream().map(k -> outage.proofs.apply(k.member()).encode()).toList();
      var _ = voters.step(voter::takeStandby, proofs);
    }
    List<byte[]> commits = voters.step(voter::commit, answers);
    List<byte[]> responses =
        voters.step(
            voter::respond, meter.run(Party.SEALER, () -> sealer.commit(sessions, commits)));
    return voters.step(
        voter::finish, meter.run(Party.SEALER, () -> sealer.respond(sessions, responses)));
  }

  private List<Map<Integer, byte[]>> masks(
      List<Integer> present, List<Map<Integer, byte[]>> requests, Meter meter) {
    List<Map<Integer, byte[]>> replies = new ArrayList<>();
    requests.forEach(_ -> replies.add(new HashMap<>()));
    for (int j : present) {
      List<byte[]> own = requests.stream().map(all -> Objects.requireNonNull(all.get(j))).toList();
      List<byte[]> masks = meter.run(Party.MASK, () -> authorities.get(j - 1).masks(own));
      for (int i = 0; i < masks.size(); i++) {
        replies.get(i).put(j, masks.get(i));
      }
    }
    return replies;
  }

  private record Voters(List<VoterSession> sessions, Meter meter) {
    <I, O> List<O> step(Function<List<Voter.In<I>>, List<Step<O>>> step, List<I> values) {
      List<Voter.In<I>> inputs = new ArrayList<>(values.size());
      values.forEach(value -> inputs.add(new Voter.In<>(sessions.get(inputs.size()), value)));
      return meter.run(Party.VOTER, () -> step.apply(inputs)).stream().map(Step::value).toList();
    }
  }
}
