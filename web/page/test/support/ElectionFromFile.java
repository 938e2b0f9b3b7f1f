import java.nio.file.Path;
import java.util.List;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Languages;
import org.quorate.protocol.definition.Wording;
import org.quorate.setup.electionfile.ElectionFile;
import org.quorate.setup.electionfile.PagePreview;

/**
 * Takes a folder with an election.toml. It writes preview.html there, sets up an election with the
 * same ballot in made/, and prints a member's code.
 */
final class ElectionFromFile {
  public static void main(String[] args) throws Exception {
    Path file = Path.of(args[0], "election.toml");
    PagePreview.write(file, List.of(), file.resolveSibling("preview.html"));
    Definition sketch = ElectionFile.sketch(file);
    List<Wording> wordings = sketch.wordings();
    LocalElection election =
        LocalElection.offline(3, 4)
            .members(2)
            .title(sketch.title())
            .questions(sketch.questions())
            .rules(sketch.parameters().layout().rules())
            .languages(
                new Languages(wordings.getFirst().language(), wordings.subList(1, wordings.size())))
            .create(file.resolveSibling("made"));
    System.out.print(election.credentials().credential(0).code(election.folder().manifest()));
  }
}
