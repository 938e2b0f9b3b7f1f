# B1706: With two registrars, a list of revocations that withdraws an addition is refused whole

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** The list had a member, and a newcomer whose addition the second registrar had never begun. The first withdrew the addition and requested the revocation. The second's same command said "there is no member", and revoked nobody. So did the first's when she ran it again.
- **Cause:** An unknown id stops a whole list, and neither file then had the newcomer.
- **Fix:** The first passes over an addition that she has withdrawn. The second names an unknown id for which nothing is requested, revokes the others, and exits with 1, since it may be a typing mistake.
- **Test:** `WithdrawnRequestTest.aListThatWithdrawsAnAdditionStillRevokesTheOthers`.
- **Cost:** None.
