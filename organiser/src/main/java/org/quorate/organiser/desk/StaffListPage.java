package org.quorate.organiser.desk;

import java.io.IOException;
import java.util.Map;
import java.util.stream.Stream;
import org.quorate.base.Require;

/** The organiser's page of who may sign in. It does what {@code desk add} and {@code remove} do. */
record StaffListPage(DeskBook book) {
  void show(PageCall call, Staff self) throws IOException {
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
            .map(role -> Map.of("value", role.name(), "label", call.words.get(role)))
            .toList());
    call.show("staff");
  }

  void add(PageCall call, Staff self) throws IOException {
    Require.that(call.field("limit").matches("\\d{1,9}"), "give the limit as a whole number.");
    String password = Staff.newPassword();
    Staff added =
        Staff.of(
            otherName(call, self),
            Staff.Role.valueOf(call.field("role")),
            Integer.parseInt(call.field("limit")),
            password);
    book.change(
        self.name(),
        DeskBook.Act.ADD_STAFF,
        added.name(),
        DeskBook.Allowance.UNLIMITED,
        () -> book.add(added));
    call.model.put("added", Map.of("name", added.name(), "password", password));
    show(call, self);
  }

  void remove(PageCall call, Staff self) throws IOException {
    String name = otherName(call, self);
    book.change(
        self.name(),
        DeskBook.Act.REMOVE_STAFF,
        name,
        DeskBook.Allowance.UNLIMITED,
        () -> book.remove(name));
    call.redirect("/staff");
  }

  /** So that the last organiser cannot lock herself out. */
  private static String otherName(PageCall call, Staff self) {
    String name = Staff.plain(call.field("name"));
    Require.that(!name.equals(self.name()), "another organiser must change your own sign-in.");
    return name;
  }
}
