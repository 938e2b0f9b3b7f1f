package org.quorate.organiser.desk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quorate.organiser.mail.CodeDeliveries;
import org.quorate.organiser.prepare.DeskJob;
import org.quorate.organiser.prepare.OrganiserSteps;
import org.quorate.organiser.registrar.CodeState;
import org.quorate.organiser.registrar.DeskRefusal;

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
              OrganiserSteps.LettersFor.values(),
              CodeDeliveries.Route.values(),
              DeskRefusal.Reason.values(),
              DeskBook.Act.values(),
              DeskBook.Ending.values())
          .flatMap(Arrays::stream)
          .forEach(key -> assertFalse(words.get(key).isEmpty()));
    }
  }
}
