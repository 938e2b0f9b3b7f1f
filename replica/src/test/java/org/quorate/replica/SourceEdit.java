package org.quorate.replica;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;

/** A bug, as one edit to a copy of a source file, so that the product has no switch for it. */
public record SourceEdit(String folder, String type, String right, String wrong) {
  /** Leaves the changed classes in the folder. */
  public void compileInto(Path scratch) throws IOException {
    String module = folder.replaceFirst("/.*", "");
    Path source = Path.of("..", module, "src/main/java/org/quorate", folder, type + ".java");
    Matcher site =
        Pattern.compile(Pattern.quote(right).replace(" ", "\\E\\s+\\Q"))
            .matcher(Files.readString(source));
    if (site.results().count() != 1) {
      throw new IllegalStateException(source + " must hold exactly one: " + right);
    }
    Path copy = scratch.resolve(source.getFileName());
    Files.writeString(copy, site.replaceFirst(Matcher.quoteReplacement(wrong)));
    String classPath = System.getProperty("java.class.path");
    String[] arguments = {
      "-proc:none", "-cp", classPath, "-d", scratch.toString(), copy.toString()
    };
    if (ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments) != 0) {
      throw new IllegalStateException(this + " does not compile");
    }
  }
}
