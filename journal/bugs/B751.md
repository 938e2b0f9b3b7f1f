# B751: At starved servers a member can lose her turn again and again

State: open

- **Found by:** a model, checking the promises. Seven authorities shared one core, and three of them lied. It ran once, before [B670](B670.md)'s fix.
- **How it showed:** Nineteen members waited 305 s, and the officer's close refused them at its limit, with a warning. Meanwhile 186 who came at least a minute later got receipts.
- **Cause:** In the three traces that were read, her commit got no answer in 8 s, at honest servers too. She then dropped the session, and stood in a line again. Why a server let her in and then took so long is not established.
- **Test:** `SlowSealerTest.sheKeepsHerOnlySessionThoughItsCommitTakesNineSeconds` is expected to fail. It covers only her side.
- **Plan:** She keeps a session until another serves her. A server lets nobody in while commits have waited long.
