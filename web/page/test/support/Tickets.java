import java.nio.file.Path;
import java.util.HexFormat;
import org.quorate.base.ByteWriter;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.line.Ticket;

/**
 * Prints each authority's ticket for a member who arrives now, in hex. Arguments: the folder that
 * MakeElection.java made, the number of authorities, and her index.
 */
final class Tickets {
  public static void main(String[] args) {
    LocalElection election = LocalElection.open(Path.of(args[0]));
    Manifest manifest = election.folder().manifest();
    int member = Integer.parseInt(args[2]);
    for (int j = 1; j <= Integer.parseInt(args[1]); j++) {
      Ticket ticket =
          Ticket.issue(
              manifest, j, election.authorityKeys(j).secrets(), member, System.currentTimeMillis());
      System.out.println(HexFormat.of().formatHex(ticket.write(new ByteWriter()).bytes()));
    }
  }
}
