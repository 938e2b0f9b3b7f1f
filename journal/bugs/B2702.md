# B2702: One host's refusal makes the organiser withdraw a signed vote

State: fixed

- **Found by:** a model, in reading the organiser's set-up. No release had it.
- **How it shows:** A host misses the last step, and drops the vote. When the organiser asks again, she withdraws it everywhere, though members may be voting. Hosts that have yet to start erase their keys. She also deletes her request, without which her desk cannot ask the hosts for a later close.
- **Cause:** A refusal was taken to mean that no vote could come of the request, which is true only until the manifest is signed.
- **Fix:** She never withdraws a signed vote. She starts the other hosts, and then says who has dropped it.
- **Test:** `HostCallsTest.aHostThatDropsASignedVoteDoesNotMakeTheOrganiserWithdrawIt`.
