package org.quorate.desk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quorate.desk.prepare.DeskJob;
import org.quorate.desk.prepare.OrganiserSteps;
import org.quorate.desk.prepare.VoteSummary;
import org.quorate.mail.CodeDeliveries;
import org.quorate.registrar.CodeState;
import org.quorate.registrar.DeskRefusal;

class DeskWordsTest {
  @Test
  void everyLanguageHasWordsForEverything() {
    for (DeskWords words : DeskWords.LANGUAGES) {
      assertEquals(DeskWords.LANGUAGES.getFirst().all().keySet(), words.all().keySet());
      Stream.<Enum<?>[]>of(
              CodeState.values(),
              Staff.Role.values(),
              OrganiserSteps.Step.values(),
              DeskJob.State.values(),
              VoteSummary.Stage.values(),
              OrganiserSteps.LettersFor.values(),
              CodeDeliveries.Route.values(),
              DeskRefusal.Reason.values(),
              StaffStore.Act.values(),
              StaffStore.Ending.values())
          .flatMap(Arrays::stream)
          .forEach(key -> assertFalse(words.get(key).isEmpty()));
    }
  }
}
