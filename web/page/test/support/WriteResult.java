import java.nio.file.Files;
import java.nio.file.Path;
import org.quorate.base.Json;
import org.quorate.results.ElectionResult;
import org.quorate.results.ResultFiles;

/** Writes the result's files beside a result.json. */
final class WriteResult {
  public static void main(String[] args) throws Exception {
    Path json = Path.of(args[0]);
    ResultFiles.write(Json.read(Files.readAllBytes(json), ElectionResult.class), json.getParent());
  }
}
