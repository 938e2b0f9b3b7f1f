# B108: A moved process goes back to its old address on a new data folder

State: fixed

- **Found by:** a model, as the tester of the operator's tools
- **How it showed:** After a restore, or a lost disk while the replicas were down, a process whose election folder lacked its own
  move listened at its old address. The others called the new one.
- **Cause:** The move lived only in the data folder. A node asked the replicas once, took silence for "no notices", and fixed its
  address for good.
- **Fix:** A process that hears of its own move, at any time and from anyone, listens at the new address too. It asks the board at
  every start until a replica has answered.
- **Test:** `OwnNoticesTest.itListensAtItsNewAddressOnceItHearsOfItsOwnMove`, which timed out before.
  The reproduction with a moved authority now exits with 0. That with a restore was not rerun here.
- **Cost:** None.
