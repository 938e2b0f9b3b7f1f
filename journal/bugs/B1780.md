# B1780: The desk's benchmark cannot sign its clerks in

State: fixed

- **Found by:** a model, while timing the desk's search.
- **How it showed:** `scripts/measure-desk` failed at its first search, with the page "Sign in again".
- **Cause:** It took the second word of every line of `desk add` for a name or a password, and the command now prints the role too.
- **Fix:** It takes the lines `Name` and `Password`.
- **Test:** None in CI, which runs no benchmark. [The costs](costs.md) has its runs.
- **Cost:** None.
