package org.quorate.protocol.definition;

import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;

/**
 * The headings under which the member list gives each member's section and weight. They are signed,
 * so that every registrar reads the columns that the organiser meant.
 *
 * @param section empty if the list need not name sections
 * @param weight empty if the list need not give weights
 */
public record ListColumns(String section, String weight) {
  public static final ListColumns NONE = new ListColumns("", "");

  public ListColumns {
    if (!section.isEmpty()) {
      DefinitionRules.checkName(section, "the heading of the sections");
    }
    if (!weight.isEmpty()) {
      DefinitionRules.checkName(weight, "the heading of the weights");
    }
  }

  static ListColumns read(ByteReader in) {
    return new ListColumns(in.text(), in.text());
  }

  void write(ByteWriter out) {
    out.text(section).text(weight);
  }
}
