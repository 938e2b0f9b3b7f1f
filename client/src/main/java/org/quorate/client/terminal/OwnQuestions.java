package org.quorate.client.terminal;

import java.util.ArrayList;
import java.util.List;
import org.quorate.election.SafeText;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.Sections;

/**
 * The questions that one member answers.
 *
 * @param places each one's place among all the election's
 * @param notes what she is told of her section and weight
 */
record OwnQuestions(BallotLayout layout, List<Integer> places, List<String> notes) {
  /** A registrar's index gets the last band's, so that it is the sealer who refuses her code. */
  static OwnQuestions of(Parameters parameters, int member) {
    int number = parameters.band(Math.min(member, parameters.voters() - 1));
    Sections sections = parameters.sections();
    Sections.Band band = sections.bands().get(number);
    List<String> notes = new ArrayList<>();
    if (sections.sections().size() > 1) {
      notes.add("Your section: " + SafeText.blanked(sections.name(band.section())) + ".");
    }
    if (sections.isWeighted()) {
      notes.add("Votes that your ballot counts as: " + band.weight() + ".");
    }
    if (band.isPublic()) {
      notes.add("In this election, the published result may show how you voted.");
    }
    BallotShape shape = parameters.shapeOfBand(number);
    return new OwnQuestions(shape.layout(), shape.questions(), notes);
  }
}
