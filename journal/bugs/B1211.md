# B1211: Two registrars can end with different ids for one member

State: fixed

- **Found by:** `RegistrarModelTest`, in 3 of 80 seeds.
- **How it showed:** The first registrar gave `--new-id` while she still held her half of a plain replacement. The second then knew no such member, and could sign no new code for her.
- **Cause:** The command handed out the held code, and changed the id with no request.
- **Fix:** With two registrars a new id always takes an amendment.
- **Test:** `WithdrawnRequestTest.aNewIdThatIsGivenOnlyInTheLastStepReachesBothFiles`.
- **Cost:** One more spare in that case.
