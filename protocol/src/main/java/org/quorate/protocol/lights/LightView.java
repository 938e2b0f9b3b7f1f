package org.quorate.protocol.lights;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What one member concludes from the lights. She goes by one light of each authority: that of the
 * server which she would use. It has no clock: each {@code now} and {@code since} is in ms by a
 * clock of hers that never jumps. These hold while fewer than t authorities lie:
 *
 * <ul>
 *   <li>A <em>proven</em> figure is the t-th greatest among the authorities, so an honest one has
 *       reported at least as much. Authorities that are gone count as faulty too: see {@link
 *       ChosenLights}.
 *   <li>A good light never draws her. Lights only make her pass over authorities in her own random
 *       order, and never over all of them.
 *   <li>No light delays or diverts her before its signature is checked.
 *   <li>Without live lights of t authorities, nothing delays or diverts her.
 * </ul>
 */
public final class LightView {
  /** A light is live while its time is within this many ms of the proven time. */
  public static final int LIFE = 8_000;

  private static final int LEAST_SLACK = 100;
  private static final int MOST_SLACK = 500;

  private static final long NONE = Long.MIN_VALUE;

  /** The digits of her place below one part in this many are a second draw. */
  private static final int FINE = 1 << 16;

  private final int threshold;
  private final double place;
  private final IntFunction<List<Integer>> servers;
  private LightFile file = LightFile.of(List.of(), "");
  private long readAt;

  /** Her lights out of all in the file. Null if they are too few. */
  private @Nullable ChosenLights claimed;

  /** The most that a proven time has been ahead of her clock. So a file that stands still ages. */
  private long offset = NONE;

  /**
   * Starts with no lights.
   *
   * @param place her draw, as in {@link LightParts}
   * @param servers the numbers of an authority's servers that she knows, in ascending order
   */
  public LightView(int threshold, double place, IntFunction<List<Integer>> servers) {
    this.threshold = threshold;
    this.place = place;
    this.servers = servers;
  }

  /** She has just read this file. One with too few authorities tells her nothing. */
  public void take(LightFile read, long now) {
    List<Light> firsts = oneOfEach(read.lights(), List::getFirst);
    if (firsts.size() >= threshold) {
      offset = Math.max(offset, ChosenLights.greatest(firsts, threshold, Light::time) - now);
      file = read;
      readAt = now;
      claimed = chosen(read.lights());
    }
  }

  /** The time in ms since 1970. It is early by the lights' delay, or by more in a replay. */
  public OptionalLong time(long now) {
    return offset == NONE ? OptionalLong.empty() : OptionalLong.of(now + offset);
  }

  public boolean isFresh(long now) {
    return live(claimed, now) != null;
  }

  public int provenWait(long now) {
    return believed(now, 0, lights -> lights.provenWait);
  }

  /** The wait that t lights show, however many authorities are gone. */
  public int agreedWait(long now) {
    return believed(now, 0, lights -> (int) lights.agreed(Light::waitMs));
  }

  /** The part of a wait that is spent in a line. */
  public int provenLine(long now) {
    return believed(now, 0, lights -> (int) lights.proven(Light::line));
  }

  /** How long receipts lately took, or {@code least} if that is more. */
  public int provenBoard(int least, long now) {
    return believed(now, least, lights -> (int) Math.max(least, lights.proven(Light::board)));
  }

  /** That server's line, or the proven wait if it has no live light. */
  public int line(int authority, int server, long now) {
    return ofServer(authority, server, now, Light::line);
  }

  /** The same, with the wait at home. */
  public int waitAt(int authority, int server, long now) {
    return ofServer(authority, server, now, Light::waitMs);
  }

  /** Whether her file has a live light of that server. It is unchecked. */
  public boolean isLit(int authority, int server, long now) {
    return isFresh(now)
        && live(file.lights(), now).stream()
            .anyMatch(light -> light.authority() == authority && light.server() == server);
  }

  /**
   * Whether t authorities name it silent. A missing light is no evidence: the site may hide it. In
   * a backlog every sealer is needed, so then none that has a light is out.
   */
  public boolean isOut(int authority, long now) {
    return believed(now, false, lights -> lights.isOut(authority));
  }

  /** Her order, less those that are out or whose wait is far longer than the proven one. */
  public List<Integer> usable(List<Integer> order, long now) {
    return believed(now, order, lights -> order.stream().filter(lights::isUsable).toList());
  }

  /**
   * Where she may open a session now, if she began to wait at {@code since}. That is the first
   * usable authority of her order, once it calls her. While there is none, she waits at home.
   *
   * <p>She passes over one that does not call her once t would call a member who has waited only
   * part as long. She draws that part, from a half to the whole, so that a slow server's members
   * leave it by degrees.
   */
  public OptionalInt called(List<Integer> order, long since, long now) {
    OptionalInt first = order.isEmpty() ? OptionalInt.empty() : OptionalInt.of(order.getFirst());
    long later = since + (long) ((now - since) * tolerance() / 2);
    return believed(now, first, lights -> called(lights, order, since + offset, later + offset));
  }

  /** The number of the server that she uses at that authority. */
  public int server(int authority, long now) {
    int own = own(servers.apply(authority));
    return believed(
        now,
        own,
        lights -> Optional.ofNullable(lights.of(authority)).map(Light::server).orElse(own));
  }

  /** Whether a browser may call the server that she uses there by its name for Cast. */
  public boolean hasCastName(int authority, long now) {
    return believed(
        now,
        false,
        lights -> Optional.ofNullable(lights.of(authority)).filter(Light::castName).isPresent());
  }

  /** Whether t authorities have time for a hello. It is unchecked, since it holds nobody up. */
  public boolean isQuiet(long now) {
    ChosenLights lights = live(claimed, now);
    return lights != null && lights.isAgreed(Light::quiet);
  }

  /** A hint, on which she fetches the proof. */
  public boolean isClosed(long now) {
    return believed(now, false, lights -> lights.isAgreed(Light::closed));
  }

  /** The deadline of t lights, in ms since 1970, or the one that she knows if that is later. */
  public long deadline(long known, long now) {
    return believed(now, known, lights -> Math.max(known, lights.agreed(Light::deadline)));
  }

  /** The answer by her live lights. Any but the harmless one must follow from signed ones alone. */
  private <T> T believed(long now, T harmless, Function<ChosenLights, T> question) {
    ChosenLights lights = live(claimed, now);
    T answer = lights == null ? harmless : question.apply(lights);
    if (answer.equals(harmless) || file.signed().size() == file.lights().size()) {
      return answer;
    }
    ChosenLights signed = live(chosen(file.signed()), now);
    return signed == null ? harmless : question.apply(signed);
  }

  private @Nullable ChosenLights live(@Nullable ChosenLights chosen, long now) {
    if (chosen == null) {
      return null;
    }
    List<Light> live = live(chosen.lights, now);
    return live.size() == chosen.lights.size() ? chosen : ifEnough(live);
  }

  private List<Light> live(List<Light> lights, long now) {
    List<Light> live = new ArrayList<>(lights);
    live.removeIf(light -> Math.abs(now + offset - light.time()) > LIFE);
    return live;
  }

  private @Nullable ChosenLights chosen(List<Light> all) {
    List<Light> known = live(all, readAt);
    known.removeIf(light -> !servers.apply(light.authority()).contains(light.server()));
    return ifEnough(oneOfEach(known, this::choose));
  }

  private @Nullable ChosenLights ifEnough(List<Light> lights) {
    return lights.size() < threshold ? null : new ChosenLights(lights, threshold, slack());
  }

  /**
   * Her own server, unless its wait is too long beside that of one sibling whom she draws. Were she
   * to compare it with the shortest, all who read that file would go there, however many servers
   * they left. This way none gets more than twice its share.
   */
  private Light choose(List<Light> siblings) {
    if (siblings.size() == 1) {
      return siblings.getFirst();
    }
    List<Integer> numbers = servers.apply(siblings.getFirst().authority());
    int count = siblings.size();
    double draw = place * numbers.size() % 1;
    int first = LightParts.index(draw, count);
    for (int i = 0; i < count; i++) {
      first = siblings.get(i).server() == own(numbers) ? i : first;
    }
    Light usual = siblings.get(first);
    Light other = siblings.get((first + 1 + LightParts.index(draw * count % 1, count - 1)) % count);
    return usual.waitMs() > (1 + tolerance()) * other.waitMs() + slack() ? other : usual;
  }

  /**
   * The extra wait that she puts up with. Members differ in it, so a cold or slow server loses them
   * by degrees as its line grows, and keeps the share that it can serve.
   */
  private int slack() {
    return LEAST_SLACK + (int) (tolerance() * (MOST_SLACK - LEAST_SLACK));
  }

  /** Her second draw, from 0 up to 1. */
  private double tolerance() {
    return place * FINE % 1;
  }

  private int own(List<Integer> numbers) {
    return numbers.get(LightParts.index(place, numbers.size()));
  }

  private int ofServer(int authority, int server, long now, Function<Light, Integer> figure) {
    for (Light light : isFresh(now) ? live(file.lights(), now) : List.<Light>of()) {
      if (light.authority() == authority
          && light.server() == server
          && (figure.apply(light) == 0 || file.signed().contains(light))) {
        return figure.apply(light);
      }
    }
    return provenWait(now);
  }

  /** An authority with no light calls her unless t lights do not. */
  private static OptionalInt called(
      ChosenLights lights, List<Integer> order, long since, long later) {
    for (int j : order) {
      if (lights.isUsable(j)) {
        Light own = lights.of(j);
        if (own == null ? !lights.isAgreed(light -> !light.calls(since)) : own.calls(since)) {
          return OptionalInt.of(j);
        }
        if (!lights.isAgreed(light -> light.calls(later))) {
          break;
        }
      }
    }
    return OptionalInt.empty();
  }

  /** The lights are in a file's order. */
  private static List<Light> oneOfEach(List<Light> lights, Function<List<Light>, Light> pick) {
    List<Light> picked = new ArrayList<>();
    for (int from = 0, to = 1; to <= lights.size(); to++) {
      if (to == lights.size() || lights.get(to).authority() != lights.get(from).authority()) {
        picked.add(pick.apply(lights.subList(from, to)));
        from = to;
      }
    }
    return picked;
  }
}
