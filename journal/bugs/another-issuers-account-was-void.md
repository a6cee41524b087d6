# Another issuer's right to an account covered nothing

**Found by** an independent test of the manual, by a model. A certificate from openssl with `leasekeeper:ledger-read:west/7` was listed as usable, and refused for that very account.

**Cause.** Only the flag turned an account's name into its keys' prefix.

**Fix.** Reading a certificate calls the same function. A prefix that fits no account is still no error there, since that would shut out certificates whose other rights work.

**Test.** `TestAnotherIssuerMayNameAnAccountAsTheFlagDoes`.
