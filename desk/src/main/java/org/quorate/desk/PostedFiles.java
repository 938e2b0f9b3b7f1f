package org.quorate.desk;

import static java.nio.charset.StandardCharsets.UTF_8;

import jakarta.activation.DataSource;
import jakarta.mail.MessagingException;
import jakarta.mail.internet.ContentDisposition;
import jakarta.mail.internet.MimeBodyPart;
import jakarta.mail.internet.MimeMultipart;
import jakarta.mail.util.SharedFileInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.input.BoundedInputStream;
import org.quorate.base.Require;

/**
 * A form that may hold files (multipart/form-data), spooled to a folder that closing deletes.
 *
 * @param files by field, those that she chose
 */
record PostedFiles(Path folder, Map<String, String> fields, Map<String, Path> files)
    implements Closeable {

  /** Room for the largest election file, as text or as fields. */
  private static final int MAX_TEXT_BYTES = 2 << 20;

  static PostedFiles read(InputStream body, String type, Path uploads, int mostMebibytes)
      throws IOException {
    var form =
        new PostedFiles(
            Files.createTempDirectory(uploads, ""), new LinkedHashMap<>(), new HashMap<>());
    try {
      form.take(body, type, (long) mostMebibytes << 20);
      return form;
    } catch (IOException | MessagingException | IllegalArgumentException e) {
      form.close();
      throw new IllegalArgumentException("this form cannot be read: " + e.getMessage(), e);
    }
  }

  private void take(InputStream body, String type, long mostBytes)
      throws IOException, MessagingException {
    Path whole = folder.resolve("form");
    long size =
        Files.copy(
            BoundedInputStream.builder().setInputStream(body).setMaxCount(mostBytes + 1).get(),
            whole);
    Require.that(size <= mostBytes, "it is over " + (mostBytes >> 20) + " MiB.");
    // With a shared stream the parser keeps each part's place, and not its bytes.
    try (SharedFileInputStream spooled = new SharedFileInputStream(whole.toFile(), 1 << 16)) {
      MimeMultipart parts = new MimeMultipart(new Source(spooled, type));
      int room = MAX_TEXT_BYTES;
      for (int p = 0; p < parts.getCount(); p++) {
        MimeBodyPart part = (MimeBodyPart) parts.getBodyPart(p);
        var about =
            new ContentDisposition(String.valueOf(part.getHeader("Content-Disposition", null)));
        String name = String.valueOf(about.getParameter("name"));
        try (InputStream content = part.getRawInputStream()) {
          if (about.getParameter("filename") == null) {
            byte[] text = content.readNBytes(room + 1);
            room -= text.length;
            Require.that(room >= 0, "its texts are over 2 MiB.");
            fields.put(name, PageCall.tidy(new String(text, UTF_8)));
          } else if (Files.copy(content, folder.resolve("upload-" + p)) > 0
              || !about.getParameter("filename").isEmpty()) {
            files.put(name, folder.resolve("upload-" + p));
          }
        }
      }
      Require.that(parts.isComplete(), "it was cut short.");
    }
  }

  private record Source(InputStream body, String type) implements DataSource {
    @Override
    public InputStream getInputStream() {
      return body;
    }

    @Override
    public OutputStream getOutputStream() throws IOException {
      throw new IOException("a form is only read");
    }

    @Override
    public String getContentType() {
      return type;
    }

    @Override
    public String getName() {
      return "form";
    }
  }

  @Override
  public void close() throws IOException {
    PathUtils.deleteDirectory(folder);
  }
}
