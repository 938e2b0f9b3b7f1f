package org.quorate.lab.drill;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.authority.AuthorityNode;
import org.quorate.base.Require;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.cli.Main;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ElectionFolder;
import org.quorate.election.ReplicaKeyring;
import org.quorate.lab.drill.distance.Distance;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Wire;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.SharedRegister;
import org.quorate.registrar.changes.Amender;
import org.quorate.replica.node.ReplicaNode;
import org.quorate.replica.node.ReplicaPart;

/**
 * Times changes of code, with seven authorities and ten replicas in this JVM. Every site is a round
 * trip from the others and from the registrar. It also compiles against release 0.6.0.
 *
 * <p>Usage: {@code scripts/run-test-program RegisterBenchmark EMPTY_FOLDER FIRST_PORT ROUND_TRIP_MS
 * LIST_SIZE}
 */
final class RegisterBenchmark {
  private static final int AUTHORITIES = 7;
  private static final int REPLICAS = 10;
  private static final int WARM_UPS = 10;
  private static final int TIMED = 20;

  private final Path dir;
  private final Path election;
  private final Path secret;
  private final Duration roundTrip;
  private final List<Amender.NewCode> handed = new ArrayList<>();
  private int next;

  /** When the registrar last got codes, by {@link System#nanoTime}. */
  private long gotAt;

  private RegisterBenchmark(Path dir, Duration roundTrip) {
    this.dir = dir;
    this.roundTrip = roundTrip;
    election = dir.resolve("election");
    secret = dir.resolve("roll.secret");
  }

  public static void main(String[] args) throws Exception {
    var bench =
        new RegisterBenchmark(
            Files.createDirectories(Path.of(args[0])), Duration.ofMillis(Long.parseLong(args[2])));
    int list = Integer.parseInt(args[3]);
    bench.setUp(Integer.parseInt(args[1]), list + 3 * (WARM_UPS + TIMED));
    bench.startNodes();
    bench.measure(list);
    System.exit(0);
  }

  private void setUp(int port, int members) throws IOException {
    StringBuilder file =
        new StringBuilder(
            """
            version = 1
            title = "Register"
            questions = ["Merge?"]
            members = %d
            spare_codes = %1$d
            time_zone = "UTC"
            opens = "2099-01-01 9:00"
            closes = "2099-01-02 9:00"
            """
                .formatted(members));
    for (int site = 1; site <= AUTHORITIES; site++) {
      file.append(party("authority", site, port + site));
    }
    for (int site = 1; site <= REPLICAS; site++) {
      file.append(party("replica", site, port + 20 + site))
          .append("peer_address = \"127.0.0.1:%d\"\n".formatted(port + 40 + site));
    }
    Path list =
        Files.write(
            dir.resolve("members.csv"),
            Stream.concat(
                    Stream.of("member_id,name,email"),
                    IntStream.range(0, members)
                        .mapToObj(i -> "M%d,Member %1$d,m%1$d@example.org".formatted(i)))
                .toList());
    String folder = "--election=" + election;
    quorate("election", "define", Files.writeString(dir.resolve("election.toml"), file), folder);
    quorate("roll", "publish", list, folder, "--secret", secret);
    for (int j = 1; j <= AUTHORITIES; j++) {
      quorate("election", "escrow-key", folder, "--keys", keys("authority", j));
    }
    for (int j = 1; j <= AUTHORITIES; j++) {
      quorate("election", "sign", folder, "--keys", keys("authority", j), "--yes");
    }
    quorate("election", "assemble", folder);
    String site = "--site=https://vote.example.org/";
    quorate("roll", "issue", list, folder, "--secret", secret, site, "--out", dir.resolve("codes"));
  }

  private static void quorate(Object... words) {
    String[] line = Stream.of(words).map(Object::toString).toArray(String[]::new);
    Require.that(Main.commandLine(line).execute(line) == 0, String.join(" ", line) + " failed");
  }

  private String party(String role, int site, int port) {
    Path card = dir.resolve(role + site + ".card");
    quorate("keys", "new", role, "--keys", keys(role, site), "--card", card);
    return "[[%s]]\nname = \"%1$s%d\"\ncard = \"%s\"\naddress = \"127.0.0.1:%d\"\n"
        .formatted(role, site, card.getFileName(), port);
  }

  private Path keys(String role, int site) {
    return dir.resolve(role + site + ".key");
  }

  private void startNodes() throws IOException {
    ElectionFolder folder = ElectionFolder.open(election);
    for (int site = 1; site <= REPLICAS; site++) {
      Wire wire = Distance.fromSite(folder.definition(), site, roundTrip);
      if (site <= AUTHORITIES) {
        AuthorityKeyring keys = AuthorityKeyring.read(keys("authority", site));
        var config = AuthorityNode.Config.of(folder, keys, dir.resolve("authority" + site));
        var _ = AuthorityNode.start(config.withThreads(1), HttpNetwork.node(keys.tls(), 1, wire));
      }
      ReplicaKeyring keys = ReplicaKeyring.read(keys("replica", site));
      Path data = dir.resolve("replica" + site);
      var _ =
          ReplicaNode.start(
              new ReplicaNode.Config(
                  folder, keys, data, ReplicaPart.WHOLE, Clock.systemUTC(), null),
              HttpNetwork.node(keys.tls(), 1, wire));
    }
  }

  private RegisterSession desk(Network network) throws IOException {
    return RegisterSession.of(
        election, secret, network, Duration.ofMinutes(2), System.err::println);
  }

  private void measure(int list) throws IOException {
    try (HttpNetwork client = HttpNetwork.client(1)) {
      Wire far = Distance.fromHome(roundTrip);
      try (Network network = client.withOwnConnections(far);
          SharedRegister desk = new SharedRegister(desk(network))) {
        time(
            "One code at the desk",
            () -> {
              Amender.NewCode code = desk.replace(desk.find("M" + next++).orElseThrow());
              take(List.of(code));
              return () -> desk.mailed(code);
            });
      }
      time("One code by the command, on new connections", () -> command(client, far, 1));
      long start = System.nanoTime();
      command(client, far, list).run();
      System.out.printf("A list of %d: %.1f s%n", list, (System.nanoTime() - start) / 1e9);

      CredentialStates states = CredentialStates.ask(desk(client).board(), Duration.ofMinutes(1));
      Require.that(
          handed.size() == next
              && states.revoked().cardinality() == next
              && states.activated().cardinality() == next
              && handed.stream().allMatch(code -> states.activated().get(code.holder().index())),
          "the board does not show just the codes that were handed out");
    }
  }

  private void take(List<Amender.NewCode> codes) {
    handed.addAll(codes);
    gotAt = System.nanoTime();
  }

  /** Returns what is left to do once the registrar has the codes. */
  private interface Change {
    Runnable make() throws IOException;
  }

  private Runnable command(HttpNetwork client, Wire far, int members) throws IOException {
    Network network = client.withOwnConnections(far);
    List<MemberRow> list =
        Stream.generate(() -> MemberRow.named("M" + next++, "", "")).limit(members).toList();
    var _ =
        new Amender(desk(network), Amender.Action.REPLACE, Amender.Permit.NONE, null)
            .run(list, this::take);
    return network::close;
  }

  private void time(String what, Change change) throws IOException {
    List<Long> toCode = new ArrayList<>();
    List<Long> toEnd = new ArrayList<>();
    for (int i = 0; i < WARM_UPS + TIMED; i++) {
      long start = System.nanoTime();
      change.make().run();
      toCode.add(gotAt - start);
      toEnd.add(System.nanoTime() - start);
    }
    System.out.printf(
        "%s: the code after %s, and erased after %s%n", what, spread(toCode), spread(toEnd));
  }

  private static String spread(List<Long> nanos) {
    List<Long> millis = nanos.stream().skip(WARM_UPS).map(one -> one / 1_000_000).sorted().toList();
    return "%d ms (worst %d)".formatted(millis.get(TIMED / 2), millis.getLast());
  }
}
