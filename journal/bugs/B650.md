# B650: A second request for a member silently replaces the first

State: fixed

- **Found by:** a model, as a new user of the help desk.
- **How it showed:** One clerk asked for a new address, and another for a new name. Both were told that it waited for approval, and only the second did.
- **Cause:** The register keeps one request for each member, and took the newer.
- **Fix:** A second request is refused until the first is approved or declined.
- **Test:** `DeskPagesTest.aWaitingRequestIsNotOverwrittenNorApprovedOnceItsClerkHasGone`.
- **Cost:** A clerk declines her own request to mend it.
