# Envelopes and new codes

The portal and "Send my code again" each replace a member's code, and that voided an envelope that she had posted ([B937](bugs/B937.md)). Nobody can warn her with certainty, since envelopes are listed only after the close.
The vote had to survive, a stolen letter had still to be cancelled, and nobody may count twice.

| option | for | against |
|---|---|---|
| Warn before each new code | Small. | She still loses her vote by a click. |
| Send her the same code again | No amendment. | The register erases each code that it has sent, so that its file cannot vote. |
| A flag in the amendment that keeps or cancels the letter | One step, at the desk too. | A new log entry for every reader, which an election that is already signed could not use. |
| The registrar gives the paper officer a list of cancelled letters | No change to the log. | One more file that can be stale or forgotten. |
| **Follow the log's replacements.** One amendment names her old index and her new one, and `envelopes` lists the new one | No format, verifier or register changes. The rule that an index counts once, and not beside an online ballot, then covers all her letters. | Cancelling is two commands, `revoke` and `add`, which the log does not link. It uses up a revocation, and the desk has no page for it. |

The last was built first. [New elections](signed-envelopes.md) have the flag as well. She can also override a stolen letter herself, by voting online or with a newer letter.

A move is a replacement too. Her paper is counted with her new weight if it is the very paper of her new band. Otherwise it is set aside.
At first a paper with fewer questions counted too, and filled a minimum while it hid nobody ([B1049](bugs/B1049.md)).

## Letters that promised the opposite

Letters of `7191dd6e` say that a new code voids the envelope, and each letter must keep its word ([B1050](bugs/B1050.md)).

| option | against |
|---|---|
| A term in the definition, or an option of `paper sort` | One election can have letters of both releases. |
| Another first letter in the code | Whoever holds a cancelled letter could write the other one. |
| **Another label in the code's hash** | A person cannot tell the rule from the code, and a guess is right once in 2^39 tries, not 2^40. |
