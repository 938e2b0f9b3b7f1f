package org.quorate.desk;

import java.time.InstantSource;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps what was typed into a form in memory, so that an address can bring it back without holding
 * it. Only whoever typed it gets it back.
 */
final class KeptTyping {
  static final String FIELD = "typed";

  /** In each form, the name of her to whom it was shown. It outlasts her sign-in. */
  static final String TYPIST = "typist";

  private record Kept(String typist, String base, String page, Map<String, String> fields) {}

  private final RecentValues<Kept> forms;

  KeptTyping(InstantSource clock) {
    forms = new RecentValues<>(SignIns.LONGEST, clock);
  }

  /** Returns its key. */
  String keep(PageCall call, String typist) {
    String key = PageCall.randomName();
    Map<String, String> fields = new LinkedHashMap<>(call.fields());
    forms.put(
        key,
        new Kept(typist, call.base, pageOf(call), fields),
        fields.toString().length() + 100L * fields.size());
    return key;
  }

  /** The page that has the form which was posted. */
  static String pageOf(PageCall call) {
    return switch (call.path()) {
      case "/correct", "/new-code" -> "/member";
      case "/approve", "/decline" -> "/approvals";
      case "/staff", "/staff/remove" -> "/staff";
      case String path when path.matches("/add|/votes|/organisations|/prepare/[a-z]+") -> path;
      default -> "/";
    };
  }

  /** The address of that page, with her typing in it. */
  String addressOf(String key, String name) {
    return find(key, name).map(kept -> kept.base + kept.page + "?" + FIELD + "=" + key).orElse("/");
  }

  /**
   * Gives a request for such an address the fields. They only fill the page, and change nothing.
   */
  boolean restore(PageCall call, String name) {
    Optional<Kept> kept =
        find(call.field(FIELD), name).filter(form -> !call.isPost() && form.base.equals(call.base));
    kept.ifPresent(form -> call.addFields(form.fields));
    return kept.isPresent();
  }

  private Optional<Kept> find(String key, String name) {
    return forms.get(key).filter(kept -> kept.typist.equals(name));
  }

  boolean isOf(String key, String name) {
    return find(key, name).isPresent();
  }
}
