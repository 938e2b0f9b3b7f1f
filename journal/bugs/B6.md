# B6: A decided ballot gets a "verified" ack unverified

State: fixed

- **Found by:** a model, in the project's own journal.
- **How it showed:** by reading: a liar could get a certificate for a forged ballot of a member who had voted, and have it logged after a restore that lacked her ballot.
- **Cause:** an entry that the log had decided was admitted with no check, whatever its kind.
- **Fix:** decided ballots are verified, and other decided entries have their signatures checked, like any other. A ballot past the roll is refused as invalid.
- **Test:** `LyingOriginTest.aForgedBallotOfAMemberWhoHasVotedIsNotVouchedFor` and `aForgedAmendmentThatTheLogHasNoRoomForIsNotVouchedFor`, which got 200 in place of 422. It had no reproduction before.
- **Cost:** not measured. A duplicate that is not in the cache of valid ballots is verified again.
