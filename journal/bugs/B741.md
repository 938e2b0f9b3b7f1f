# B741: A code is mailed to an address that has been corrected

State: fixed

- **Found by:** a model, reading the guide before release.
- **How it showed:** After a correction at the desk, or by `roll correct` without `--codes`, `mail send`, `remind` and `letters` gave her good code to the old address. So did the desk's own mailing, if the correction came while it ran.
- **Cause:** The mailer read only the file of codes.
- **Fix:** Before each code it asks the register, which it reads again whenever that file has changed. Without a register it refuses. `--ignore-corrections` is for a machine that cannot have one.
- **Rejected:** Bringing the file up to date at the start misses corrections during a mailing, which takes five days for 4.2 million members at the default rate. Replacing the code at each correction uses up spares, and needs the board.
- **Test:** `CorrectedAddressTest`: `noCodeGoesToAnAddressThatWasCorrectedInTheRegisterAlone` and the three after it.
- **Cost:** A `stat` for each look at a row, and the register's passphrase. The mailer waits for its turn while a command changes the register.
