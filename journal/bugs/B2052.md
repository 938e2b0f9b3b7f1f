# B2052: A name with ue for ü, or with two marks or spaces left out, gets a second code

State: fixed

- **Found by:** a model, by reading the fix of [B2044](B2044.md), and another as a new user.
- **How it showed:** `Mueller` was added beside `Müller`, and `Soren Vanderberg` beside `Søren van der Berg`, at a new address and with no doubt. A search for `vanderberg` found nobody.
- **Cause:** Each reading of a name had one change in all, and none changed a vowel.
- **Fix:** Each word has its own spellings, with up to two changes. See [the decision](../who-has-a-code.md#a-choice-for-each-word), and [B2053](B2053.md) for what is left.
- **Test:** `SpellingsTest.anotherSpellingAtAnotherAddressGetsNoSecondCode`.
- **Cost:** `Michal` is doubted beside a `Michael` of the same surname. The decision has the times.
