# The Kafka example reordered a household's changes in two forms

**Found by** two independent tests, of feeds and of what Reach relies on. A pair was added in hexadecimal, removed in Base64 and added again, in one partition. The middle change won. Across midnight two changes were enough, and opt-outs were undone.

**Cause.** The program had two ideas of the same pair. The check between partitions knew Base64, and the sorting of a poll into days knew only case. It wrote one form's changes after the other's.

**Fix.** `pair_key` is the only definition, and both use it. Changes with one key keep their order. One is dropped only for a later change that is spelled alike, which is right whether or not the cluster joins the spellings.

**Test.** `KafkaConsumerIT.theLastChangeWinsAcrossADigestsFormsAndAcrossDays`.
