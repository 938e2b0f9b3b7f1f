import java.nio.file.Path;
import java.util.HexFormat;
import org.quorate.lab.fixture.LocalElection;

/**
 * Prints the registrar's entries, in hex. Arguments: the folder that MakeElection.java made, and then
 * pairs of a credential to revoke and one to activate, or -1.
 */
final class Amend {
  public static void main(String[] args) {
    LocalElection election = LocalElection.open(Path.of(args[0]));
    for (int i = 1; i < args.length; i += 2) {
      byte[] entry = election.amendment(Integer.parseInt(args[i]), Integer.parseInt(args[i + 1]));
      System.out.println(HexFormat.of().formatHex(entry));
    }
  }
}
