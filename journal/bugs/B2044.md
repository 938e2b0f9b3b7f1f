# B2044: Another mark in her name gets one person two codes

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** With `Sean O´Dale` on the list, `roll lookup "Sean O'Dale"` found nobody. `roll add` took him under a new id, even with the same e-mail address.
- **Cause:** Two marks joined a word, and all others parted it. An address counted only together with the name.
- **Fix:** A search tries each spelling, and a member's address is a doubt by itself. See [the decision](../who-has-a-code.md#one-person-however-she-is-typed), and [B2052](B2052.md) for what it missed.
- **Test:** `SpellingsTest.anyMarkInHerNameFindsHerAndRefusesASecondCode` and `anAddressThatIsAMembersIsADoubtUnderAnyName`.
- **Cost:** A search for a name asks the index several times for each letter. A late member of a household needs `--another-person`.
