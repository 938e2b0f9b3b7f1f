# B250: An address that is corrected after her code gave way is lost

State: open

- **Found by:** a model, as the fourth tester of the clients.
- **How it showed:** She was revoked, or her code was replaced. Her row in the old file of codes was then corrected and mailed. Her next code was written with the old address, and `roll lookup` said that a code had been mailed to the new one.
- **Cause:** `MailedAddresses.outdates` looks only at her current code, or the one before a held change. `Mailing.noteAddresses` also notes rows that it leaves out.
- **Plan:** Have the register's journal give her codes since her address was last typed, and let a correction under any of them outdate it. Looking at all her codes would doubt an address that the help desk was given since. `lookup` should say that a mailing's file had the address.
- **Test:** `CorrectedAddressTest.aCorrectionCountsOnceHerCodeHasGivenWay`, expected to fail.
- **Cost:** Not measured.
