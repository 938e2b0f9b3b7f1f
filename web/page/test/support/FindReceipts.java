import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import org.quorate.voter.terminal.Pasted;

/** For each line of a file, a text in base64, prints the receipt that the command finds, or "-". */
final class FindReceipts {
  public static void main(String[] args) throws Exception {
    for (String line : Files.readAllLines(Path.of(args[0]))) {
      try {
        byte[] found = Pasted.receipt(new String(Base64.getDecoder().decode(line), UTF_8));
        System.out.println(Base64.getEncoder().encodeToString(found));
      } catch (IllegalArgumentException refused) {
        System.out.println("-");
      }
    }
  }
}
