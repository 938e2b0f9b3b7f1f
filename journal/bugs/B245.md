# B245: A change that is under way ignores a corrected address

State: fixed

- **Found by:** a model, as the third tester of the clients, by reading.
- **How it showed:** Her address was corrected and mailed between the first registrar's two steps, or after a killed `roll replace`. The rerun wrote her new code with the old address.
- **Cause:** Only a new change was held against `mail.addresses`.
- **Fix:** A change is held against it until its code leaves, by her record under the code that gives way.
- **Test:** `CorrectedAddressTest.aCorrectionCountsForAChangeThatIsUnderWay` was not refused before.
- **Cost:** A rerun that finishes a logged change reads the registrar's file once more.
