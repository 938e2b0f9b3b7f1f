package org.quorate.desk;

import java.io.IOException;
import java.util.Map;
import java.util.stream.Stream;
import org.quorate.base.Require;

/** The organiser's page of who may sign in. It does what {@code desk add} and {@code remove} do. */
record StaffListPage(
    StaffStore book, BookJournal journal, RecentValues<Map<String, String>> given) {
  void show(PageCall call, Staff self, int status) throws IOException {
    call.model.put(
        "people",
        book.staff().stream()
            .map(
                one ->
                    Map.of(
                        "name",
                        one.name(),
                        "role",
                        call.words.get(one.role()),
                        "limit",
                        one.limit(),
                        "isSelf",
                        one.equals(self)))
            .toList());
    call.model.put(
        "roles",
        Stream.of(Staff.Role.values())
            .map(
                role ->
                    Map.of(
                        "value",
                        role.name(),
                        "label",
                        call.words.get(role),
                        "isChosen",
                        status != 200 && role.name().equals(call.field("role"))))
            .toList());
    given
        .get(self.name() + " " + call.field("given"))
        .ifPresent(added -> call.model.put("added", added));
    boolean isRefused = status != 200;
    call.model.put(
        "form",
        Map.of(
            "name",
            isRefused ? call.field("name") : "",
            "limit",
            isRefused ? call.field("limit") : ""));
    call.show(status, "staff");
  }

  /** A role or a limit that is left empty stays as it was. */
  void add(PageCall call, Staff self) throws IOException {
    String role = call.field("role");
    String limit = call.field("limit");
    Require.that(limit.matches("\\d{0,9}"), "give the limit as a whole number.");
    String name = otherName(call, self);
    String password = Staff.newPassword();
    Staff added =
        book.add(
            self.name(),
            name,
            password,
            role.isEmpty() ? null : Staff.Role.valueOf(role),
            limit.isEmpty() ? null : Integer.valueOf(limit));
    journal.level();
    // By way of an address, so that a reload makes no other password.
    String key = PageCall.randomName();
    given.put(self.name() + " " + key, Map.of("name", added.name(), "password", password), 0);
    call.redirect("/staff?given=" + key);
  }

  void remove(PageCall call, Staff self) throws IOException {
    book.remove(self.name(), otherName(call, self));
    String trouble = journal.tryToLevel();
    Require.that(trouble.isEmpty(), BookJournal.unstoredRemoval(trouble));
    call.redirect("/staff");
  }

  /** So that the last organiser cannot lock herself out. */
  private static String otherName(PageCall call, Staff self) {
    String name = Staff.plain(call.field("name"));
    Require.that(!name.equals(self.name()), "another organiser must change your own sign-in.");
    return name;
  }
}
