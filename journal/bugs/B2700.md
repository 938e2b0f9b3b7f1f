# B2700: Hosts erase the only keys that can count receipted ballots

State: fixed

- **Found by:** a model, in reviewing the fix of [B2600](B2600.md). No release had it.
- **How it shows:** Members vote and get receipts. The board then stalls, as when a disk quota fills or two of four replicas are gone. Thirty days after the day of erasing, every authority erases its secrets, and the ballots can never be counted. Two jumps of a clock did the same.
- **Cause:** A timer stood in for the knowledge that no count is needed. It also ran on while the host was down.
- **Fix:** [An authority with no result erases only at its operator's word](../standing-service.md#crashes). The timer and `host keep` are deleted. The vote still has trouble, raises the alert, and counts towards `--most-votes`.
- **Test:** `InterruptedSetUpTest.noTimeErasesTheSecretsOfAVoteWithNoResult`, and `HostCallsTest`.
