# B67: Letters mix two addresses, or lose the street

State: fixed

- **Found by:** a model, as the tester of the organiser's tools.
- **How it showed:** A new `Street, City, Postal code` was printed above the old address's lines. A seldom filled `Correspondence address` took the street off every other letter.
- **Cause:** Only the street was mapped to an earlier column. One kind of address was chosen for the whole list.
- **Fix:** A street that comes with more of an address blanks every earlier postal cell, and each part goes to its own column. Each member gets the best kind in which she has a street, and kinds that have streets are never joined.
- **Test:** `DetailsTest.aNewAddressIsNeverMixedWithTheOldOne` and `LettersTest.eachLetterHasAWholeAddressOfOneKindOrItsMemberIsNamed`. Both failed before.
- **Cost:** None.
