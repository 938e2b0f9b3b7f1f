package org.quorate.desk.prepare;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.quorate.mail.CodeDeliveries;
import org.quorate.mail.SentCodes;
import org.quorate.mail.VotingState;
import org.quorate.protocol.definition.Manifest;
import org.quorate.registrar.CorrectedAddresses;
import org.quorate.registrar.RegisterSession;

/**
 * The register and the logs of mails and letters, once the codes are out. It reads each again only
 * when it has changed. Thread-safe.
 */
final class CodeRecords {
  private record Read(long bytes, SentCodes codes) {}

  final RegisterSession desk;
  final CorrectedAddresses register;
  private final OfficeFolder folder;
  private final Manifest manifest;
  private final Map<Path, Read> logs = new HashMap<>();

  CodeRecords(OfficeFolder folder, RegisterSession desk) {
    this.folder = folder;
    this.desk = desk;
    manifest = desk.board().manifest();
    register = new CorrectedAddresses(desk);
  }

  private synchronized SentCodes read(Path log) throws IOException {
    long bytes = log.toFile().length();
    Read last = logs.get(log);
    if (last == null || last.bytes != bytes) {
      last = new Read(bytes, SentCodes.in(log, manifest));
      logs.put(log, last);
    }
    return last.codes;
  }

  /** Once the file of codes has gone, a log that never saw a whole mailing proves nothing. */
  CodeDeliveries deliveries(VotingState voting) throws IOException {
    SentCodes mails = read(folder.sentLog);
    return new CodeDeliveries(
        manifest.definition().members(),
        mails,
        read(folder.lettersLog),
        Files.exists(folder.codes) || mails.knowsEveryone(),
        register,
        voting);
  }

  int nextRound() throws IOException {
    return read(folder.sentLog).nextRound();
  }
}
