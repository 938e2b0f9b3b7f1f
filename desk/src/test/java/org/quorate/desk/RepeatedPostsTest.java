package org.quorate.desk;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.definition.Definition;

class RepeatedPostsTest implements WebFront.Pages {
  private volatile Instant now = Instant.EPOCH;
  private final RepeatedPosts posts = new RepeatedPosts(() -> now);
  private final AtomicInteger arrived = new AtomicInteger();
  private final AtomicInteger applied = new AtomicInteger();
  private final CompletableFuture<Boolean> allHaveArrived = new CompletableFuture<>();

  @Override
  public void serve(PageCall call) throws IOException {
    if (arrived.incrementAndGet() == 3) {
      allHaveArrived.complete(true);
    }
    posts.once(
        call,
        "carl",
        () -> {
          var _ = allHaveArrived.orTimeout(1, TimeUnit.MINUTES).join();
          call.redirect("/" + applied.incrementAndGet());
        });
  }

  @Override
  public Optional<Definition> election() {
    return Optional.empty();
  }

  private static CompletableFuture<String> post(HttpClient browser, WebFront desk, String form) {
    return browser
        .sendAsync(
            HttpRequest.newBuilder(desk.address())
                .timeout(Duration.ofMinutes(1))
                .POST(HttpRequest.BodyPublishers.ofString(form))
                .build(),
            HttpResponse.BodyHandlers.ofString())
        .thenApply(answer -> answer.headers().firstValue("Location").orElse(answer.body()));
  }

  @Test
  void clicksThatOverlapShareOneAnswer() throws IOException {
    try (var desk =
            new WebFront(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, this);
        HttpClient browser = HttpClient.newHttpClient()) {
      var clicks = Stream.generate(() -> post(browser, desk, "once=a")).limit(3).toList();
      assertEquals(
          List.of("/1", "/1", "/1"), clicks.stream().map(CompletableFuture::join).toList());
      assertEquals("/1", post(browser, desk, "once=a").join());
      assertEquals("/2", post(browser, desk, "once=a&action=other").join());
      assertEquals("/3", post(browser, desk, "once=a").join());
      now = Instant.EPOCH.plusSeconds(16);
      assertEquals("/4", post(browser, desk, "once=a").join());
    }
  }

  @Test
  void whatIsKeptIsBoundedInTimeAndSize() {
    var kept = new RecentValues<Integer>(Duration.ofSeconds(15), () -> now);
    kept.put("first", 1, 20_000_000);
    kept.put("second", 2, 20_000_000);
    assertEquals(
        List.of(Optional.empty(), Optional.of(2)), List.of(kept.get("first"), kept.get("second")));
    now = Instant.EPOCH.plusSeconds(16);
    assertEquals(Optional.empty(), kept.get("second"));
  }
}
