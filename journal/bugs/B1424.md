# B1424: Overview counts a failed mail after its member was reached

State: fixed

- **Found by:** a model, as what the fix of [B1128](B1128.md) left.
- **How it showed:** A member's mail was refused, her address was corrected, and the next mailing reached her. Overview still had one failed mail.
- **Cause:** `mail.sent` knew a message only by a hash of her id, address and code. Nothing in it linked her second message to her first.
- **Fix:** A failure's line says whose it is, by her roll index or a hash of her id, and her next message of that kind takes its place. Overview also leaves out a failure whose code has since voted or been replaced.
- **Test:** `RelayTroubleTest.aFailureIsNoLongerCountedOnceItsMemberIsReached`, seen failing, and `DeskPagesTest.overviewDropsAFailedMailOnceTheDeskHasReachedHer`.
- **Cost:** The log has version 3, which `7191dd6e` cannot read. Lines that an earlier release wrote name nobody, so they are counted as they were.
