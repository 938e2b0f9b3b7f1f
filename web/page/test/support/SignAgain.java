import java.nio.file.Path;
import org.quorate.election.NotYetNote;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.protocol.definition.Definition;

/** Leaves the authorities of the election in this folder sure that no log has begun. */
final class SignAgain {
  public static void main(String[] args) throws Exception {
    LocalElection made = LocalElection.open(Path.of(args[0]));
    Definition definition = made.folder().definition();
    for (int j = 1; j <= definition.authorities().size(); j++) {
      NotYetNote.writeBesideKeys(made.authorityKeyFile(j), definition);
    }
  }
}
