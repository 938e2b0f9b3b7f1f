package org.quorate.voter.member;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.boardclient.health.UnfinishedStatus;

/**
 * The officer's close waits for as long as a member may search. This holds the real search to that
 * time.
 */
final class LongestSearchTest {
  @ParameterizedTest
  @CsvSource({"2,0", "2,3", "5,0", "5,3", "30,0", "30,3"})
  void sheReachesTheOneServerOfEachAuthorityThatIsOn(int servers, int authoritiesOff) {
    long limit = UnfinishedStatus.longestSearch(authoritiesOff, 7 * (servers - 1) + authoritiesOff);
    Random random = new Random(977);
    for (int member = 0; member < 40; member++) {
      ScriptedWorld world = new ScriptedWorld();
      world.servers = servers;
      BallotMaker maker = world.maker(new Standing(), member);
      maker.cast(new boolean[] {true});
      maker.wake();
      world.pass(random.nextInt(200_000), maker);

      int on = random.nextInt(servers);
      int shift = random.nextInt(7);
      Predicate<Ask> isAnswered =
          ask ->
              ask.to.isAuthority()
                  && ask.to.index() == on
                  && (ask.to.number() + shift) % 7 >= authoritiesOff;
      int before = world.asks.size();
      long outageEnded = world.now();
      while (world.asks.stream().skip(before).noneMatch(isAnswered)) {
        assertTrue(
            world.now() - outageEnded < limit,
            "member " + member + " still searches after " + limit + " ms");
        world.pass(500, maker);
      }
    }
  }
}
