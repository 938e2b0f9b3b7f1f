# S6: Suspicions about the help desk and the mailer

State: fixed

- **Found by:** models, by reading, as the testers of the organiser's tools and of secrecy.
- **How it showed:** All were true. `roll add` of a revoked id kept the earlier holder's address (see B113). A mail log with CR LF was cut short, and a relay's refusal could put a code into the list of failures (see B50). Between the deadline and the close, `roll replace` and `roll add` made codes that could not vote, and could revoke that of a member who was voting in the grace. `mail send` warned of a silent board only at its start.
- **Cause:** The help desk asked only whether the close was logged. The mailer's later looks dropped every failure.
- **Fix:** No new code is made once the deadline in force has passed by the registrar's clock. The first fix let a change that was begun in time through, as a tester found. The mailer warns each time that the board falls silent.
- **Test:** `OneCodeEachTest.noCodeIsMadeOnceTheDeadlineInForceHasPassed` failed, since nothing was refused, and so did `aChangeThatWasBegunInTimeIsNotPostedAfterTheDeadline`. `MailCommandTest.theBoardDecidesWhichCodesGoOutAndUntilWhen` waits for the warning; with that taken out, it times out there.
- **Cost:** After an outage over the deadline, the help desk must wait until the extension is logged.
