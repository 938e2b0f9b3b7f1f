# B2094: Two seconds offline at Cast fail an honest device

State: fixed

- **Found by:** a model, trying 0.6.0 as a new user would.
- **How it showed:** Her respond got no reply, so she opened a new session, whose mark the second device refuses. It was one of the ways into [B1724](B1724.md).
- **Cause:** Any failed request ended its session, though the sealer had never seen it.
- **Fix:** The page and the terminal send that respond again, until another session has waited for it for 8 s.
- **Test:** `device-check.test.ts`, "offline as she casts"; `CheckedTerminalTest`.
- **Cost:** If her sealer has really gone, the new square comes after 8 s and not at once.
