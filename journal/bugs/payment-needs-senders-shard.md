# The table of availability left out a shard that a payment needs

**Found by** the tester of the core, a model.

**How it showed.** A customer's only money had come by a transfer from another shard. While that shard was down, her payment got 503, though the table named only her home and the merchant's.

**Cause.** A transfer is one transaction on its payer's shard, so the credit stays there until it is needed or has been idle for ten minutes. The table said so for payouts only.

**Fix.** The table says so for payments and holds too. The product cannot keep the old wording: the transfer would then have to wait for the receiver's home, against the same table, or the home would spend money
that only another shard knows of.

**Test.** None, since only the page changed.

**Cost.** None.
