# B2099: The page's test of the line fails on a busy machine

State: fixed

- **Found by:** a model, in a run of the tests on overloaded cores.
- **How it showed:** `line.test.ts` failed now and then. With its server frozen for 0.6 s at a time during the first test, the second found a line of 73 where it had asked for one.
- **Cause:** The test took the gate to let in 96. The gate halves that after each step of half a second, and wins it back only slowly. So the line never had the length that the test waited for.
- **Fix:** The test waits until the server says that its gate is shut, and sends away those who are too many. It still demands the exact length.
- **Test:** `line.test.ts`.
- **Cost:** None. The server was right.
