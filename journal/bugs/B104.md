# B104: The site's result never names a later wrong opening

State: fixed

- **Found by:** a model, as the tester of the clients
- **How it showed:** A third authority signed a wrong sum after the mirror had written `record/result`. `audit` excluded it, and the status page never did.
- **Cause:** The mirror wrote the file once, though `excluded` goes on changing after the first t openings. The page asked nobody else.
- **Fix:** That of [B74](B74.md): the file is written anew whenever the log grows, and the page prefers the authorities' word.
- **Test:** `FinishedSiteTest.theResultNamesALaterWrongOpening` found nobody excluded before, and so did "a wrong opening is named though the
  site's copy is older" in `result.test.ts`.
  The first reproduction now exits with 0.
- **Cost:** One audit for each later opening. Not measured.
