package org.quorate.desk.prepare;

import org.quorate.protocol.definition.ListColumns;

/** What a form does to the headings of sections and weights. It changes only those she retyped. */
public record ColumnsEdit(ListColumns shown, ListColumns typed) {
  public ListColumns over(ListColumns saved) {
    return new ListColumns(
        typed.section().equals(shown.section()) ? saved.section() : typed.section(),
        typed.weight().equals(shown.weight()) ? saved.weight() : typed.weight());
  }
}
