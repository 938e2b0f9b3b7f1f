# Signed envelopes, a deputy, and cancelled letters

Three faults came from the first rules for paper. The paper officer could make up envelopes ([B1046](bugs/B1046.md)), nobody could stand in for her ([B1044](bugs/B1044.md)), and the log could not cancel a letter ([B1047](bugs/B1047.md)).
Each fix changes what a verifier accepts, so term `0x22` now has a version. Only the options in bold were built.

| who vouches for an envelope | against |
|---|---|
| The registrar signs the list too | A second key whose loss stops the result. |
| The label holds her voting secret, encrypted to the officer, who signs with it after the close | 26 letters, but the officer could vote online for anyone whose envelope has come. |
| A short secret on the label, and its hash in a new column of the roll | A new file in set-up, on every node and in every record. At 40 bits the officer could search for it. |
| A signature in the square, and the short code for typing | The officer would say that she typed the false ones. |
| **The member's signature, which the registrar makes as she prints the letter** | 104 letters, so envelopes are scanned. |

A signature needs no key to check, so another person can take the count over.

| who stands in | against |
|---|---|
| Nobody: decide without the paper | It loses votes. |
| The authorities sign the counts themselves | Each would see the sheet, with its withheld figures. |
| **The threshold of authorities name a key** | One command. The later signature wins, whoever made it, so this does not dismiss an officer who miscounts. |

A replacement cancels letters by **one value of its first byte**. It is still a replacement to the board, so the cap on revocations does not apply, and it passes through a restore like any other.
[The options without a new format](envelopes-and-new-codes.md) either meet that cap or need a list that can be stale.
