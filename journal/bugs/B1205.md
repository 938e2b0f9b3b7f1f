# B1205: `roll add --another-person` waives every guard

State: fixed

- **Found by:** a model, reading the code.
- **How it showed:** A registrar who vouched for one namesake also passed any other, and the check for an old copy. [B905](B905.md) had fixed this only at the desk.
- **Cause:** The option switched the guards off.
- **Fix:** Every guard runs. A refusal lists all its doubts and notes their hashes, and the option passes only those.
- **Test:** `MemberRowTest.anotherPersonPassesOnlyTheDoubtsThatWereShown`.
- **Cost:** A command that has the option from the start is refused once.
