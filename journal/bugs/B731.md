# B731: A withheld question's stand-in can be the real paper

State: fixed

- **Found by:** a model, as a reviewer, before release.
- **How it showed:** One paper scored 20 options that were level online, for 10 places. The signed file held all 20 of its scores, though the decision shows only which ten it put higher.
- **Cause:** The walk began at the real papers, and tried only wholly new answers. Where a paper decides many places, none of those keeps the decision, so it never moved.
- **Fix:** Half of the steps are now small: one score, two ranks, or one or two boxes.
- **Test:** `PaperPrivacyTest.aPaperThatDecidesManyPlacesIsNotItsOwnStandIn`. Before the fix every score was hers.
- **Cost:** No stored format changed. There is still no proof that the walk forgets where it began, above all where the decision is a tie of many options.
