package org.quorate.group;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.quorate.group.CountSearch.Target;

class CountSearchTest {
  private final Random random = new Random(1);

  private static Point point(long multiple) {
    return Point.decode(Point.BASE.multiply(Scalar.of(multiple)).encode());
  }

  /** Every digit at 0, every digit at its most, each alone at its most, and some at random. */
  private long[] multiples(int bits, int digits, long most) {
    long[] alone = IntStream.range(0, digits).mapToLong(k -> most << (bits * k)).toArray();
    LongStream drawn = LongStream.generate(() -> draw(bits, digits, most)).limit(4);
    return Stream.of(LongStream.of(0, LongStream.of(alone).sum()), LongStream.of(alone), drawn)
        .flatMapToLong(stream -> stream)
        .toArray();
  }

  private long draw(int bits, int digits, long most) {
    return IntStream.range(0, digits).mapToLong(k -> random.nextLong(most + 1) << (bits * k)).sum();
  }

  private static void assertFinds(CountSearch search, int digits, long most, long[] multiples) {
    List<Target> targets =
        LongStream.of(multiples).mapToObj(each -> new Target(point(each), digits, most)).toList();
    assertEquals(
        LongStream.of(multiples).mapToObj(OptionalLong::of).toList(), search.find(targets, 2));
  }

  private static Unknowns unknowns(long[] multiples) {
    return new Unknowns(LongStream.of(multiples).mapToObj(CountSearchTest::point).toList());
  }

  private static void assertFound(long[] multiples, Unknowns unknowns) {
    for (int i = 0; i < multiples.length; i++) {
      assertEquals(OptionalLong.of(multiples[i]), unknowns.logarithm(i));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1,1,0",
    "1,1,1",
    "1,20,1",
    "2,12,2",
    "4,7,10",
    "10,3,700",
    "23,2,0",
    "23,2,3",
    "23,2,14000",
    "26,2,1",
    "30,1,999999999",
    "52,1,5"
  })
  void findsZeroAndTheMostInEachDigit(int bits, int digits, long most) {
    CountSearch search = new CountSearch(bits, digits, (1L << bits) - 1);
    assertFinds(search, digits, most, multiples(bits, digits, most));
  }

  @Test
  void theGridHoldsEveryNumberOfASmallRange() {
    for (int points : new int[] {1, 3, 40, 5000}) {
      long[] all =
          LongStream.range(0, 1 << 9)
              .filter(x -> (x & 7) < 6 && (x >> 3 & 7) < 6 && x >> 6 < 6)
              .toArray();
      Unknowns unknowns = unknowns(all);
      new GridSearch(3, 3, 5, points).find(unknowns, -1, 2);
      assertFound(all, unknowns);
    }
  }

  @Test
  void kangaroosFindTheEndsOfTheirRange() {
    long[] multiples = multiples(17, 2, (1 << 17) - 1);
    Unknowns unknowns = unknowns(multiples);
    new KangarooSearch(1L << 34, -1).find(unknowns, 2);
    assertFound(multiples, unknowns);
  }

  @Test
  void bothMethodsSurviveNamesThatCollide() {
    long[] multiples = multiples(16, 2, 200);
    Unknowns onTheGrid = unknowns(multiples);
    new GridSearch(16, 2, 200, multiples.length).find(onTheGrid, 0xff, 1);
    assertFound(multiples, onTheGrid);
    Unknowns byKangaroos = unknowns(multiples);
    new KangarooSearch(1L << 32, 0xff).find(byKangaroos, 1);
    assertFound(multiples, byKangaroos);
  }

  @Test
  void targetsOfManySizesKeepTheirOrder() {
    CountSearch search = new CountSearch(23, 2, 4_200_000);
    List<Target> targets =
        List.of(
            new Target(point(5 + (9L << 23)), 2, 9),
            new Target(point(4_199_999), 1, 4_200_000),
            new Target(point(3000L << 23), 2, 3000),
            new Target(point(8), 2, 8));
    assertEquals(
        LongStream.of(5 + (9L << 23), 4_199_999, 3000L << 23, 8)
            .mapToObj(OptionalLong::of)
            .toList(),
        search.find(targets, 2));
  }

  @Test
  void aPointWhoseDigitsDoNotFitHasNoCounts() {
    CountSearch search = new CountSearch(8, 2, 255);
    List<Target> targets =
        List.of(
            new Target(point(41), 2, 40),
            new Target(point(41 << 8), 2, 40),
            new Target(point(1 << 8), 1, 40),
            new Target(point(3).negate(), 2, 40),
            new Target(point(41), 2, 41));
    OptionalLong none = OptionalLong.empty();
    assertEquals(List.of(none, none, none, none, OptionalLong.of(41)), search.find(targets, 1));
  }

  @Test
  void kangaroosGiveUpOnAPointOutsideTheirRange() {
    KangarooSearch search = new KangarooSearch(1L << 32, -1);
    Unknowns unknowns = unknowns(new long[] {1L << 60});
    search.find(unknowns, 2);
    assertEquals(OptionalLong.empty(), unknowns.logarithm(0));
  }

  @Test
  void aTableThatWasStoppedHalfWayStillShortensTheSearch() {
    KangarooSearch search = new KangarooSearch(1L << 34, -1);
    double unprepared = search.cost(8);
    AtomicInteger rounds = new AtomicInteger();
    search.tame(Long.MAX_VALUE, () -> rounds.incrementAndGet() > 3000);
    assertTrue(search.cost(8) < unprepared / 2);
    long[] multiples = multiples(17, 2, 100_000);
    Unknowns unknowns = unknowns(multiples);
    search.find(unknowns, 1);
    assertFound(multiples, unknowns);
  }

  @Test
  void aSmallElectionPreparesNothing() {
    new CountSearch(4, 9, 15)
        .prepare(
            () -> {
              throw new AssertionError("it began a table");
            });
  }

  @ParameterizedTest
  @MethodSource("org.quorate.group.Oracle#backends")
  void aWalkerHasTheNameOfItsElementWhateverItsForm(Backend<?> backend) {
    Herd<?> herd = new Herd<>(backend, 40, new long[] {7, -2});
    int[] strideOf = new int[herd.size];
    for (int w = 0; w < 20; w++) {
      herd.place(w, point(1000 + w));
      herd.place(20 + w, point(1009 + w));
      strideOf[20 + w] = 1;
    }
    herd.step(strideOf);
    herd.name();
    for (int w = 0; w < 20; w++) {
      assertEquals(herd.names[w], herd.names[20 + w]);
      assertNotEquals(herd.names[w], herd.names[(w + 1) % 20]);
    }
  }

  @Test
  void refusesARangeThatItCouldNotSearch() {
    assertThrows(IllegalArgumentException.class, () -> new CountSearch(27, 2, 5));
    assertThrows(IllegalArgumentException.class, () -> new CountSearch(4, 2, 16));
    List<Target> tooLarge = List.of(new Target(Point.BASE, 2, 10));
    assertThrows(IllegalArgumentException.class, () -> new CountSearch(4, 2, 9).find(tooLarge, 1));
  }

  @Test
  void anInterruptEndsASearch() {
    CountSearch search = new CountSearch(23, 2, 14_000);
    long multiple = draw(23, 2, 14_000);
    List<Target> targets = List.of(new Target(point(multiple), 2, 14_000));
    Thread.currentThread().interrupt();
    try {
      assertThrows(Exception.class, () -> search.find(targets, 2), "it searched to the end");
    } finally {
      var _ = Thread.interrupted();
    }
  }
}
