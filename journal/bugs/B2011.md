# B2011: A code that only the board knows of cannot be revoked

State: fixed

- **Found by:** a model, reading which fault tests went with `roll correct --spare`.
- **How it showed:** A member got a new code, or was added. Then the registrar's newest file and the journal at every authority were lost, and she went on from an older copy. That member's code could vote, but the registrar could neither revoke nor replace it.
- **Cause:** The board names no member. Release 0.6.0 followed a member's codes along the board's amendments, and could be told who held a spare ([B1701](B1701.md)). That went when [the journal](../the-register-as-a-cache.md) made the loss of her file alone harmless.
- **Fix:** `BoardOnlyChanges` does both again, with the journal's line that 0.6.0 wrote. Only `roll repost` follows, where in 0.6.0 every command did. So a command that sees another copy's change on the board before it has fetched that change still writes no member's line for it.
- **Test:** `OldCopyTest.aCodeThatOnlyTheBoardKnowsOfCanBeRevoked` and `aLateMemberWhomOnlyTheBoardKnowsOfCanBeNamed`.
- **What no design mends:** If nobody knows which late member holds a spare, her code cannot be changed.
