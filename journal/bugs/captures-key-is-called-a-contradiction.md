# A notification that named the key of a coming capture was listed as a contradiction

**Found by** an independent tester (a model).

**How it showed.** A charge was labelled with its hold. Its event, and a notification with the capture's key, came before the capture. The money
was right, but a `contradiction` stayed listed.

**Cause.** A key with no payment counted as a second payment.

**Fix.** It is not judged while the charge's hold is open. Each later event compares the notified keys, until the file knows the capture.

**Test.** `StripeLeadsTest.aNotificationMayNameTheKeyThatIsAboutToCaptureTheChargesHold` and the test after it.

**Cost.** Those events read one more row of the index. A key that makes another payment is listed only at the charge's next event, or
when the notification is repeated.
