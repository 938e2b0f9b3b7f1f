package org.quorate.organiser;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.quorate.base.PendingFile;

/** A mail-merge file of the codes from {@code roll replace} or {@code roll add}. */
public record NewCodesFile(Path out, Links links) implements Amender.Delivery {
  /** Fails before anything is amended if the file could not be made. */
  public static NewCodesFile at(Path out, Links links) throws IOException {
    if (Files.exists(out)) {
      throw new FileAlreadyExistsException(out.toString());
    }
    PendingFile.openSecret(out).close();
    return new NewCodesFile(out, links);
  }

  @Override
  public void deliver(List<Amender.NewCode> codes) throws IOException {
    if (codes.isEmpty()) {
      return;
    }
    try (PendingFile file = PendingFile.openSecret(out)) {
      Csv csv = new Csv(file.stream(), "member_id", "name", "email", "code", "link", "language");
      for (Amender.NewCode fresh : codes) {
        Holder holder = fresh.holder();
        csv.row(
            holder.id(),
            holder.name(),
            CodesFile.addressCell(holder.email()),
            fresh.code(),
            links.to(fresh.code(), holder.language()),
            holder.language());
      }
      csv.flush();
      file.commitNew();
    }
  }
}
