package org.quorate.organiser.registrar;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quorate.base.Require;
import org.quorate.client.orders.AmendmentList;
import org.quorate.client.reading.CertifiedLog;
import org.quorate.client.reading.Entries;
import org.quorate.client.reading.PublicRecord;
import org.quorate.client.reading.Tail;
import org.quorate.organiser.DisplayText;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.entries.Amendment;

/**
 * Revocations that a registrar names, and that her backup lacks. Each is of the code that the
 * member has in the copy of the record, which may be newer than the backup's.
 */
final class RecalledRevocations {
  private static final int THREADS = 4;

  private final Manifest manifest;
  private final List<String> ids;

  /** What took the place of each revoked code: another, or {@link Amendment#NONE}. */
  private final Map<Integer, Integer> successors = new HashMap<>();

  /** It reads the whole copy, unless no member is named. */
  RecalledRevocations(
      Manifest manifest, Collection<String> ids, PublicRecord copy, CertifiedLog log)
      throws IOException {
    this.manifest = manifest;
    this.ids = ids.stream().map(id -> Holder.named(id, "", "").id()).distinct().toList();
    if (!ids.isEmpty()) {
      log.read(0, log.size(), THREADS, Entries::entries, this::note);
      note(Tail.in(copy, log.size()));
    }
  }

  private void note(List<byte[]> entries) {
    entries.stream()
        .filter(Format.AMENDMENT::begins)
        .map(Amendment::claimed)
        .filter(one -> one.revoke() != Amendment.NONE)
        .forEach(one -> successors.putIfAbsent(one.revoke(), one.activate()));
  }

  /** Call it once. It refuses a member whom the copy shows as revoked already. */
  List<AmendmentList.Signed> signedBy(Register register) {

    List<AmendmentList.Signed> all = new ArrayList<>();
    for (String id : ids) {
      int code =
          register
              .find(id)
              .filter(Holder::hasCode)
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          "this file has no code of %s to revoke."
                              .formatted(DisplayText.quoted(id))))
              .index();
      for (Integer next; (next = successors.remove(code)) != null; ) {
        code = next;
      }
      Require.that(
          code != Amendment.NONE,
          "the copy shows "
              + DisplayText.quoted(id)
              + " as taken off the roll already, so leave her out. If she was added again, this file cannot tell which code she got.");
      Amendment one = new Amendment(code, Amendment.NONE);
      all.add(new AmendmentList.Signed(one, true, register.signer.signature(one)));
    }
    return all;
  }
}
