# B2220: With no lights, silent servers cost her many seconds each

State: open

- **Found by:** a model, porting [B950](B950.md)'s test to the new member. The first port had lights.
- **How it showed:** Three authorities are gone, each other has one server that answers, and the site has no lights. The old member had her ballot within 10 s, or 20 s with nine servers each. The new one may need a second round of the authorities, which takes up to 144 s.
  With one server each, three silent sealers in a row cost her 7 s after Cast, and up to 24 s before it.
- **Cause:** With no lights she cannot tell a dead server from a line. So she allows each silent one 3/5 of her wait so far.
- **Why it stays:** To meet the old limit she must send twelve hellos in 10 s of silence. An overloaded server is silent for longer than that, and Chromium finishes every handshake that it begins. So each member of a crowd would cost twelve handshakes.
- **What was mended:** The first port could meet the same dead server at every authority, as in B950. Each silent authority now moves her on by one. In later rounds she greets 16 servers at once.
  The officer's close still allowed only for the old member's search, so it could have come before she had found a server. It now allows for this one.
- **Cost:** With one of two servers off at each authority, `close` waits 108 s, and waited 48 s. With 29 of 30 off it waits 192 s, and waited 138 s.
- **Test:** `FailingNodesTest.withNoLightsSheIsAsQuick` is expected to fail. The cases beside it hold the bounds that she does keep.
