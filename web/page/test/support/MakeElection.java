import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.quorate.election.AuthorityAddresses;
import org.quorate.election.NotYetNote;
import org.quorate.election.ReplicaAddresses;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.protocol.definition.CountingMethod;
import org.quorate.protocol.definition.Languages;
import org.quorate.protocol.definition.Majority;
import org.quorate.protocol.definition.QuestionRule;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.definition.Sections.Band;
import org.quorate.protocol.definition.Sections.Section;
import org.quorate.protocol.definition.Term;
import org.quorate.protocol.definition.Wording;

/**
 * Sets up an election for the browser tests, and prints its id and the members' codes.
 * Arguments: folder, members, hours until it opens, a file with the title and the questions between form feeds, the
 * authorities' addresses, the replicas' public and peer addresses in turn, whether
 * its three questions are of mixed kinds, with a French translation, whether it is in
 * its grace period, with spare codes, whether it has sections, whether its questions are ranked and scored,
 * and the device checker's address or nothing. With an address, the first and fourth questions are in random order.
 */
final class MakeElection {
  public static void main(String[] args) throws Exception {
    int members = Integer.parseInt(args[1]);
    Instant opens = Instant.now().plus(Duration.ofHours(Long.parseLong(args[2])));
    List<String> texts = List.of(Files.readString(Path.of(args[3])).split("\f"));
    var authorities = List.of(args[4].split(",")).stream().map(AuthorityAddresses::single).toList();
    String[] addresses = args[5].split(",");
    List<ReplicaAddresses> replicas = new ArrayList<>();
    for (int i = 0; i < addresses.length; i += 2) {
      replicas.add(ReplicaAddresses.single(addresses[i], addresses[i + 1]));
    }
    // As in an election of millions.
    int answersPerLane = 2;
    LocalElection.Builder builder =
        LocalElection.builder(authorities, replicas)
            .title(texts.getFirst())
            .questions(texts.subList(1, texts.size()))
            .members(members)
            .answersPerLane(Math.min(answersPerLane, texts.size() - 1))
            .opens(Instant.ofEpochSecond(opens.getEpochSecond()));
    if (Boolean.parseBoolean(args[6])) {
      List<String> directors = List.of("Ada", "Bo", "Cy", "Di");
      List<List<String>> options = List.of(List.of(), List.of("Rouge", "Vert"), directors);
      List<String> questions = List.of("Fusionner ?", "Couleur", "Conseil");
      builder
          .languages(new Languages("en", List.of(new Wording("fr", "Réunion", questions, options))))
          .rules(
              List.of(
                  QuestionRule.yesOrNo(true, Majority.atLeast(2, 3)),
                  QuestionRule.among(List.of("Red", "Green"), 1, Majority.MORE_THAN_HALF),
                  QuestionRule.among(directors, 3, Majority.PLURALITY)));
    }
    if (Boolean.parseBoolean(args[7])) {
      builder.closes(Instant.now().minusSeconds(60)).grace(Duration.ofHours(1)).spares(2);
    }
    if (Boolean.parseBoolean(args[8])) {
      // All answer the first question. The North answers the next two, and the South the last.
      List<Section> sections =
          List.of(new Section("North", List.of(0, 1)), new Section("South", List.of(0, 2)));
      List<Band> bands =
          List.of(new Band(0, 1, 4, 0, false), new Band(1, 1, 2, 0, false), new Band(1, 5, 2, 0, true));
      builder.sections(new Sections(1, List.of(1, 2, 1), sections, bands, 8));
    }
    if (Boolean.parseBoolean(args[9])) {
      List<String> names = List.of("Ada", "Bo", "Cy Llewellyn-Jones", "Di");
      builder.rules(
          List.of(
              QuestionRule.counted(CountingMethod.SCHULZE, names, 1, 0),
              QuestionRule.counted(CountingMethod.BORDA, names.subList(0, 3), 2, 0),
              QuestionRule.counted(CountingMethod.SCORE, names.subList(0, 2), 1, 10),
              QuestionRule.among(names, 3, Majority.PLURALITY)));
    }
    if (!args[10].isEmpty()) {
      builder.term(Term.DEVICE_CHECK, args[10]).term(Term.RANDOM_ORDER, List.of(0, 3));
    }
    LocalElection election = builder.create(Path.of(args[0]));
    for (int j = 1; j <= authorities.size(); j++) {
      NotYetNote.writeBesideKeys(election.authorityKeyFile(j), election.folder().definition());
    }
    System.out.println(election.folder().manifest().idHex());
    IntStream.range(0, election.folder().manifest().parameters().voters())
        .forEach(i -> System.out.println(election.credentials().credential(i).code(election.folder().manifest())));
  }
}
