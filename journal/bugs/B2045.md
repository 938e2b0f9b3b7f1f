# B2045: The organiser's pages miss what has changed since the codes were made

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** A member who got a new code and then lost her e-mail address had no letter, and was not named. After an extension, page 3 and the preview had the old deadline. After the close, page 6 offered to close. A passed opening was noted only at the foot of page 3. With 1,800 sections she was told to shorten the questions.
- **Cause:** Each read the file of codes or the election file alone. The advice on size counted the sections' bands, and not their names.
- **Fix:** Letters name such members from the register. The pages read one `VotingState`. Every page before the codes warns of a passed opening. The advice goes by the sections' whole size.
- **Test:** `DeskStepsTest`, `DeskPrepareTest.anOrganiserGoesFromAListToAPublishedResult`, `SectionTablesTest.tooManySectionsAreNamedAsTheCause`.
- **Cost:** None.
