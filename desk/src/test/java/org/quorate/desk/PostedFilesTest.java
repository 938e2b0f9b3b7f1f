package org.quorate.desk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PostedFilesTest {
  @TempDir Path uploads;

  private static byte[] form(byte[] file) {
    return ("--edge\r\nContent-Disposition: form-data; name=\"text\"\r\n\r\na\r\nb\r\n"
            + "--edge\r\nContent-Disposition: form-data; name=\"file\"; filename=\"../x\"\r\n\r\n"
            + new String(file, ISO_8859_1)
            + "\r\n--edge--\r\n")
        .getBytes(ISO_8859_1);
  }

  private PostedFiles read(byte[] form) throws IOException {
    return PostedFiles.read(
        new ByteArrayInputStream(form), "multipart/form-data; boundary=edge", uploads, 1024);
  }

  @Test
  void aFileArrivesByteForByteAndADamagedFormLeavesNothing() throws IOException {
    Random random = new Random(1);
    byte[] tricky = {'\r', '\n', '-', 'e', 0, -1};
    for (int run = 0; run < 300; run++) {
      byte[] file = new byte[1 + random.nextInt(run % 50 == 0 ? 200_000 : 12)];
      for (int i = 0; i < file.length; i++) {
        file[i] = tricky[random.nextInt(tricky.length)];
      }
      byte[] whole = form(file);
      try (PostedFiles form = read(whole)) {
        assertEquals(Map.of("text", "a\nb"), form.fields());
        assertArrayEquals(file, Files.readAllBytes(requireNonNull(form.files().get("file"))));
      }
      byte[] cut = Arrays.copyOf(whole, random.nextInt(whole.length - 4));
      assertThrows(IllegalArgumentException.class, () -> read(cut));
      whole[random.nextInt(140)] = (byte) random.nextInt();
      try (PostedFiles form = read(whole)) {
        assertTrue(form.files().size() <= 1);
      } catch (IllegalArgumentException refused) {
        assertTrue(String.valueOf(refused.getMessage()).startsWith("this form cannot be read"));
      }
      assertTrue(PathUtils.isEmptyDirectory(uploads));
    }
  }
}
