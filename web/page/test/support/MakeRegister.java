import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.quorate.election.AuthorityAddresses;
import org.quorate.election.Progress;
import org.quorate.election.ReplicaAddresses;
import org.quorate.election.SetUp;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.memberlist.MemberList;
import org.quorate.protocol.definition.Term;
import org.quorate.registrar.issue.Registrar;

/**
 * Takes a folder with a members.csv of two members, and the addresses of two authorities and a replica. It
 * sets up election/ there, issues its codes from roll.secret, and prints the authorities' key files.
 */
final class MakeRegister {
  public static void main(String[] args) throws Exception {
    Path dir = Path.of(args[0]);
    LocalElection made =
        LocalElection.builder(
                List.of(AuthorityAddresses.single(args[1]), AuthorityAddresses.single(args[2])),
                List.of(ReplicaAddresses.single(args[3], args[4])))
            .members(2)
            .begin(dir.resolve("made"));
    Path folder = dir.resolve("election");
    var definition = SetUp.readDefinition(made.electionDir()).with(Term.REGISTRARS, 1);
    SetUp.define(folder, definition, Progress.NONE);
    MemberList list = MemberList.of(dir.resolve("members.csv"));
    Registrar registrar = new Registrar(list, folder, dir.resolve("roll.secret"), Progress.NONE);
    registrar.publishRoll(0);
    SetUp setUp = SetUp.open(folder, Progress.NONE);
    for (int j = 1; j <= 2; j++) {
      setUp.publishPart(made.authorityKeys(j));
    }
    for (int j = 1; j <= 2; j++) {
      setUp.sign(made.authorityKeys(j));
    }
    setUp.assemble();
    registrar.issueCodes(URI.create("https://vote.example.org/"), dir.resolve("codes.csv"));
    System.out.println(made.authorityKeyFile(1) + "\n" + made.authorityKeyFile(2));
  }
}
