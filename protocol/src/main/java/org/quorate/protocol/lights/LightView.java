package org.quorate.protocol.lights;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What one member concludes from the lights. She goes by one light of each authority: that of the
 * server which she would use. It has no clock: each {@code now} and {@code since} is in ms by a
 * clock of hers that never jumps. These hold while fewer than t authorities lie:
 *
 * <ul>
 *   <li>A <em>proven</em> figure is the t-th greatest among the authorities, so an honest one has
 *       reported at least as much.
 *   <li>A good light never draws her. Lights only make her pass over authorities in her own random
 *       order, and never over all of them.
 *   <li>No light delays or diverts her before its signature is checked.
 *   <li>Without live lights of t authorities, nothing delays or diverts her.
 * </ul>
 */
public final class LightView {
  /** A light is live while its time is within this many ms of the proven time. */
  public static final int LIFE = 8_000;

  /** A wait is far longer than another when it is over twice that, and this much more. */
  private static final int SLACK = 1_000;

  private static final long NONE = Long.MIN_VALUE;

  private final int threshold;
  private final double place;
  private final IntFunction<List<Integer>> servers;
  private LightFile file = LightFile.of(List.of(), "");
  private long readAt;

  /** Her light of each authority, out of all in the file, and out of those that are signed. */
  private List<Light> claimed = List.of();

  private @Nullable List<Light> signed;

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
    long time = proven(oneOfEach(read.lights(), List::getFirst), Light::time);
    if (time != NONE) {
      offset = Math.max(offset, time - now);
      file = read;
      readAt = now;
      claimed = hers(read.lights());
      signed = null;
    }
  }

  /** The time in ms since 1970. It is early by the lights' delay, or by more in a replay. */
  public OptionalLong time(long now) {
    return offset == NONE ? OptionalLong.empty() : OptionalLong.of(now + offset);
  }

  public boolean isFresh(long now) {
    return live(claimed, now).size() >= threshold;
  }

  public int provenWait(long now) {
    return believed(now, 0, this::provenWait);
  }

  /** How long receipts lately took, or {@code least} if that is more. */
  public int provenBoard(int least, long now) {
    return believed(now, least, lights -> (int) Math.max(least, proven(lights, Light::board)));
  }

  /** That server's line, or the proven wait if it has no live light. */
  public int line(int authority, int server, long now) {
    return ofServer(authority, server, now, Light::line);
  }

  /** The same, with the wait at home. */
  public int waitAt(int authority, int server, long now) {
    return ofServer(authority, server, now, Light::waitMs);
  }

  /** Whether t authorities name it silent. A missing light is no evidence: the site may hide it. */
  public boolean isOut(int authority, long now) {
    return believed(now, false, lights -> isOut(lights, authority));
  }

  /** Her order, less those that are out or whose wait is far longer than the proven one. */
  public List<Integer> usable(List<Integer> order, long now) {
    return believed(now, order, lights -> usable(lights, order));
  }

  /**
   * Where she may open a session now, if she began to wait at {@code since}. That is the first
   * usable authority of her order once it calls her. When t authorities call her before it does, it
   * is the first of those. While there is none, she waits at home.
   */
  public OptionalInt called(List<Integer> order, long since, long now) {
    OptionalInt first = order.isEmpty() ? OptionalInt.empty() : OptionalInt.of(order.getFirst());
    return believed(now, first, lights -> called(lights, order, since + offset));
  }

  /** The number of the server that she uses at that authority. */
  public int server(int authority, long now) {
    int own = own(servers.apply(authority));
    return believed(now, own, lights -> of(lights, authority).map(Light::server).orElse(own));
  }

  /** Whether t authorities have time for a hello. It is unchecked, since it holds nobody up. */
  public boolean isQuiet(long now) {
    return isAgreed(live(claimed, now), Light::quiet);
  }

  /** A hint, on which she fetches the proof. */
  public boolean isClosed(long now) {
    return believed(now, false, lights -> isAgreed(lights, Light::closed));
  }

  /** A hint as well, in ms since 1970. It is unchecked, since only its proof changes anything. */
  public OptionalLong deadline(long now) {
    long deadline = proven(live(claimed, now), Light::deadline);
    return deadline == NONE ? OptionalLong.empty() : OptionalLong.of(deadline);
  }

  /** The answer by her live lights. Any but the harmless one must follow from signed ones alone. */
  private <T> T believed(long now, T harmless, Function<List<Light>, T> question) {
    Function<List<Light>, T> answer =
        lights -> lights.size() < threshold ? harmless : question.apply(lights);
    if (answer.apply(live(claimed, now)).equals(harmless)) {
      return harmless;
    }
    if (signed == null) {
      signed = hers(file.signed());
    }
    return answer.apply(live(signed, now));
  }

  private List<Light> live(List<Light> lights, long now) {
    List<Light> live = new ArrayList<>(lights);
    live.removeIf(light -> Math.abs(now + offset - light.time()) > LIFE);
    return live;
  }

  private List<Light> hers(List<Light> all) {
    List<Light> known = live(all, readAt);
    known.removeIf(light -> !servers.apply(light.authority()).contains(light.server()));
    return oneOfEach(known, this::choose);
  }

  /**
   * Her own server, unless it has no light or its wait is far longer than a sibling's. Then she
   * draws among the rest. Were she to take the shortest, so would all who read that file.
   */
  private Light choose(List<Light> siblings) {
    List<Integer> numbers = servers.apply(siblings.getFirst().authority());
    int shortest = siblings.stream().mapToInt(Light::waitMs).min().orElseThrow();
    List<Light> good = new ArrayList<>(siblings);
    good.removeIf(light -> isFarLonger(light.waitMs(), shortest));
    return good.stream()
        .filter(light -> light.server() == own(numbers))
        .findFirst()
        .orElse(good.get(LightParts.index(place * numbers.size() % 1, good.size())));
  }

  private int own(List<Integer> numbers) {
    return numbers.get(LightParts.index(place, numbers.size()));
  }

  private int ofServer(int authority, int server, long now, Function<Light, Integer> figure) {
    Optional<Light> light = of(live(file.lights(), now), authority, server);
    if (light.isPresent() && (figure.apply(light.get()) == 0 || !isFresh(now))) {
      return 0;
    }
    return light
        .filter(one -> file.signed().contains(one))
        .map(figure)
        .orElseGet(() -> provenWait(now));
  }

  private OptionalInt called(List<Light> lights, List<Integer> order, long since) {
    boolean isDue = isAgreed(lights, light -> light.calls(since));
    for (int j : usable(lights, order)) {
      if (of(lights, j).map(light -> light.calls(since)).orElse(isDue)) {
        return OptionalInt.of(j);
      }
      if (!isDue) {
        break;
      }
    }
    return OptionalInt.empty();
  }

  private List<Integer> usable(List<Light> lights, List<Integer> order) {
    int shortest =
        lights.stream()
            .filter(light -> !isOut(lights, light.authority()))
            .mapToInt(Light::waitMs)
            .min()
            .orElseThrow();
    int fair = Math.max(shortest, provenWait(lights));
    List<Integer> usable = new ArrayList<>(order);
    usable.removeIf(
        j -> isOut(lights, j) || isFarLonger(of(lights, j).map(Light::waitMs).orElse(0), fair));
    return usable;
  }

  /** If all who have a light are named, the names tell her nothing. */
  private boolean isOut(List<Light> lights, int authority) {
    return isNamed(lights, authority)
        && !lights.stream().allMatch(light -> isNamed(lights, light.authority()));
  }

  private boolean isNamed(List<Light> lights, int authority) {
    return isAgreed(lights, light -> light.silent().contains(authority));
  }

  private int provenWait(List<Light> lights) {
    return (int) proven(lights, Light::waitMs);
  }

  private boolean isAgreed(List<Light> lights, Predicate<Light> holds) {
    int count = 0;
    for (Light light : lights) {
      count += holds.test(light) ? 1 : 0;
    }
    return count >= threshold;
  }

  private long proven(List<Light> lights, ToLongFunction<Light> figure) {
    long[] figures = lights.stream().mapToLong(figure).toArray();
    Arrays.sort(figures);
    return figures.length < threshold ? NONE : figures[figures.length - threshold];
  }

  private static boolean isFarLonger(int wait, int other) {
    return wait > 2 * other + SLACK;
  }

  private static Optional<Light> of(List<Light> lights, int authority) {
    return lights.stream().filter(light -> light.authority() == authority).findFirst();
  }

  private static Optional<Light> of(List<Light> lights, int authority, int server) {
    return of(lights.stream().filter(light -> light.server() == server).toList(), authority);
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
