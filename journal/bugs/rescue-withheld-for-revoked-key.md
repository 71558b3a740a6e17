# The command's new key was withheld for an admin key that was known to be revoked

**Found by** the tester of [that key](force-leaves-no-admin-key.md), a model. No release had it.

**How it showed.** The survivor of shard 0 had missed that an admin key was turned on and root revoked. Another shard remembered the revocation. Root, the admin key and the new key all got 401.

**Cause.** The review took root for a working key, since recovered revocations reached the table only later.

**Fix.** The review records them in the table first. A revocation that comes to light later also adds the new key, if it leaves no admin key.

**Test.** `AdminKeyAfterLossTest.theNewKeyWorksIfTheReviewFindsTheLastAdminKeyRevoked` and `andIfThatIsFoundOnlyAfterTheReview`.

**Cost.** None.
