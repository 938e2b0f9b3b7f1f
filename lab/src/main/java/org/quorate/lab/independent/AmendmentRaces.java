package org.quorate.lab.independent;

import static org.quorate.lab.independent.Preparation.REGISTRAR;
import static org.quorate.lab.independent.Preparation.SITE;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.quorate.lab.independent.Electorate.Holder;
import org.quorate.lab.independent.Recording.Amended;
import org.quorate.protocol.roll.Credential;
import org.quorate.voter.visit.Verdict;

/** The registrar replaces, revokes and adds codes while their holders post ballots. */
final class AmendmentRaces {
  private static final int RACERS = 40;

  /** So many post before the command starts, and as many after it has ended. */
  private static final int SURE = 2;

  private final LiveElection e;
  private int lists;

  private AmendmentRaces(LiveElection e) {
    this.e = e;
  }

  static void play(LiveElection e) throws Exception {
    AmendmentRaces races = new AmendmentRaces(e);
    List<Holder> replaced = races.race("replace", e.voters.reserve(RACERS), false);
    e.kill(e.replicas(1));
    races.race("revoke", e.voters.reserve(RACERS), false);
    e.start(e.replicas(1));
    List<Holder> added = races.add();
    List<Holder> again = new ArrayList<>(replaced);
    again.addAll(added.subList(0, RACERS / 2));
    added.subList(RACERS / 2, RACERS).forEach(races::vote);
    races.race("replace", again, false).forEach(races::vote);
    races.race("replace", e.voters.reserve(RACERS), true).forEach(races::vote);
    e.kill(e.replicas());
    e.start(e.replicas());
    again.forEach(races::vote);
    e.awaitReceipts("after the board restarted");
    e.close();
  }

  private void vote(Holder her) {
    e.voters.visit(() -> e.voters.atHome(her));
  }

  private List<Holder> add() throws Exception {
    e.require(command("add", Preparation.people(900_000, RACERS)));
    List<Holder> added = List.copyOf(newCodes().values());
    added.forEach(her -> e.seen.amendments.add(new Amended(-1, her.code().member(), true)));
    return added;
  }

  /**
   * The ballots go out over the half second after the command first writes to the registrar's file.
   * Returns those who got new codes.
   *
   * @param interrupt whether to kill the command meanwhile, and run it again
   */
  private List<Holder> race(String action, List<Holder> racers, boolean interrupt)
      throws Exception {
    List<Callable<Verdict>> posts = new ArrayList<>();
    for (Holder her : racers) {
      posts.add(e.voters.prepare(her, false));
    }
    for (Callable<Verdict> post : posts.subList(0, SURE)) {
      post.call();
    }
    String words = command(action, racers.stream().map(Holder::person).toList());
    Path register = e.dir.resolve("roll.secret");
    long before = promisesIn(register);
    Path output = e.dir.resolve("list-" + lists + ".log");
    Process command = e.launcher.start(e.dir, words, Map.of(), output);
    while (command.isAlive() && promisesIn(register) == before) {
      Thread.sleep(1);
    }
    for (int i = SURE; i < posts.size() - SURE; i++) {
      e.voters.visit(posts.get(i));
      Thread.sleep(500 / posts.size());
      if (interrupt && i == posts.size() / 2) {
        command.destroyForcibly();
      }
    }
    e.await("`roll " + action + "` ends", () -> !command.isAlive());
    boolean mayReplaceTwice = interrupt && newCodes().isEmpty();
    String said = interrupt ? e.run(words).output() : Files.readString(output);
    posts.subList(posts.size() - SURE, posts.size()).forEach(e.voters::visit);

    Map<String, Holder> fresh = newCodes();
    String refusals = said.replaceAll("(?m)^(?!quorate: ).*", "");
    int done = 0;
    for (Holder her : racers) {
      Holder now = fresh.get(her.person());
      boolean amended = action.equals("revoke") ? !refusals.contains(her.person()) : now != null;
      int given = now == null ? -1 : now.code().member();
      e.seen.amendments.add(new Amended(her.code().member(), given, amended));
      if (mayReplaceTwice) {
        e.seen.interrupted.add(her.code().member());
      }
      done += amended ? 1 : 0;
    }
    e.note("`roll %s` won %d races of %d".formatted(action, done, racers.size()));
    e.expect(done >= SURE, "`%s` amended only %d: %s".formatted(words, done, said));
    return List.copyOf(fresh.values());
  }

  private String command(String action, List<String> people) throws IOException {
    lists++;
    Preparation.writeList(e.dir.resolve("list-" + lists + ".csv"), people);
    String codes = action.equals("revoke") ? "" : SITE + " --out codes-" + lists + ".csv";
    return "roll " + action + " --list list-" + lists + ".csv" + REGISTRAR + codes;
  }

  private Map<String, Holder> newCodes() throws IOException {
    Map<String, Holder> holders = new LinkedHashMap<>();
    Preparation.readCodes(e.dir.resolve("codes-" + lists + ".csv"))
        .forEach((id, code) -> holders.put(id, new Holder(id, Credential.parse(e.manifest, code))));
    return holders;
  }

  /** The file has no passphrase, so its lines can be counted in its bytes. */
  private static long promisesIn(Path register) throws IOException {
    return Pattern.compile("promised\t")
        .matcher(Files.readString(register, StandardCharsets.ISO_8859_1))
        .results()
        .count();
  }
}
