package org.quorate.registrar.changes;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.quorate.base.SecretDraft;
import org.quorate.election.Progress;
import org.quorate.memberlist.Headings;
import org.quorate.memberlist.MemberList;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.issue.CodesFile;
import org.quorate.registrar.issue.Links;

/** A mail-merge file of the codes from {@code roll replace} or {@code roll add}. */
public record NewCodesFile(Path out, Links links) implements Amender.Delivery {
  /** Fails before anything is amended if the file could not be made. */
  public static NewCodesFile at(Path out, Links links) throws IOException {
    SecretDraft.open(out).close();
    return new NewCodesFile(out, links);
  }

  @Override
  public Optional<Path> file() {
    return Optional.of(out);
  }

  @Override
  public Optional<Earlier> earlier() throws IOException {
    if (!Files.exists(out)) {
      return Optional.empty();
    }
    if (!CodesFile.isOne(out)) {
      throw new FileAlreadyExistsException(out.toString());
    }
    Set<String> codes = new HashSet<>();
    MemberList.of(out)
        .forEach(
            "Reading " + out, Progress.NONE, row -> codes.add(row.cell(CodesFile.CODE_COLUMN)));
    return Optional.of(new Earlier(out, codes));
  }

  @Override
  public void deliver(List<Amender.NewCode> codes) throws IOException {
    deliver(codes, () -> {});
  }

  @Override
  public void deliver(List<Amender.NewCode> codes, SecretDraft.Step leaving) throws IOException {
    if (codes.isEmpty()) {
      return;
    }
    Map<String, String> all = new LinkedHashMap<>();
    for (List<String> own :
        codes.stream().map(c -> c.holder().details().headings()).distinct().toList()) {
      own.forEach(heading -> all.putIfAbsent(Headings.key(heading), heading));
    }
    List<String> headings = new ArrayList<>(all.values());
    int language = Headings.surest(Headings.LANGUAGE, headings);
    if (language < 0 && codes.stream().anyMatch(c -> !c.holder().language().isEmpty())) {
      language = headings.size();
      headings.add("language");
    }
    try (SecretDraft file = SecretDraft.open(out)) {
      CodesFile csv = new CodesFile(file.stream(), headings, links, codes.getFirst().registrar());
      for (Amender.NewCode fresh : codes) {
        MemberRow holder = fresh.holder();
        List<String> cells = new ArrayList<>(headings.stream().map(holder.details()::get).toList());
        if (language >= 0) {
          cells.set(language, holder.language());
        }
        csv.add(holder, fresh.code(), cells);
      }
      csv.flush();
      file.commitNewAfter(leaving);
    }
  }
}
