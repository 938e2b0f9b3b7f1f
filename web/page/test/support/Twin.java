import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.election.ElectionFolder;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.HttpNetwork;
import org.quorate.net.ListenOptions;
import org.quorate.net.Listener;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.line.Ticket;
import org.quorate.protocol.roll.Credential;
import org.quorate.voter.casting.Visit;
import org.quorate.voter.casting.VotingClient;
import org.quorate.voter.visit.Observer;

/**
 * Plays one of a drill's voters at home on a slow link: she arrives, reviews, changes her answers,
 * reviews again and casts. It prints her acts, each request as method, address, path and size, and
 * each answer as path, status, the look-up's word and the body.
 * Arguments: the election folder, her code, and the link's round trip in milliseconds.
 */
final class Twin {
  public static void main(String[] args) throws Exception {
    Manifest manifest = ElectionFolder.readManifest(Path.of(args[0]));
    Duration roundTrip = Duration.ofMillis(Long.parseLong(args[2]));
    try (HttpNetwork real = HttpNetwork.client(1);
        VotingClient client = new VotingClient(manifest, real, 1)) {
      // A cold JVM's first handshake can outlast her patience, which a browser's does not.
      AddressBook book = new AddressBook(manifest.definition());
      for (int j = 1; j <= manifest.parameters().authorities(); j++) {
        real.send(book.server(j, 0), Request.get("/hello/0"), Duration.ofMinutes(1))
            .exceptionally(_ -> null)
            .join();
      }
      SlowLink link = new SlowLink(real, roundTrip, new LinkedBlockingQueue<>());
      VotingClient home = client.atHome(link, roundTrip);
      boolean[] answers = manifest.parameters().layout().unmarked();
      CompletableFuture<Boolean> greeted = new CompletableFuture<>();
      Observer observer =
          new Observer() {
            @Override
            public void delayed(Delay delay, int quote) {}

            @Override
            public void greeted(Ticket ticket) {
              greeted.complete(true);
            }
          };
      Visit visit = home.arrive(Credential.parse(manifest, args[1]), observer);
      greeted.get(1, TimeUnit.MINUTES);
      for (int review = 0; review < 2; review++) {
        answers[0] = !answers[0];
        System.out.println("review");
        visit.review(answers.clone());
        link.awaitReplyTo("/respond");
      }
      System.out.println("cast");
      System.out.println(visit.cast(answers).get().getClass().getSimpleName());
    }
  }

  private record SlowLink(Network real, Duration roundTrip, BlockingQueue<String> answered)
      implements Network {
    @Override
    public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
      System.out.printf(
          "%s %s %s %d%n", request.method(), to.address(), request.path(), request.body().length);
      var later = CompletableFuture.delayedExecutor(roundTrip.toMillis(), TimeUnit.MILLISECONDS);
      return real.send(to, request, timeout)
          .thenApplyAsync(
              reply -> {
                System.out.printf(
                    "answer %s %d %s %s%n",
                    request.path(),
                    reply.status(),
                    reply.headers().get("look-up"),
                    Base64.getEncoder().encodeToString(reply.body()));
                answered.add(request.path());
                return reply;
              },
              later);
    }

    void awaitReplyTo(String path) throws InterruptedException {
      while (!answered.take().contains(path)) {}
    }

    @Override
    public Listener listen(ListenOptions options, Handler handler) {
      throw new UnsupportedOperationException();
    }

    /** Her alarms never ring, so no answer is overdue just because this machine is busy. */
    @Override
    public Cancel after(Duration delay, Runnable task) {
      return delay.isPositive() ? () -> {} : real.after(delay, task);
    }

    @Override
    public void close() {}
  }
}
