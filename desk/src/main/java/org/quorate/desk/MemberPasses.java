package org.quorate.desk;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.SharedRegister;

/**
 * The fields of a link or a form that let one member replace her code. They cover her code and her
 * details, so they work once, and not after a correction.
 */
final class MemberPasses {
  private final SharedRegister live;
  private final Duration life;
  private final FormSeal seal = new FormSeal();

  MemberPasses(SharedRegister live, Duration life) {
    this.live = live;
    this.life = life;
  }

  Map<String, String> issue(MemberRow member) {
    String until = String.valueOf(live.desk.clock().instant().plus(life).toEpochMilli());
    return Map.of(
        "id",
        member.id(),
        "until",
        until,
        "seal",
        firstHalf(until, member.id()) + seal.of("member", member));
  }

  /** A name that stays the same only while every pass that she was issued under it is good. */
  String series(MemberRow member) {
    return seal.of("series " + live.desk.clock().millis() / life.toMillis(), member);
  }

  /** The member whose good pass this request has. */
  Optional<MemberRow> holder(PageCall call) throws IOException {
    String given = call.field("seal");
    String first = firstHalf(call.field("until"), call.field("id"));
    if (!FormSeal.same(first, given.substring(0, given.length() / 2))
        || live.desk.clock().millis() > Long.parseLong(call.field("until"))) {
      return Optional.empty();
    }
    return live.find(call.field("id"))
        .filter(member -> FormSeal.same(first + seal.of("member", member), given));
  }

  /** It is checked before any look-up, whose time could tell who is a member. */
  private String firstHalf(String until, String id) {
    return seal.of("until " + until, id);
  }
}
