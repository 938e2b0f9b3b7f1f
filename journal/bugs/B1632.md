# B1632: Beside a busy desk, `roll replace` fails with "Resource deadlock avoided"

State: fixed, and never released

- **Found by:** a model, as a tester.
- **How it showed:** While clerks sent new codes, one command in eight failed with that error.
- **Cause:** The command held one of the register's two locks, and waited for the other. One thread of the desk held that, and another waited for the first. The kernel judges deadlocks by process, and so refused the wait.
- **Fix:** After a refused wait `LockFile` tries the lock, which fails only for a real fault, and then waits again. The caller's time limit still ends it.
- **Test:** `LockFileTest.twoProcessesMayWaitForEachOtherIfOneThenLetsGo`, seen failing.
- **Cost:** None.
