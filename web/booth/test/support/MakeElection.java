import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.quorate.election.AuthorityAddresses;
import org.quorate.election.LocalElection;
import org.quorate.election.ReplicaAddresses;

/**
 * Sets up an election of 4 replicas for the browser tests, and prints its id and the members' codes.
 * Arguments: folder, members, hours until it opens, a file with the title and the questions, the
 * authorities' addresses, the replicas' public and peer addresses in turn, and the version.
 */
final class MakeElection {
  public static void main(String[] args) throws Exception {
    int members = Integer.parseInt(args[1]);
    Instant opens = Instant.now().plus(Duration.ofHours(Long.parseLong(args[2])));
    List<String> texts = Files.readAllLines(Path.of(args[3]));
    var authorities = List.of(args[4].split(",")).stream().map(AuthorityAddresses::single).toList();
    String[] addresses = args[5].split(",");
    List<ReplicaAddresses> replicas = new ArrayList<>();
    for (int i = 0; i < addresses.length; i += 2) {
      replicas.add(ReplicaAddresses.single(addresses[i], addresses[i + 1]));
    }
    LocalElection election =
        LocalElection.builder(authorities, replicas)
            .title(texts.getFirst())
            .questions(texts.subList(1, texts.size()))
            .members(members)
            .version(Integer.parseInt(args[6]))
            .answersPerLane(Math.min(10, texts.size() - 1))
            .opens(Instant.ofEpochSecond(opens.getEpochSecond()))
            .create(Path.of(args[0]));
    System.out.println(election.folder().manifest().idHex());
    IntStream.range(0, members)
        .forEach(i -> System.out.println(election.credentials().credential(i).code(election.folder().manifest())));
  }
}
