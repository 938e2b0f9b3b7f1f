# B2011: A code that only the board knows of cannot be revoked

State: open

- **Found by:** a model, reading which fault tests went with `roll correct --spare`.
- **How it shows:** A member gets a new code, or is added. Then the registrar's newest file and the journal at every authority are lost, and she goes on from an older copy. That member's code can vote, but the registrar can neither revoke nor replace it. Every command and each page of the desk says that the board has changes which the journal lacks.
- **Cause:** The board names no member. Release 0.6.0 followed a member's codes along the board's amendments, and could be told who held a spare ([B1701](B1701.md)). That went when [the journal](../the-register-as-a-cache.md) made the loss of her file alone harmless.
- **Test:** `OldCopyTest.aCodeThatOnlyTheBoardKnowsOfCanBeRevoked` is expected to fail. It plays a replacement.
- **Why it stays:** The fix must turn the board's amendments into the journal's lines, which is not built.
