package org.quorate.voter.terminal;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.quorate.election.SafeText;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.QuestionRule;
import org.quorate.protocol.definition.Sections;

/**
 * The questions that one member answers.
 *
 * @param places each one's place among all the election's
 * @param notes what she is told of her section and weight
 * @param orders for each, the order in which she is shown its options
 */
record OwnQuestions(
    BallotLayout layout, List<Integer> places, List<String> notes, List<List<Integer>> orders) {
  /** A registrar's index gets the last band's, so that it is the sealer who refuses her code. */
  static OwnQuestions of(Manifest manifest, int member, RandomGenerator random) {
    Parameters parameters = manifest.parameters();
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
    List<QuestionRule> rules = parameters.layout().rules();
    return new OwnQuestions(
        shape.layout(),
        shape.questions(),
        notes,
        shape.questions().stream()
            .map(q -> manifest.definition().optionOrder(q, rules.get(q).options().size(), random))
            .toList());
  }
}
