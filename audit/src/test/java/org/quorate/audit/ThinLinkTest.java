package org.quorate.audit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.boardclient.reading.NodeSource;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.election.Progress;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.SlowLink;
import org.quorate.net.Endpoint;
import org.quorate.net.HttpNetwork;
import org.quorate.net.ListenOptions;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.TlsIdentity;
import org.quorate.tlog.EntryBundle;

/** A mirror of ten honest sources, on real sockets behind one link of 400 kbit/s. */
@Timeout(300)
class ThinLinkTest {
  @TempDir Path dir;
  private List<byte[]> log;
  private Path record;

  @Test
  void longFilesCrossItAboutOnce() throws IOException {
    mirror(9_000, 0);
  }

  @Test
  void bundlesCrossItAboutOnce() throws IOException {
    mirror(5, 511);
  }

  /** A mirror checks no ballot, so random bytes stand for them. */
  private void mirror(int members, int ballots) throws IOException {
    TestElection test =
        new TestElection(LocalElection.offline(2, 4).members(members).create(dir.resolve("keys")));
    Random random = new Random(1);
    log =
        test.openLog(
            Stream.generate(() -> new byte[2200]).limit(ballots).peek(random::nextBytes).toList());
    record = test.write(dir.resolve("record"), log);
    try (HttpNetwork servers = HttpNetwork.client(1);
        SlowLink link = new SlowLink(HttpNetwork.client(1), 0.4, Duration.ofMillis(60));
        PublicRecord replicas =
            PublicRecord.of(
                Stream.generate(() -> new NodeSource("replica", serve(servers), link))
                    .limit(10)
                    .toList())) {
      assertEquals(
          log.size(),
          Mirror.copy(replicas, dir.resolve("copy"), Optional.empty(), Progress.NONE).size());
      long useful;
      try (Stream<Path> files = Files.walk(record)) {
        useful = files.filter(Files::isRegularFile).mapToLong(one -> one.toFile().length()).sum();
      }
      assertTrue(link.received() < 2 * useful, link.received() + " bytes for " + useful);
    }
  }

  private Endpoint serve(HttpNetwork servers) {
    TlsIdentity key = TlsIdentity.generate();
    var options = ListenOptions.open("127.0.0.1:0", key, 1);
    int port = servers.listen(options, request -> answer(request).now()).port();
    return new Endpoint("127.0.0.1:" + port, key.pin());
  }

  private Response answer(Request request) {
    String[] words = request.path().split("/", -1);
    if (words[1].equals("entries")) {
      return Response.ok(
          EntryBundle.encode(log.subList(Integer.parseInt(words[2]), Integer.parseInt(words[3]))));
    }
    Path file = record.resolve(request.path().substring(1));
    return Files.isRegularFile(file) ? Response.ofFile(file) : Response.text(404, "no such file");
  }
}
