import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.quorate.election.NotYetNote;
import org.quorate.election.Progress;
import org.quorate.election.SetUp;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.memberlist.MemberList;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Term;
import org.quorate.registrar.issue.Registrar;

/**
 * Sets the election that MakeElection.java made in this folder up again, with two registrars. It
 * prints the new id, and then each member's two codes on a line.
 */
final class TwoRegistrars {
  private static final Pattern CODE = Pattern.compile("#(\\w{5}(-\\w{5}){7})");

  public static void main(String[] args) throws Exception {
    Path dir = Path.of(args[0]);
    LocalElection made = LocalElection.open(dir);
    Path folder = made.electionDir();
    Definition definition = SetUp.readDefinition(folder).with(Term.REGISTRARS, 2);
    Files.move(folder, dir.resolve("with-one-registrar"));
    SetUp.define(folder, definition, Progress.NONE);

    Path csv = dir.resolve("members.csv");
    List<String> ids = IntStream.range(0, definition.members()).mapToObj(i -> "m" + i).toList();
    Files.writeString(csv, "member_id\n" + String.join("\n", ids));
    List<Registrar> registrars =
        IntStream.of(1, 2)
            .mapToObj(k -> new Registrar(MemberList.of(csv), folder, dir.resolve("secret" + k), Progress.NONE))
            .toList();
    for (int turn = 0; !SetUp.open(folder, Progress.NONE).hasRoll(); turn++) {
      registrars.get(turn % 2).publishRoll(1 + turn % 2);
    }
    SetUp setUp = SetUp.open(folder, Progress.NONE);
    for (int j = 1; j <= definition.authorities().size(); j++) {
      setUp.publishPart(made.authorityKeys(j));
    }
    for (int j = 1; j <= definition.authorities().size(); j++) {
      setUp.sign(made.authorityKeys(j));
      NotYetNote.writeBesideKeys(made.authorityKeyFile(j), definition);
    }
    System.out.println(setUp.assemble().idHex());
    List<String> first = codes(registrars.getFirst(), dir.resolve("codes1.csv"));
    List<String> second = codes(registrars.getLast(), dir.resolve("codes2.csv"));
    for (int i = 0; i < ids.size(); i++) {
      System.out.println(first.get(i) + " " + second.get(i));
    }
  }

  private static List<String> codes(Registrar registrar, Path out) throws Exception {
    registrar.issueCodes(URI.create("https://vote.example.org/"), out);
    return CODE.matcher(Files.readString(out)).results().map(link -> link.group(1)).toList();
  }
}
