package org.quorate.organiser.desk;

import java.time.InstantSource;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps what was typed into a form in memory, so that an address can bring it back without holding
 * it.
 */
final class KeptTyping {
  static final String FIELD = "typed";

  private record Kept(String page, Map<String, String> fields) {}

  private final RecentValues<Kept> forms;

  KeptTyping(InstantSource clock) {
    forms = new RecentValues<>(SignIns.LONGEST, clock);
  }

  /** Returns its key. */
  String keep(PageCall call) {
    String key = PageCall.randomName();
    Map<String, String> fields = new LinkedHashMap<>(call.fields());
    forms.put(
        key, new Kept(pageOf(call), fields), fields.toString().length() + 100L * fields.size());
    return key;
  }

  /** The page that has the form which was posted. */
  static String pageOf(PageCall call) {
    return switch (call.path()) {
      case "/correct", "/new-code" -> "/member";
      case "/approve", "/decline" -> "/approvals";
      case "/staff", "/staff/remove" -> "/staff";
      case String path when path.matches("/add|/prepare/[a-z]+") -> path;
      default -> "/";
    };
  }

  /** The address of that page, with her typing in it. */
  String addressOf(String key) {
    return forms.get(key).map(kept -> kept.page + "?" + FIELD + "=" + key).orElse("/");
  }

  /**
   * Gives a request for such an address the fields. They only fill the page, and change nothing.
   */
  boolean restore(PageCall call) {
    Optional<Kept> kept = call.isPost() ? Optional.empty() : forms.get(call.field(FIELD));
    kept.ifPresent(form -> call.addFields(form.fields));
    return kept.isPresent();
  }
}
